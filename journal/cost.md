# CPU and memory

## The problem

The targets are 1.0 core and 4.5 GB for the steady load, and 5 million readings per server CPU-second flat out. The
[baseline](baseline.md) had 0.90 cores, 9.6 GB and 1.52 million. Figures are single runs on three two-core nodes.

## Steady CPU

I expected the steady cost to follow the readings. Flat out, 400,000 readings take 0.26 cores, so most of the steady
cost is fixed: the wake-ups, messages and forced writes of each log entry. A leader now gathers batches for 30 ms instead of
20. Acknowledgement p99 is 40 ms, against a target of 100, and the nodes use 0.80 cores.

## Memory

About 750 MB is live in each node. The rest was G1's room to spare.

| option | outcome |
| --- | --- |
| marking from 55% or 60% of the heap | Small when steady. Flat out, the heap ratchets up and stays there. |
| marking from 40%, 10% to 25% free, garbage cleared within two mixed collections | 4.3 GB steady and 4.9 GB flat out. Chosen. |
| ZGC, Shenandoah | Slower and larger: see the baseline. |
| transparent huge pages | 5% to 24% more readings per CPU-second on the same machine, but the resident size ballooned. Not adopted. |

What keeps a flood within the heap is in [heap-limits.md](heap-limits.md).

## Against the baseline

`1c60e48` and the baseline, alternately, on one machine with 32 cores and 125 GB. A dash is a run that timed out or, once, could not connect.

| | baseline | `1c60e48` |
| --- | --- | --- |
| `steady --window 300 --seconds 100`: delay p99, ms | 3,154, 228, 106 | 84, 104, 75 |
| cores | 1.06, 0.90, 0.92 | 1.01, 1.09, 1.07 |
| resident, GB | 31.5, 24.7, 22.3 | 3.3, 3.3, 3.3 |
| `flat-out --window 600 --seconds 900`: million per CPU-second | -, 1.42, 1.37 | 1.34, 1.27, 1.30 |
| resident, GB | -, 26.2, 26.3 | 4.4, 4.3, 4.3 |
| `burst --faults 12 --window 20 --seconds 120`: worst delay, ms | -, 524, 396 | 339, 366, 494 |
| acknowledgement p99, ms | -, 625, 919 | 289, 391, 445 |

So CPU is 7% worse flat out and about 15% worse when steady, while memory is a sixth. The tighter heap explains about half of the steady
loss: on four machines one build took 1.00, 0.89, 1.07 and 1.33 cores, and with the baseline's heap settings 0.83, 0.83, 0.94 and 1.34, for 1.2 GB more.
The rest is not explained.

## Flat out: missed

It is 1.4 to 1.5 million with the hour's window, under a third of the target, and no better than the baseline. The profile has no peak:

| | share of CPU |
| --- | --- |
| applying entries, on three replicas: key lookup 11%, sealing blocks 12%, the rest 11% | 34% |
| keyed operators, on three replicas | 14% |
| counting values | 12% |
| network and disk | 12% |
| the main loop: replication and control | 9% |
| garbage collection | 7% |
| JIT compilation | 6% |
| snapshots | 4% |

Five million a CPU-second is 200 ns a reading, or 67 ns on each replica. Applying alone takes 75 ns on each.

| design | would save | state |
| --- | --- | --- |
| The leader resolves key ids, and the log carries those. | about 16% | Not built. It changes the log's format, and a new leader must resolve again. |
| [Two hot replicas](owners-or-partitions.md) of the keyed operators | about 5% | Rejected: it costs most just after a fault. |
| Count each slide on one replica. | under 8% | Not built. Another replica's counts would not be ready when that one pauses. |

All three together would give about 2.1 million, which is the floor that I believe in for three full replicas on these machines.
Five million would need followers that only store the log. A fault would then mean replaying it, and the delay through faults
matters more.

Text over HTTP gives 0.54 million against 1.5. It pays for all of the above and for [parsing](text-parsing.md), so it cannot
reach its target before the native path is well past it.
