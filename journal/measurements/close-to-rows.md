# From a slide's close to its rows, on many machines

## The problem

At 40 million readings a second on 100 two-core machines, the result delay had a p99 of 639 ms against a target of 250. Ten machines missed it too.
No node was busy on average, and [a profile had no peak](large-runs.md#the-delay-at-the-national-rate), so the time was spent waiting. For what, nobody knew.

## Finding where it went

Each node now logs a slide's [milestones](../../docs/architecture.md#where-a-results-time-goes) in cluster time. This was the first trace, of 10 machines with
4 million plugs, 50 partitions and a window of 30 s. It had a median of 191 ms and a p99 of 404.

| done, median ms after the close | |
| --- | --- |
| slide closed | 22 at a partition's first replica to do so, 43 at its last |
| counts collected | 63 |
| medians ranked | 77 |
| globals decided | 81 and 90, for the two tasks |
| rows made | 112 and 141 at the first replica, 179 and 223 at the last |
| header decided | 128 and 160 |
| line written | 192 and 234 |

Three things showed.

- **The subscriber waited for the last replica, and the root for the first.** The line was written 60 to 70 ms after its header. A node made the rows of its 15 replicas
  side by side, and the subscriber had asked whichever it liked.
- **Every stage waits for the slowest of all nodes.** Among a hundred, one is always in a collection or a burst of ingest.
- **Every 300th slide took 1.6 to 1.8 s.** That is the base, where the feed holds every row. Earlier timings of 60 s had mostly missed it.

## What was tried

Single runs on those 10 machines, so differences under a tenth mean little.

| change | median, p99 in ms | kept |
| --- | --- | --- |
| none | 191, 404 | |
| A partition's first replica makes its rows first, and readers wait there. A second replica is asked for counts 35 ms after the close, for each level of the tree. | 182, 308 | yes |
| the same with a window of 100 s, as in the rows below | 169, 271 | |
| Other replicas make no rows until 300 ms after the close | 172, 408 | no |
| Workers and the compiler at a lower priority than the main loop | 170, 255 | no: within the noise |
| ZGC | 187, 689, and 2.8 GB a node; it fell behind, and 15 million readings were refused | no |
| `-Xms1500m -XX:+AlwaysPreTouch` | 143, 249 | no, but see below |
| The subscriber applies rows as they come, before the header, with [paced marking](cost.md) | median 143 | yes |

**Holding the standbys back** looked the surest gain, and made the tail worse. The likely reason is that their being ready is what hides a first replica that is paused.
It was a one-line delay, and was not committed.

**The collector's long pauses were not collection.** Those of 50 to 150 ms were nearly all system time: the heap had been given back and then regrown, and the pause took the page
faults. A touched heap cut the longest to 28 ms. The node now [sizes its heap itself](../decisions/heap-size.md).

**Not built: running the whole pipeline before the close**, on the guess that no more readings come. It would flatter this benchmark, whose readings are all seconds early, and do nothing for a fleet with stragglers.

## The base

| | delay at the base |
| --- | --- |
| every row to every reader | 1.6 to 1.8 s, cold |
| readers who are up to date get only its changes | 540 to 760 ms, of which writing the base took 400 to 600 |
| the changes are offered first, and the base is written as standby work (`BasePreview`) | 257 ms, on 100 machines |

Giving each partition its own base slide would spread the work. But old and new nodes must agree on where a base is during a rolling upgrade, and stored feeds have theirs already.

## The outcome

100 machines, 500 partitions, windows of 30 and 60 s. Both builds ran on the same machines, and both timings include a base.

| | `017963c` | `3595803` |
| --- | --- | --- |
| result delay: median, p99, worst | 192, 734, 1,007 ms | 133, 212, 257 ms |
| server cores | 33.2 | 29.2 |
| timed | 60 s | 125 s |

**Much of the gain since the 639 ms is the machines'.** `017963c` is nearly the build that took 60.6 cores and had a median of 361 ms on another day's machines of the same size. The newer build also has [cheaper ingest](cost.md), whose share is not known. Neither run had an AOT cache that loaded.

| done, median ms after the close, at the slowest partition or range | |
| --- | --- |
| slide closed | 16 |
| counts combined, then collected | 29, 48 |
| medians ranked | 53 |
| globals decided | 59, 64 |
| rows made | 76, 88 |
| header decided | 93, 104 |
| last share written | 136 |

What is left is about fourteen hops, each behind the slowest of its senders. The last 30 ms are at the ten nodes that each join 600,000 rows.

## On slower machines

The final build (`b6dfda0`) got another hundred machines of the same description, and took 54.5 cores, with a median of 296 ms and a p99 of 571. So **there the target is missed**.

That could have been a regression. But the tunnels, which are not our code, took 1.6 times the CPU for the same traffic, and the host stole up to 0.27 of a core, against 0.01 before.
And on 30 of these machines `3595803` had a median of 258 ms and a p99 of 528 on 15.9 cores, where the final build had 257 and 493 on 17.1.

So the delay about doubles when the machines are half as fast. Meeting the target there needs fewer hops, and a cheaper main loop, which took a third of a node's CPU.

Three runs on those machines were thrown away, and two of them had reported wrong rows. In each, a slip in the launch had left two fleets of shards sending to one stream, so neither's ledger held all that was saved.
Once that came of emptying all but one node of an earlier cluster: the survivor took the rest back in, as it should.
