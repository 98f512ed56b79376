# Where the time goes

**Twenty million plugs of `wild` do not run on six two-core nodes: the cores are full at 11 million. Eight million run, and a quiet second takes 203 ms where the limit is about 20. But they miss 500 ms after every kind of event, by 3 to 19 s. [Four million](#four-million-plugs-through-events) come close: the worst result through every event was 754 ms. No fleet has yet been shown to keep 500 ms there, and [a longer series](the-whole-series.md) did far worse.**

## The questions

| question | smallest cluster |
| --- | --- |
| Do 20 million plugs of `wild` keep 500 ms on six two-core nodes in three zones, through events of every kind? If not, which fleet does, and what stops a larger one? | Those six, and two senders of eight cores: 12.8 million readings a second at about 450 ns each |

## Method

Six virtual machines of two AMD EPYC cores and 8 GB, 2 ms apart, with disks capped at 125 MiB a second and `-Xmx5500m`. Their network runs through tunnels on the same cores, which are the "other programs" below. Hosts are shared, so one node can be 40% slower than another. Each run is single.

```sh
SURETY_JAVA_OPTS=-Dsurety.log.milestones=DEBUG surety node ...
surety bench-shard --shards 4 --gateways 100 --batch 10000 --profile wild --plugs 8000000 \
  --window 300 --day 600 --remember 60 --rise 60 --fill 60 --seconds 360 --check-every 2000 ...
surety bench-times node*.log --shards shard*.json.gz --from FIRST_CLOSE --until LAST_CLOSE
```

A node reads Linux's accounts of its threads and cores forty times a second, and logs them among its milestones. Flight Recorder was not used: it knows nothing of run queues, stolen time or other programs, and starting it discards compiled code. The sampling took 4 to 5% of a node's CPU here, and has since been thinned.

A phase can go on once each piece of work is done at some replica, which is the column "enough replicas". With six nodes or four shards, 90% is the last.

## The limit

| | counted as | 8 million plugs | measured |
| --- | --- | --- | --- |
| delay | Three commits in turn, of a round trip and a force each, are 9 ms. Counts, ranks, the threshold, the rows and delivery are five more trips of 2 ms. | about 20 ms | 266 ms |
| CPU | 5.1 million readings a second, at the 58 million a CPU-second that bare loops reach over three copies | 0.09 cores | 5.3 cores, and 2.4 in tunnels |

## The first table

At `c7d47a9f`, with 8 million plugs. These are the 63 quiet seconds after the window had filled. The senders' clocks were not yet corrected, so "delivered" may be tens of milliseconds out.

| ms after the close, in the median second | seconds | half of the machines | 90% | the last | enough replicas | the same, p99 | worst | who was last | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| readings saved | 63 | -2480 | -2192 | -2192 | -2192 | -1963 | -1963 | shard 0 36%, shard 3 28% |  |
| second closed | 63 | 81 | 134 | 134 | 114 | 1608 | 1608 | node0 38%, node2 30% | more work 79%, waiting for others 12% |
| counts in | 63 | 134 | 245 | 245 | 130 | 1623 | 1623 | node0 61%, node2 25% | more work 95%, a slower machine 4% |
| threshold known | 63 | 154 | 174 | 174 | 155 | 1667 | 1667 | node5 46%, node0 19% | more work 63%, a slower machine 17% |
| rows computed | 63 | 208 | 635 | 635 | 187 | 1742 | 1742 | node0 63%, node2 26% | more work 95%, a slower machine 4% |
| result decided | 63 | 199 | 199 | 199 | 199 | 1752 | 1752 | node1 100% | more work 63%, waiting for others 31% |
| delivered | 63 | 227 | 266 | 266 | 266 | 1776 | 1776 | shard 0 69%, shard 2 20% |  |

| % of the nodes' time | workers | results, control, rest | sending | log | compiler | collector | other programs | stolen | idle, disk busy | idle | loops queued for a core | loops on disk | paused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| until second closed | 34 | 3 | 9 | 2 | 1 | 2 | 22 | 4 | 1 | 22 | 99 | 0 | 2 |
| until counts in | 32 | 4 | 10 | 3 | 2 | 2 | 26 | 5 | 1 | 18 | 119 | 0 | 2 |
| until threshold known | 32 | 6 | 10 | 3 | 3 | 2 | 23 | 6 | 1 | 15 | 144 | 1 | 2 |
| until rows computed | 34 | 10 | 9 | 3 | 5 | 2 | 24 | 6 | 1 | 8 | 197 | 1 | 2 |
| until result decided | 29 | 10 | 9 | 3 | 4 | 2 | 22 | 7 | 1 | 13 | 191 | 1 | 2 |
| until delivered | 25 | 7 | 9 | 3 | 4 | 2 | 20 | 6 | 1 | 22 | 147 | 0 | 2 |
| from the close until 90% delivered | 32 | 5 | 9 | 3 | 2 | 2 | 22 | 5 | 1 | 20 | 127 | 0 | 2 |
| node0, all the time | 34 | 4 | 11 | 3 | 3 | 3 | 22 | 8 | 0 | 11 | 152 | 0 | 2 |
| node1, all the time | 24 | 4 | 7 | 2 | 1 | 2 | 19 | 2 | 1 | 39 | 68 | 0 | 1 |
| node2, all the time | 33 | 5 | 9 | 3 | 2 | 3 | 23 | 5 | 1 | 19 | 125 | 0 | 2 |
| node3, all the time | 27 | 3 | 8 | 2 | 1 | 2 | 17 | 13 | 1 | 25 | 92 | 1 | 2 |
| node4, all the time | 23 | 3 | 7 | 2 | 1 | 2 | 18 | 1 | 2 | 42 | 52 | 0 | 1 |
| node5, all the time | 26 | 3 | 8 | 2 | 2 | 2 | 20 | 2 | 1 | 35 | 72 | 0 | 1 |

A send took 95 ms at the median, and 3.4 s at the p99, over the whole run. No on-time reading was refused, and no checked answer was wrong.

## What it says

1. **Holds come first.** With no fault at all, three spells of 50 to 130 s had every result 10 to 25 s late, while the cores were a quarter idle. In the first, node0 fell behind as a leader, and refused batches as `overloaded`. Its seconds were then held until `wild`'s stragglers had stopped, 20 s later. A freeze and a kill fell inside the third spell, which began as a profiler was attached, so they tell nothing.
2. **The machines are busy, not waiting.** From the close to delivery the cores are 80% busy, and a node has 1.3 loops queued for a core. No loop waits for a disk. Senders bunch at the top of the second, which is just when the last one closes.
3. **The close is the longest phase**, at 114 ms of 266.
4. **The last is the slower machine.** node0 and node2 need 40% more CPU for the same work, and were last in nine seconds of ten. They keep their share of the leaders: one that gives a partition up is invited back within seconds.

## What stops a larger fleet

The same cluster was given a fleet that rose to 20 million in 200 s, and was stopped unchecked after 140.

| plugs | idle | result decided, median ms |
| --- | --- | --- |
| 5.5 million | 43% | 270 |
| 9.5 million | 30% | 331 |
| 11 to 13 million | 8% | 19,251 |

A node gets 1.35 of its two cores, after the tunnels and the host. At 11 million, two nodes were taken for dead after 60 ms of silence, and the controller and five partitions changed leader. Senders sent their batches again, and those cost more than new ones, since each is looked up. Results were 20 s late within half a minute.

| share of three nodes' CPU in that overload | |
| --- | --- |
| verdicts, a third of it the search for repeats | 19% |
| the kernel: waking threads; files; sockets | 17%; 4%; 3% |
| the compiler, two minutes after the start | 12% |
| the collector | 7% |
| calls | 6% |
| the outage rule | 5% |
| subscribers' views | 5% |
| closing; encoding blocks; decoding batches | 4%; 3%; 3% |
| rows, counts, keyed operators and the index together | 3% |

So the query itself had a thirtieth of the CPU, though less than its usual share, since held seconds make no rows. Twenty million need about 450 ns a reading over all three copies, and it takes 1,050.

## Through events

A later build, in which a writer ends its hold on a second once it has passed it, ran 8 million plugs on six other machines. It had [three trial changes](../decisions/results-before-readings.md), each on in half of the seconds. **Its answers are unchecked**: I fetched the shards' records while they were still being written.

| event, 35 to 55 s apart | result decided until the next event: median, worst ms |
| --- | --- |
| none, but one node has 41% of its CPU stolen | 283, 7,261 |
| that node is replaced by an empty one | 316, 911 |
| a node is frozen for 10 s | 1,869, 7,261 |
| a disk takes 10 operations a second, for 10 s | 933, 4,685 |
| 1% of the nodes' packets are lost, for 10 s | 787, 2,739 |
| the controller is killed, and restarts 3 s later | 400, 3,413 |
| a zone is away for 20 s | 9,290, 18,632 |

The spells of 20 s with no fault were gone. But the nodes are 72 to 90% busy, so there is little to catch up with, and one event's tail runs into the next.
New and deleted tasks, a rolling upgrade and a zone away for ten minutes were not run.

## The second table

At `feacb5f0` with the same trial changes, on those machines, with corrected clocks. These are 60 quiet seconds while the window was filling. No checked answer was wrong, and no on-time reading was refused.

| ms after the close, in the median second | seconds | half of the machines | 90% | the last | enough replicas | the same, p99 | worst | who was last | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| readings saved | 60 | -2401 | -2135 | -2135 | -2135 | -1705 | -1705 | shard 0 30%, shard 3 25% |  |
| second closed | 60 | 51 | 88 | 88 | 72 | 274 | 274 | node1 45%, node2 23% | a slower machine 43%, more work 40% |
| counts in | 60 | 81 | 112 | 112 | 80 | 294 | 294 | node0 43%, node1 33% | more work 51%, a slower machine 41% |
| threshold known | 60 | 122 | 137 | 137 | 122 | 324 | 324 | node1 33%, node4 31% | waiting for others 48%, more work 26% |
| rows computed | 60 | 172 | 302 | 302 | 159 | 440 | 440 | node0 45%, node1 38% | more work 66%, a slower machine 33% |
| result decided | 60 | 178 | 178 | 178 | 178 | 458 | 458 | node0 100% | more work 84%, a slower machine 15% |
| delivered | 60 | 193 | 203 | 203 | 203 | 501 | 501 | shard 3 55%, shard 2 31% |  |

| % of the nodes' time | workers | results, control, rest | sending | log | compiler | collector | other programs | stolen | idle, disk busy | idle | loops queued for a core | loops on disk | paused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| until second closed | 30 | 2 | 9 | 2 | 4 | 1 | 19 | 9 | 1 | 23 | 98 | 0 | 2 |
| until counts in | 26 | 2 | 9 | 2 | 4 | 1 | 20 | 9 | 1 | 25 | 104 | 0 | 1 |
| until threshold known | 23 | 4 | 9 | 2 | 5 | 1 | 20 | 8 | 1 | 26 | 108 | 0 | 2 |
| until rows computed | 31 | 10 | 9 | 2 | 5 | 2 | 21 | 7 | 0 | 13 | 178 | 0 | 3 |
| until result decided | 22 | 9 | 9 | 2 | 5 | 2 | 20 | 8 | 1 | 22 | 156 | 0 | 2 |
| until delivered | 20 | 12 | 10 | 2 | 6 | 1 | 21 | 7 | 1 | 21 | 170 | 0 | 2 |
| from the close until 90% delivered | 26 | 5 | 9 | 2 | 5 | 1 | 20 | 8 | 1 | 22 | 125 | 0 | 2 |
| node0, all the time | 23 | 4 | 10 | 3 | 3 | 2 | 19 | 17 | 1 | 19 | 124 | 0 | 2 |
| node1, all the time | 21 | 3 | 8 | 3 | 5 | 1 | 15 | 22 | 1 | 21 | 110 | 0 | 2 |
| node2, all the time | 22 | 2 | 9 | 2 | 2 | 2 | 21 | 4 | 1 | 35 | 79 | 0 | 1 |
| node3, all the time | 16 | 2 | 6 | 2 | 2 | 1 | 15 | 0 | 2 | 55 | 36 | 0 | 1 |
| node4, all the time | 20 | 2 | 8 | 2 | 2 | 1 | 18 | 7 | 2 | 38 | 61 | 0 | 1 |
| node5, all the time | 21 | 3 | 8 | 2 | 2 | 2 | 17 | 1 | 2 | 42 | 56 | 0 | 1 |

Over the four timed minutes a reading cost 956 ns, and a send took 96 ms at the median and 2.9 s at the p99. The worst result took 4.7 s, when [a slow machine was handed the lead](../decisions/slow-machines-and-the-lead.md). While the load rose, in 30 s onto cold nodes, it took 8.5 s.

## What stands in the way

1. **CPU for a reading.** It must halve for 20 million to run at all here, and halve again to leave room to catch up after a fault. Less than half of a node's CPU is its workers'.
2. **Slow machines lead.** In both tables the node with the most stolen or dearest CPU was last most often.
3. **The measuring.** A fifth of each machine goes to tunnels that a real network lacks, and the log of milestones takes a few percent more.

## Four million plugs through events

**The question:** does half of that fleet keep 500 ms through every kind of event? The smallest cluster is the same six nodes, and one sender of eight cores.

**Not quite. Eight of the 720 timed seconds were over, and the worst took 754 ms.** Over all exact results the median was 123 ms and the p99 440; the tables take each second's slowest. No event left a tail of late results.

This is a single run at `6d4d23c2`, trained, on six fresh machines, with `surety survive 1 --rebuild-after 15m` and the method above, but `--plugs 4000000 --fill 300 --seconds 720 --seed 4107`. That saves 2.54 million readings a second, at 1,580 ns each.
The window was full throughout, and the day of 600 s from the emptied node on. All 4,340 global answers and the rows of 302 homes were checked, and none was wrong or missing. No on-time reading was refused.
`fleet_now` was late and on its fallback throughout, as in earlier runs with short windows, and is not in these figures. Kills and the freeze began at a close.

| event | seconds until the next | delivered: median, worst ms | seconds over 500 | |
| --- | --- | --- | --- | --- |
| the load rises onto cold nodes, untimed | 60 | 204, **732** | 1 | Not traced. |
| the window fills, untimed | 245 | 117, **501** | 1 | Not traced. |
| none | 65 | 113, 182 | 0 | |
| a node is killed, and restarts 3 s later | 58 | 146, **603** | 1 | It served 28 s after its start. |
| the controller is, likewise | 62 | 142, 305 | 0 | It served after 31 s. |
| a node is frozen for 10 s | 48 | 128, 347 | 0 | |
| a disk takes 10 operations a second, for 10 s | 45 | 145, 332 | 0 | |
| 1% of the nodes' packets are lost, for 10 s | 47 | 126, 247 | 0 | |
| a node is emptied | 85 | 118, **576** | 1 | It served after 57 s. |
| the controller's zone is away for 60 s | 60 | 134, 368 | 0 | |
| it returns | 84 | 132, **754** | 2 | Both nodes served after 13 s. |
| 20 tasks are applied; deleted | 26; 30 | 124, 307; 98, 217 | 0 | |
| 200 are applied | 29 | 239, 404 | 0 | **None of them had given a result** when they were deleted. |
| they are deleted | 30 | 139, **696** | 3 | That took 11 s, 20 at a time. |
| none | 111 | 154, **542** | 1 | |

The emptied node refilled 2,160 MB at **47 MB a second**, from a tenth to nine tenths. That is 38% of its disk's cap, where the target is 80%. In the one second looked at, its cores were 1% idle.
The 200 tasks were `bench events`' filtered medians. All were 27 s behind, and the one looked at waited for the counts of a value range. Whether they would have caught up is not known. The 20 were not looked at.
A rolling upgrade and a zone away for ten minutes were not run.

### What the late seconds waited for

| after | ms after the close: closed, counts in, threshold, rows, decided, delivered | from the milestones and logs |
| --- | --- | --- |
| the kill, 1 s | 92, 175, 227, 242, 254, **603** | Only one share of one task was late. The two nodes that served it last, node3 and node4, gathered its rows after 576 and 596 ms, where others took 234 to 294. node3 had just taken over both of the lost partitions, and node4 had 41% of its CPU stolen. |
| the emptying, 16 s | **351**, not known, 499, 544, 555, 576 | The close. node0, with 32% stolen, was taken for silent, and its partition's new leader was elected 346 ms after the close. |
| the zone's return, at once | 175, 196, 279, 399, 461, 567 | No one step. Twelve snapshots began within half a second, and node0 and node4 had 37% and 19% stolen. |
| the same, 2 s | 208, **535**, 556, 674, 686, 754 | The counts. node4, with 38% stolen and 5% idle, had just lost three partitions as overdue. |
| the deletions, 0 and 1 s | 119, 163, 247, 274, **579**, 571; and 150, 180, 328, 377, **613**, 641 | The decision. The controller, node0, had 41% stolen. It found its own commits slow, and handed over to node1 535 ms after the second close. |
| the same, 6 s | 246, 331, 439, 467, **702**, 696 | The close, and then the decision. node1 was 2% idle and passed for overdue, so node0 took control back, with 48% stolen. |
| nothing | **247**, 260, **423**, 493, 527, 542 | node0, with 48% stolen, handed over control and two partitions during the close. |

Nodes' and subscribers' clocks differ by some milliseconds, which is probably why two results seem to be delivered before they were decided.

### Quiet seconds

These are the 64 between the window's filling and the first kill.

| ms after the close, in the median second | seconds | half of the machines | 90% | the last | enough replicas | the same, p99 | worst | who was last | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| readings saved | 64 | -2757 | -2303 | -2303 | -2303 | -1865 | -1865 | shard 0 37%, shard 2 28% |  |
| second closed | 64 | 33 | 68 | 68 | 40 | 106 | 106 | node4 46%, node0 37% | a slower machine 68%, more work 26% |
| counts in | 64 | 50 | 87 | 87 | 50 | 114 | 114 | node4 42%, node0 39% | a slower machine 71%, more work 21% |
| threshold known | 64 | 74 | 87 | 87 | 74 | 143 | 143 | node4 51%, node5 21% | waiting for others 43%, a slower machine 37% |
| rows computed | 64 | 91 | 133 | 133 | 88 | 153 | 153 | node4 31%, node0 28% | a slower machine 62%, more work 23% |
| result decided | 64 | 100 | 100 | 100 | 100 | 176 | 176 | node1 100% | more work 70%, waiting for others 23% |
| delivered | 64 | 106 | 112 | 112 | 112 | 182 | 182 | shard 1 37%, shard 3 28% |  |

| % of the nodes' time | workers | results, control, rest | sending | log | compiler | collector | other programs | stolen | idle, disk busy | idle | loops queued for a core | loops on disk | paused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| until second closed | 37 | 2 | 9 | 2 | 1 | 1 | 20 | 9 | 1 | 20 | 100 | 0 | 2 |
| until counts in | 30 | 2 | 9 | 2 | 2 | 1 | 20 | 10 | 1 | 23 | 103 | 0 | 1 |
| until threshold known | 24 | 5 | 9 | 2 | 2 | 1 | 19 | 10 | 1 | 27 | 113 | 2 | 1 |
| until rows computed | 25 | 9 | 10 | 2 | 2 | 1 | 22 | 9 | 1 | 19 | 163 | 1 | 2 |
| until result decided | 20 | 10 | 10 | 2 | 3 | 1 | 24 | 8 | 0 | 21 | 160 | 0 | 1 |
| until delivered | 17 | 9 | 10 | 2 | 3 | 1 | 21 | 8 | 1 | 29 | 136 | 0 | 1 |
| from the close until 90% delivered | 28 | 5 | 9 | 2 | 2 | 1 | 21 | 9 | 1 | 22 | 120 | 0 | 1 |
| node0, all the time | 15 | 2 | 7 | 2 | 1 | 1 | 13 | 21 | 1 | 37 | 61 | 0 | 1 |
| node1, all the time | 16 | 3 | 9 | 2 | 1 | 1 | 19 | 3 | 1 | 45 | 56 | 0 | 1 |
| node2, all the time | 15 | 2 | 8 | 2 | 1 | 1 | 16 | 14 | 1 | 41 | 59 | 0 | 1 |
| node3, all the time | 13 | 2 | 8 | 2 | 1 | 1 | 16 | 1 | 1 | 56 | 38 | 0 | 1 |
| node4, all the time | 16 | 2 | 8 | 2 | 1 | 1 | 12 | 22 | 1 | 35 | 69 | 0 | 1 |
| node5, all the time | 14 | 2 | 8 | 2 | 1 | 1 | 17 | 3 | 1 | 52 | 41 | 0 | 1 |

### What stands in the way

1. **A starved machine that leads.** In each of the eight late seconds, a node that led or served had 27 to 48% of its CPU stolen. The controller's kill, the freeze, the slow disk, the packet loss and the zone's going cost at most 368 ms. node0 gave up control as too slow, won it back 5 s later, and gave it up again.
   A late second is no proof of the cause, since two of the six machines had a fifth stolen in quiet seconds too. A run on quiet hosts would tell.
2. **The close finds the cores 78% busy**, though they are 55% busy over the whole second.
3. **Catching up is not free.** A returning zone is sent all its snapshots at once, and a refill is probably bound by the receiver's cores.
