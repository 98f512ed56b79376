# One tick, and batches that are earned

## The problem

Live, the cost follows entries and not readings. At 400,000 readings a second three nodes slept 4,650 times a second. Each partition's batch left the client on its own timer,
and so had its own wake-ups, envelopes, forces and commit notice. Flat out, the client's cap of 16,384 rows a batch (`3173bad9`) had cost a seventh to a fifth.

## What changed

| change | why in this form |
| --- | --- |
| A batch may grow to 65,536 rows, once its partition has answered sixteen times as many with no resend. | A plain revert would bring back the [cold start](../bugs/cold-start-and-many-partitions.md) that the cap mended. A cold or struggling cluster never earns more than the old cap, and one resend goes back to it. |
| The log is forced on the thread that wrote it. | That thread starts no write until the force ends anyway. |
| A client's lanes tick together. | The [redesign](../measurements/the-redesign.md) made every batch wait for the node's tick, which doubled the acknowledgement's delay until the client aimed at it. A lone sender's batches hardly ever linger at the leader, so its own tick lines the partitions up, and the protocol is unchanged. Many senders gain nothing. |
| Small trims | A wholly saved batch skips the reading of refusals, and a step is timed with no system call. |

## What they gain

**Only the larger batches show a gain**, of 9% to 13% flat out. The targets of 0.2 cores live, a delay p99 of 20 ms, an acknowledgement p99 of 50 ms and 17 ns around the readings are all missed.

The runs were `bench flat-out --seconds 1000 --stages` and `bench steady --seconds 40`, both with `--window 120 --node-cores 2 --check-homes 300`, on young JVMs with no AOT cache.
Four clusters ran at once on an otherwise idle machine, with eight cores each and one disk: the first two columns took turns with the last two. So compare the columns, and do not quote them alone. No answer was wrong, and no reading refused.

| three runs | `b1c4f055` | earned batches alone | all the changes | all, with three partitions in place of six |
| --- | --- | --- | --- | --- |
| flat out: million per CPU-second | 1.59, 1.78, 1.78 | 1.74, 2.02, 1.97 | 1.66, 2.05, 1.86 | 1.72, 2.06, 1.94 |
| log, Raft and calls, ns a reading and node | 48, 42, 41 | 38, 31, 33 | 35, 28, 32 | 34, 30, 32 |
| the sender with its generator, ns a reading | 176, 167, 166 | 176, 160, 165 | 188, 163, 177 | 183, 164, 169 |
| live: cores | 1.06, 1.03, 1.07 | 1.14, 1.04, 1.14 | 1.22, 0.99, 1.16 | 1.10, 0.89, 1.00 |
| acknowledgement p99, ms | 68, 66, 67 | 72, 64, 73 | 78, 69, 79 | 76, 71, 71 |
| delay p99, ms | 131, 78, 115 | 117, 83, 130 | 234, 96, 118 | 235, 113, 116 |

Live batches never reach the cap, so the first two columns show the noise there. I expected a fifth off the live cost from forcing in place, as one run of the redesign had shown, and more from the tick. Together they show nothing, and were not timed apart.
Both p99s are worse than the first column's in all three runs. If a warm run confirms that, take the client's tick out, since it makes all partitions' work come at once.

Three partitions took a tenth less live than six beside them. They are not the default, because they share two workers unevenly, and the delay at peak was not measured.
The starved cold start was not run again.

## Where the rest is

This is async-profiler on `703dbdc9`, before the changes, on four busy cores. The keyed operators were then far dearer than now, so flat-out shares are low.

| share of the nodes' samples | flat out | live |
| --- | --- | --- |
| the main loop | 11% | 24% |
| of which the kernel | 2.8% | 8.6% |
| of which under `consensus`, its system calls included | 2.7% | 5.5% |
| the log's thread, and all forces | 5.3% | 8.0% |
| the binary port | 1.7% | 4.3% |
| the leader's decoding and numbering of keys | 2.1% | 1.3% |

- **Key ids at the client were not built.** On this trace they could save only part of the last two rows, and would move the lookup to the sender. Shuffled and text keys should gain more, and were not profiled.
- **Raft on the partition's own thread was not built.** Much of the main loop is sockets and calls, which would stay.
- `--stages` counts as calls any sample whose only known frame is Netty's. That includes forces on the blocking threads, so forcing in place moved some time from `ns_calls` to `ns_log`.

## What lost

Leaders that linger until a tick of the wall clock (the commit "Send and propose all partitions' batches on one tick") would line up many senders too. But `CrowdingTest.savingGoesOnWithinCapacity` then saved 388 batches a second of 400.
A linger that starts at the last entry stretches when the worker is busy, and a fixed tick does not, so a nearly full worker paid for more entries.

Entries that only add readings need no commit notice, since the next append or beat says as much (`c3457280`). With that, the low task in `LoadingSourceTest.replicasThatHaveLoadedGoOnComputing` stood still for 20 s, so it was taken out again.
That blamed the wrong thing: without it the test still failed on 9 of 12 seeds, because its other tasks left the low one no CPU. The change passed 40 whole-cluster seeds, was never timed, and is worth another try.
