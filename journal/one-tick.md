# One tick a node, and not one log a replica set

## The problem

Live cost followed entries, not readings. Each partition lingered on its own timer. Its entry then had its own envelopes, commit notices and forces, and crossed eight threads.
Voltline's load put three nodes to sleep 4,300 times a second, at 40 to 60 µs each.

## Two designs

| | |
| --- | --- |
| One log for each replica set, with partitions as tags in its entries | Not built. Moving a partition then needs a fenced hand-over between logs, stored logs need a migration, and a set has one leader, who takes all its senders. |
| **A log for each partition, and one tick for them all** | Chosen. What is dear is shared in the same way: `TickTest` has 30 groups cost one force a tick, and one envelope and one answer for each peer. |

What a merged log would also save is each group's own letters and bookkeeping. With 120 partitions on three nodes, that was about 3,500 of a profile's 40,000 samples, or 0.17 cores.
Carrying each partition's batch from the socket to its verdicts took twice that, and a merged log would not change it. For the same reason idle groups still put a beat in the envelope, which leaves anyway.

## What each change gains

Single runs of `bench steady --window 30` on young JVMs, with the nodes and the sender on four cores of a machine whose load average was 25 to 70.
**Trust the counts.** The CPU figures leave out the compiler's threads, and moved by a quarter with the neighbours. A run of two builds side by side saturated the cores and showed nothing.

| each on top of the last | sleeps a second | cores |
| --- | --- | --- |
| before | 4,271 | 1.01 |
| [our own Raft core](own-raft-core.md) (`d6b6ab4e`) | 4,258 | 1.06 |
| the tick: shared envelopes and forces, and lazy commit notices and answers to beats (`2f70d35d`) | 3,697 | 1.09 |
| the log is forced on the thread that wrote it (`00031208`) | 3,524 | 0.86 |
| a loop wakes another once a turn, and timers of one millisecond share a wake-up (`006eed25`) | 3,413 | 0.85 |
| the client and the pings aim at the ticks (`c04e3376`) | 3,111 | 0.76 |
| followers apply at the next tick (`da834777`), and two workers a node in place of four | 2,656 | 0.62 |

The last two rows also have other work on blocks and ingest in them. Apart from these, forcing a settled feed every 10 s and not at every survey took a simulated node with 30 partitions from 1,098 forces in 30 s to 354.
With 120 partitions those forces had been half of all sleeps.

With Voltline's tasks and no sender, side by side in their second minute, `657357e` and `9fac27e7` slept 1,364 and 853 times a second, and took 0.26 and 0.19 cores. That too includes the other work.

**The target of 0.20 cores is missed.** A tick still wakes a node's threads about 20 times: six to bring a batch in and collect it, six or seven in the disk and the main loop around the force, and the rest for answers and verdicts.

## Wrong guesses

- **I doubled the acknowledgement's delay.** Its median went from 27 ms to 46. The Java client already gathered for 30 ms, so the old leader had hardly ever lingered, and now both waited.
  A route now carries the node's time, and the client sends 4 ms before each tick. A trace shows verdicts 3 to 4 ms after the tick at the median.
  Letting the client find the phase from its replies was not built: it cannot tell waiting from committing.
- A batch that just misses its tick goes at once. My first rule went by the time since the last entry, and so failed at the short tick that ends each second.
- The slowest tick is the one after the close, whose batches wait for workers that are making results: 18 ms at the median, on that machine.
- Waiting for new feeds' first forces made splits take longer, which `SplitTest` caught. A feed is now forced at every survey for its first 30 to 40 s.
- I took wake-ups for nearly all of the main loop's cost. The kernel had 35% of it. Code that runs 28 times a second runs with cold caches: one `anyMatch` over an envelope's few letters took 4 µs.

## What did not pay

| | |
| --- | --- |
| Recycled segments; direct I/O | A forced write of 28 KB, two runs of 200: 372 and 335 µs of CPU as it is, 285 and 409 on a recycled file, 406 and 297 with `O_DIRECT` and `O_DSYNC`. Each sleeps three times. Not built. |
| Keeping Netty, calls and streams out of the optimising compiler | Side by side, the compiler took 0.106 cores against 0.102, and the main loop 0.26 against 0.20. |

## Busy is not broken

Five nodes that were 90% busy collapsed when leaders kept resigning as slow, and an overload of three held 76 elections in 100 s. Each change fails the calls in flight, and clients send them all again.

| | simulated elections before | after |
| --- | --- | --- |
| Whoever leads is slow. An heir that turns slow at once now keeps the lead, and says so when it hands it back. | 30 in two minutes | 2 |
| One node is slow only while it leads. It now rests for 15 to 60 s before it takes the lead back. | 30 | at most 8 |
| All nodes stall in turn for 50 to 300 ms. One that often stalls itself now allows a leader what it has seen it take. | 74 in 80 s | under 15 |

The last rule needs both witnesses. By its own stalls alone, a node that had just restarted would be slow to take over, and it is one of only two that can. By the leader's alone, a limping leader would stay.
**It is only partly mended.** One run of `bench overload --protocol native --plugs 2000000 --seconds 18`, on four shared cores, then had 46 elections, the first ones included.
Sixteen followed a leader's not hearing from a majority, four a stall, and none a slow disk or network. It saved 93% of capacity at three times, and 17% at ten. The five nodes were not run again. [More was found later.](busy-nodes.md)
