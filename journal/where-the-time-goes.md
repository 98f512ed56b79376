# Where the time goes

**Twenty million plugs of `wild` do not run on six two-core nodes. The cores are full at 11 million. At 8 million a quiet second takes 266 ms, where the limit is about 20, and for half of the run results were 10 to 25 s late because seconds were held.**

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

A send took 95 ms at the median, and 3.4 s at the p99, over the whole run. No on-time reading was refused.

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

So the query itself is a thirtieth of the cost. Twenty million need about 450 ns a reading over all three copies, and it takes 1,050.
