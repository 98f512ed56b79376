# A thousand small nodes

**The start is met, and the 400 ms is missed.** Results were on time 7 s after `apply`, where the target is 15. With one node always paused and three lost at once, the median result took 172 ms and the worst 623. Four of 120 seconds were over 400 ms, and only one of those for the losses.

## The question

Do 1,000 small nodes with 500 partitions keep 400 ms at Voltline's load, with one node always paused and two lost? How long is it from `apply` to the first result on time?

No build since the redesign had run on 1,000. [Two hundred](two-hundred-nodes.md) had either the target's work for each node or its partitions, never both.

## Method

One run at `9966a51a`, trained, set to survive two losses and to rebuild after 30 s, with milestones logged. It differs from the question in two ways.

- **There were 1,000 nodes, but only 500 machines**, since no more were to be had. Each ran two nodes, pinned to a core each, under `init --single-machine`. The five control nodes had two cores each. Two nodes thus share a disk and a network tunnel, and the network has half as many ends. Hosts are shared, and their processors differ by up to a factor of two.
- **Three nodes were lost.** My script took a node for the controller if its log last said that it led, and a deposed one does not always log that. So the controller, the one before it and a partition's leader all stopped for good, 20 ms before a close.

```sh
surety bench-shard --shards 40 --plugs 400000 --partitions 500 --seed 5410 --window 60 --day 120 --rise 1 --fill 59 --seconds 120 ...
```

Ten of the machines had six more cores, for the shards. Every node's metrics were read once just before `apply`, since a shard gives up if its own first reading fails.
The whole load came on at once, 34 s after the stream was placed, and the seconds before it were empty. From 40 s after that, one random node was always paused, 2 s at a time. The losses came at 110 s.

All 740 global answers and the rows of all 60,000 homes were checked, and none was wrong or missing. No reading was refused. `fleet_now` was late and on its fallback throughout, as it is with so short a window, and is not in these figures.

## The start

`init` took 8 s, and every node served 9 s later. `apply` was committed within 2 s of its call.

