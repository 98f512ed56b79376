# The CPU around the readings

**With many busy partitions, nodes now take about 40% less. With idle ones they take 10% less, on the main job 6%, and flat out no less.** The targets of 0.2 cores live and of 17 ns a reading are missed by far. The last section says what bounds them.

## The count

This is one second of the live job on `53330b7e`, summed over three nodes. Each figure is from one run on a busy machine. Those for 60 partitions were counted on saturated cores, at a tenth of the readings, so they are too low.

| a second | 6 partitions | 60 |
| --- | --- | --- |
| cores | 0.74 | 1.37 |
| times that a thread was given a core | 4,980 | 10,100 |
| system calls | 11,000 | |
| Raft's envelopes; calls and replies; pings and pongs | 926; 218; 148 | 249; 2,300; 112 |
| their bytes | 2.2 MB | 1.6 MB |
| letters: appends; acceptances; commit notices; beats and pulses | 361; 361; 371; 624 | 1,020; 1,020; 1,350; 3,500 |
| tasks on loops; of those, from another thread | 6,290; 2,500 | 29,900; 7,600 |
| timers set; fired | 1,560; 495 | 8,270; 2,030 |
| forces of the log; of feeds | 306; 43 | 138; 286 |
| allocated | 98 MB | 217 MB |

A sleep and its waking cost about 25 µs on this virtual machine, a message 35 µs in the kernel, and a force 100 to 160 µs. Two costs were surprises. Scrubbing read 128 KB of *every* feed twice a second, which was a fifth of all allocation.
And listing the process's open files ten times a second took 2% to 3% of all CPU.

## What changed

| name | change | why in this form |
| --- | --- | --- |
| quiet | An entry that only adds readings gets no commit notice of its own. | It is `c3457280`, which was [reverted for a wrong reason](one-tick.md). |
| linger | The first such entry of a burst waits 2 ms for the others' sake. | Not after a write in the last 10 ms, which spares senders that wait for each reply, and not around a close. It needs no shared clock. |
| ride | The tick comes early when appends are leaving, and pulses wait for the next envelope. | An envelope costs far more than its letters. |
| rest | A healthy group beats every 320 ms. Between, any envelope of its node counts. | Groups that sleep for good would need epochs, to show when a live node has stopped leading one. A short lease bounds every such case with no protocol. It lasts through appends, since busy groups are the many. |
| direct | A leader on the same node gets the batch itself, and answers from its worker. | That removes two copies, a timer and two turns of the main loop. |
| defer | Followers' small quiet entries go to the workers with the next other work. | |
| pace | Past 6 partitions a node, the Java client sends each a batch every second to sixth tick. | With 500 partitions a batch had 24 rows. **It costs the acknowledgement about 70 ms at the median.** |
| turns | Past 48 feeds, blocks and rows are forced and maintained in turns. | A feed is forced at once if the safe mark has passed its last force, or it was cut or repaired. |
| scrub | Feeds are scrubbed in proportion to their size. | |

Also: calls time out by a sweep, open files are counted every 2 s while thousands are free, and the client copies rows by column, outside a map lookup that it made for each.
Senders' batches queue for the main loop one at a time, which mends the starved node that stayed cut off. None of these had a switch, so they are in both sides below.

## What each gains

`6754f44d` has a switch for each name (`-Doff=NAME`, or `all`), and `03bcfd9b` the same on the final code. Three rounds ran on an otherwise idle 32-core machine with one disk, on untrained JVMs about a minute old. No answer was wrong, and no reading refused.
Eight clusters ran at once, each on four cores with its sender: `bench steady --window 120 --fill 200 --seconds 50`. So compare the rows, and do not quote them alone.

| live, 6 partitions | cores | threads given a core, a second | acknowledgement p99, ms | delay p50, ms |
| --- | --- | --- | --- | --- |
| all off | 0.83, 0.79, 0.78 | 5,590, 5,600, 5,630 | 53, 55, 71 | 50, 44, 44 |
| **all on** | 0.78, 0.74, 0.73 | 4,740, 4,730, 4,710 | 48, 54, 66 | 50, 44, 44 |
| without linger | 0.82, 0.76, 0.74 | 5,210, 5,290, 5,230 | 51, 58, 93 | 48, 43, 44 |
| without ride | 0.82, 0.75, 0.72 | 5,060, 4,930, 5,040 | 56, 52, 73 | 53, 43, 41 |
| without rest | 0.77, 0.74, 0.74 | 4,670, 4,820, 4,780 | 49, 54, 68 | 48, 44, 42 |
| without direct and defer | 0.79, 0.75, 0.74 | 4,870, 4,910, 4,920 | 54, 58, 75 | 50, 45, 43 |
| without the client's common tick | 0.76, 0.77, 0.70 | 4,580, 5,510, 4,580 | 51, 60, 84 | 48, 42, 40 |

