# A thousand machines

## The problem

1,000 one-core machines, each with a node and a shard of the benchmark, must keep every ceiling at Voltline's load, through faults. The run is dear,
so it came last: after [the simulation](../decisions/scale-limits.md), and after [100 machines](close-to-rows.md) had met their targets.

## The rehearsal

The same scripts ran first on 100 machines, with node and shard pinned to one core (`7334000`). Nineteen of 20 faults cost at most 374 ms. One cost 2,271 ms.

That one was the schedule's. Faults came 5 s apart, and a killed node took 6 s to be back, so the next pause took a second replica of a partition that had lost its first.
Two of three replicas down stop a partition, as they should. The large run left 15 s after each kill.

## The first attempt collapsed

`503b6a8` formed its cluster in 18 s. Then the manifest was applied, and no result ever came. Eight machines were at 100% of their core, with the median at 38%.
Three of the eight were all the owners of one value range.

One of them had lost its lease 6 s after it first led a partition, and never got it back. It had **1,002 connections in and 999 out**, and sent to each about once a second. A distant node, which had
no business with these eight, pinged each of them three times a second.

The sockets gave the symptom, and the code the rest:

1. A range owner that is cold, and opening links on one core, falls behind with its pings and counts as cut off.
2. Every node now seems unreachable to it, so every branch's combiners seem lost. It stands in for them all, and so asks all 500 partitions.
3. A call to an unreachable node starts a probe of that node. That is every node.
4. A node that is pinged by one that it has not heard of lately probes it back, in case all its other neighbours are gone.
5. So the slow node has a thousand nodes' pings to answer, stays slow, and stays cut off.

Each rule is sound alone, and each was added for a fault that the simulation had found. The simulation had run 1,000 nodes with slow links and with pauses, and saw none of this,
since **a message costs a simulated node no time**. A paused node wakes as fast as ever. On 100 machines the same storm is a tenth of the size, and a node can work through it.

`20bfdca` breaks the circle in two places. A node that is cut off stands in for no combiner. And a node probes at most 32 others: the rest come back by hearsay.

| considered | why not |
| --- | --- |
| Probe the 32 most recently wanted | With a thousand callers the set turns over at every tick, and each newcomer is pinged at once. A full set now takes no more until some expire. |
| Never probe back | A node whose neighbours have all died would stay unheard of. |
| Limit stand-ins to a few at a time | One stand-in can wait for another, a level down, so a limit could deadlock. |

A slow node that keeps its lease can still stand in for combiners that only seem silent. That was not seen.

## The AOT cache had never been used

The same logs began with three errors. The cache had been trained on a machine of 125 GB, where the heap is too large for compressed pointers, and so did not load on any smaller one.
No run on separate machines had used it until then. [It suits both now](../decisions/aot-cache.md). The second attempt had a cache that loaded, so it may not have met the first step of the storm at all.
`PeersTest` shows the limit on probes by itself: a deaf node among 151 that calls them all draws 480 more messages a second without it, and under 151 with it.

## The second attempt

[Past runs](past-runs.md#a-thousand-nodes) has the figures. Every ceiling was kept through 13 faults, and no machine used over half of its core once warm.

- The first eight results after the manifest was applied were up to 8 s late, before any reading was sent: 500 groups elect their leaders, and every link is new. 19 nodes were briefly cut off in that minute.
- The controller changed once in that minute, unasked. It also went back to the first control node 33 s after that node's pause.
- The nodes used 70 cores for what three do on 0.6. The median node's 0.07 of a core is mostly the price of being a member.

The kernel's count of TCP segments stands in for messages. It includes the tunnels' own and the shard's, so it is several times too high, and only the comparison means anything.

| segments a second, in and out, with no faults | 100 machines, 200 partitions | 1,000 machines, 500 partitions |
| --- | --- | --- |
| the busiest, which was the controller | 24,400 | 19,200 |
| the median | 10,000 | 5,200 |

The larger cluster's are lower, since each of its nodes holds a quarter as many replicas, and its control nodes hold none.