| after that commit | 1,000 nodes | [500, on 0.3.0](../decisions/the-last-large-runs.md#five-hundred-nodes) |
| --- | --- | --- |
| every group has led | 3.1 s | |
| the first result is decided | 4.2 s | 23 s |
| one is decided within its ceiling, as all later ones were | **4.9 s** | 27 s |
| elections in 20 s; cut-offs | 710, of which 506 were a group's first; 0 | 965; 50 |

## Under load

| each second's slowest exact share | seconds | delivered: median, worst ms | seconds over 400 |
| --- | --- | --- | --- |
| the load and the subscribers come on, untimed | 10 | 375, **1,380** | 5 |
| the window fills, untimed | 30 | 254, 439 | 1 |
| one node is always paused | 69 | 211, 403 | 1 |
| and three are lost | 30 | 209, **623** | 2 |
| they are replaced | 46 | 180, 480 | 1 |

Over all timed exact results the median was 172 ms and the p99 482. A send took 22 ms at the median, 136 at the p99 and 763 at worst. A node used 0.15 cores and 320 MB.
The decision to rebuild came 33 s after the loss. The three partitions were whole 4 s later, and the control group after 8.

## The limit

| | counted as | limit | measured |
| --- | --- | --- | --- |
| delay | [As on six nodes](where-the-time-goes.md#the-limit), and six more trips of 2 ms through the trees that combine counts and rows and spread the threshold | about 30 ms | 208 ms |
| CPU | 400,000 readings a second, at 58 million a CPU-second for three copies, times five thirds | 0.01 cores | 151 cores |

## Where the time went

These are the 60 seconds around the losses. `bench-times` keeps every sample of every log, and 9 GB of heap did not hold the whole run's.

| ms after the close, in the median second | seconds | half of the machines | 90% | the last | enough replicas | the same, p99 | worst | who was last | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| readings saved | 60 | -5097 | -5002 | -4950 | -4950 | -4581 | -4581 | shard 6 15%, shard 16 10% |  |
| second closed | 60 | 13 | 24 | 575 | 54 | 208 | 208 | node158 3%, node182 3% | a fault 100% |
| counts in | 60 | 71 | 76 | 86 | 74 | 221 | 221 | node517 35%, node148 11% | a slower machine 61%, waiting for others 25% |
| threshold known | 60 | 120 | 127 | 1475 | 128 | 513 | 513 | node364 5%, node158 3% | a fault 100% |
| rows computed | 60 | 124 | 132 | 1479 | 133 | 524 | 524 | node364 5%, node158 3% | a fault 100% |
| result decided | 60 | 182 | 182 | 182 | 182 | 581 | 581 | node2 51%, node1 48% | waiting for others 50%, more work 45% |
| delivered | 60 | 192 | 199 | 208 | 208 | 622 | 622 | shard 5 15%, shard 10 13% |  |

| % of the nodes' time | workers | results, control, rest | sending | log | compiler | collector | other programs | stolen | idle, disk busy | idle | loops queued for a core | loops on disk | paused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| until second closed | 4 | 3 | 8 | 1 | 6 | 0 | 18 | 7 | 1 | 52 | 16 | 0 | 0 |
| until counts in | 1 | 3 | 8 | 1 | 3 | 0 | 17 | 7 | 0 | 59 | 9 | 0 | 0 |
| until threshold known | 4 | 3 | 8 | 1 | 4 | 0 | 20 | 7 | 0 | 52 | 20 | 0 | 0 |
| until rows computed | 8 | 4 | 9 | 1 | 8 | 0 | 22 | 6 | 0 | 42 | 37 | 0 | 0 |
| until result decided | 3 | 3 | 8 | 1 | 7 | 0 | 17 | 6 | 0 | 54 | 20 | 0 | 0 |
| until delivered | 2 | 3 | 7 | 1 | 5 | 0 | 17 | 6 | 0 | 57 | 16 | 0 | 0 |
| from the close until 90% delivered | 4 | 3 | 8 | 1 | 5 | 0 | 19 | 6 | 1 | 53 | 18 | 0 | 0 |

The last machine of a phase is the paused one, which no result waits for. "Other programs" are mostly the tunnels.

| second | ms after the close: closed, counts in, threshold, rows, decided, delivered | what it waited for |
| --- | --- | --- |
| 79 | 48, 76, **331**, 336, 386, 403 | The controller had a third of its CPU stolen, and was replaced 40 ms after the close. Its successor had never ranked. |
| 110, the losses | 62, 76, **513**, 524, 581, 623 | The new controller was elected 240 ms after the close, and had totalled the counts 180 ms later. The lost partition leader was replaced after 70. |
| 127 | **208**, 220, 292, 296, **455**, 482 | One partition changed leader during the close. Then the controller heard of the last rows 100 ms after they were made. |
| 181 | **321**, 344, 414, 417, 457, 480 | One partition's leader fell silent, and its successor had 55% of its CPU stolen. |

In the load's first second the result was decided after 226 ms and written after 322. Where one new subscriber then lost a second was not traced.

## What stands in the way

1. **The machines wait.** They are 53% idle from the close to delivery, and the workers have 4%. The median partition closes after 6 ms and the slowest after 54. Combining the counts then takes 20 ms, finding and spreading the threshold 54, and hearing of the rows and deciding 49, for trips that could take 2 each.
2. **Some partition is always changing leader.** About two do each second, and a third of those follow a leader that was slow or silent. Two of those that fell on a close cost every result 150 and 270 ms. So 400 ms would have been missed with two losses as well, and I did not pay for a second run.
3. **A new controller is slow.** It had its first ranks 220 to 240 ms after its election, where a warm one needs 10 to 40 from the counts. In the losses it was also elected after 221 ms of silence, where the earlier change took 32. That may be because the node first in line was lost too.
4. **A lost control node is replaced by any node.** Here those were two of one core that also held partitions.

The next steps are to warm the roots at the controller's successors, and to find why a takeover during a close takes so long.