No single change shows beyond the noise in cores. The nodes held 2.5 to 2.6 GB in every row.

**The common tick stays.** Without it the lanes stayed in step by chance in two runs. In the other they drifted, the log woke 70% more often, and the median acknowledgement rose from 22 to 29 ms. The p99s were no better without it.

**Defer did nothing in those runs**: the tick's commit notices woke the workers anyway. Those are now quiet too. In one later pair the workers woke 780 times a second against 860, with no difference in CPU that could be told.

Four clusters then ran at once, on eight cores each:

| | all off | all on |
| --- | --- | --- |
| 252 partitions on 6 nodes, 200,000 readings a second: cores | 4.66, 4.45, 4.79 | **2.87, 2.68, 2.86** |
| threads given a core, a second | 35,000, 34,100, 34,200 | 10,800, 11,000, 10,500 |
| acknowledgement p50; p99, ms | 54, 46, 57; 318, 195, 388 | 124, 122, 128; 276, 258, 317 |
| delay p50, ms | 203, 175, 202 | 159, 136, 141 |
| flat out on three nodes: million a CPU-second | 3.11, 3.24, 3.05 | 3.15, 3.39, 3.10 |

These changes were not timed apart at 252 partitions. By thread, the workers and the main loop each lost over 0.5 cores, the log 0.19, forces of feeds 0.16 and the binary port 0.13.
Both sides had the limit on partitions for each core lifted.

**An idle partition is still dear.** With 108 partitions, Voltline's tasks and 2,000 plugs, three young nodes took 1.19 cores, against 1.32 on `53330b7e`, in one pair on a busy machine. Without the compilers that is 2 ms a second for each replica.
Each still commits a close, runs its operators, writes its feeds and answers its pulls for every slide.

## What lost, or was not built

- **Three partitions in place of six** took 0.91 cores against 1.01, in one pair on a busy machine. Six stay, since three share two workers unevenly at peak, which was not measured.
  Declaring `partitions: 3` does not test this: the controller splits them into six, and for that whole run the nodes took 1.3 cores.
- **Higher thresholds for the optimising compiler** took 0.13 cores off it and put 0.14 on the other threads, in one pair.
- **Forcing in turns stalled splits** in 4 of 60 seeds, since a child takes over only when it is forced nearly as far as its parent. All feeds are now forced during a split. Counts and vertices always are, since their marks are read as recent.
- **Key ids at the client.** The leader's decoding and numbering are 1% to 2% of the samples, and ids would move the lookup to the sender.
- **Raft on the partition's thread.** All sleeping and waking is a fifth of the live samples, and hand-offs to workers about a third of that, so it could gain some 7%. It would put heartbeats behind operators' steps and disk reads.
- **One leader for all partitions** would cut a tick's envelopes from twelve to four. But a fault would then move everything to a node that has never run a leader's code.
- **One pull for each peer.** On three nodes only 70 calls a second are remote. With hundreds of partitions, calls for each slide are the largest cost left.

## What bounds it

I expected a third off the live cost. But no hop is large. This is one run after a fill of 2,400 s, with the first four changes, in cores:

| workers | main loop | compilers | log | binary port | control | the rest | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.16 | 0.16 | 0.07 | 0.03 | 0.03 | 0.02 | 0.05 | 0.52 |

A third of the samples are in the kernel, and no method of ours takes 2% outside it. An acknowledgement within 50 ms needs some 30 rounds a second. At best each has 12 envelopes, 6 messages with the sender, 3 forces and 40 wakings,
which is 0.07 cores at the costs above, before any Java runs. The workers and compilers alone pass 0.2. So that target needs fewer rounds, or a machine on which waking is cheap.

Flat out, one run of `--window 300 --fill 900 --seconds 600 --stages` put 44 ns a reading and node around the readings, where [there were 47](../measurements/the-first-slices-together.md) on another machine: calls 16, compiler 11, collector 5, log 4, other 3, control 2, results 1.4 and Raft 1.4.
Forty slides close each second there, each with its own clock move, closes, pulls and commits. So that cost should follow slides and not readings, and none of these changes touches it.
