# Two hundred nodes, from their first result

**At the target's density, trained and with two-core control nodes, results were on time about 7 s after `apply`, and within 320 ms through the faults. The load's arrival cost 462 ms. Untrained, on one-core control nodes, the 400 ms is missed. With five times the density, one-core machines are full.**

## The question

The target is 1,000 small nodes and 500 partitions within 400 ms, with one node always paused and two lost, and on time within 15 s of `apply`. What stands in its way?
One machine cannot say, since its nodes share their cores. The smallest cluster that can is 200 nodes of one core: past 128 the control nodes hold no parts. With 100 partitions each node has the target's work, and with 500 the controller has.

## Method

At `16470a89`, on 195 virtual machines of one core and five of two, set to survive two losses, with milestones logged. Their network runs through tunnels on the same cores, and their hosts are shared. Each run is single.

```sh
surety bench-shard --plugs 80000 --partitions 100 --window 60 --day 120 --rise 1 --fill 29 --seconds 90 ...
```

The whole load came on at once, 14 to 25 s after the stream was placed, and the seconds before it were empty. From 50 s after that, one random node was always paused, 2 s at a time. At 90 s a control node and one other stopped for good, 20 ms before a close.
Every median, count, label and row was right, and nothing was refused. `fleet_now` was late throughout, as it is with so short a window. Times of the start run from the commit, which came 2 to 3 s after `apply` was called.

| | A | B | C |
| --- | --- | --- | --- |
| partitions; plugs | 100; 80,000 | 100; 80,000 | 500; 400,000 |
| control nodes' cores | one | two | two |
| AOT cache | none | yes | yes |
| every group has led | 3.6 s | 2.4 s | 4.8 s |
| first result | 7 s | 4 s | 16 s |
| within the ceiling | 8 s | 4 s | 22 s, and not again under load |
| worst as the load came on | 2.4 s | 462 ms | 13.7 s |
| 90 timed seconds: median, p99, worst | 221, 909, 1,104 ms | 161, 284, 320 ms | 3.7, 13.7, 14.4 s |
| elections after the first, in 20 s; cut-offs | 80; 0 | 51; 0 | 364; 0 |
| a node's cores | 0.18 | 0.16 | 0.33 |

B changed two things at once, so neither's own gain is known. Its controller has a fifth of the target's partitions. Its worst second after the losses, one of them the controller, took 261 ms. A run like B whose first shard gave up went unchecked: its worst timed decision took 437 ms.

An earlier release on 500 nodes had 965 elections and 50 cut-offs in its first 20 s, and its first result after 23 s.

## What stands in the way

- **A new controller.** In A the two worst seconds, of 1.0 and 1.1 s, were those in which the controller was lost or paused. Its successor has one core, and has never run the roots. No other timed second was over 700 ms.
- **Every other second is slow.** In A the even seconds were decided after a median of 304 ms, and the odd ones after 161. The survey has that period, and forces every feed. It is timed to begin after a result, and I think that it lasts into the next close. That was not traced, and B shows far less of it.
- **The controller's one core.** In A's median second the counts were in at 71 ms, the threshold known at 195, the rows made at 216 and the result decided at 339.
- **Messages, in C.** A node had 12 replicas, and its machine was 8% idle. The tunnels took 37% of it, other guests 21%, the main loop 12% and the compilers 9%. The workers had 6%. The slowest partition closed after 1.6 s, and the median node's after 0.3. [Nine messages in ten](../decisions/control-at-a-thousand.md) only say that a node is alive, and they follow a node's partners.

So the next steps are to keep the survey clear of the close, to warm the roots at the controller's successors, and to give a node fewer partners.

## What went wrong in measuring

- Copying a build changed its jars' times, and the JVM then ignored its cache. That is why A has none.
- A shard reads its nodes' metrics one after another before it sends. With 50 cold nodes each, the shards of another run began up to 27 s late, so it was ended.
- Nodes that were wiped while others still ran learnt the old cluster from those, and rightly waited for its log.
- In A one node logged nothing, though it served. Why was not found.
