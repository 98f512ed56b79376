# From a close to its result, on three small nodes

## The problem

The targets at 400,000 readings a second are 100 ms through faults, and a healthy p99 of 20 ms. With [the regression](../bugs/cold-nodes-passed-themselves-over.md) mended, the worst was still 203 ms, and the median through faults 53.

All figures are single runs of `bench faults --window 200 --node-cores 2`, on trained nodes that logged their milestones. **The machine was busy, and its one disk was shared**: a force took 0.8 ms at the median and 9 at the p99. No answer was wrong.
Two runs differ by more than most changes gain. So where I could, I switched a change on and off by the second within one run, which gives both sides the same noise.

| done, median ms after the close | at first, through kills | with the changes to commits and elections, a minute after the last kill |
| --- | --- | --- |
| closed at the quickest node | 10 | 7 |
| counts collected | 14 | 10 |
| medians ranked | 21 | 15 |
| globals decided, for the two tasks | 24, 32 | 17, 20 |
| rows complete | 38, 44 | 23, 26 |
| header decided | 52, 58 | 28, 32 |

**The roofline.** A result needs three commits in turn, for the close, the globals and the header: about 3 ms on that disk. A profile by time of the second put about 20 ms of each node's CPU on the path, or 10 ms on two cores. So 13 ms is the least for this design.
A fault adds 30 ms of silence or more, and three forces for the election, which makes about 50.

## Commits

I expected the operators to dominate. But half the time went to four or five commits in turn, and one in a few took 20 to 40 ms.

| change | gain | kept |
| --- | --- | --- |
| A round trip to a majority in place of [the empty commit](../bugs/late-commits.md), within 30 ms of a real one (`29593f9b`) | One force of five. Not timed alone. | yes |
| Surveys, which force every feed, and planned hand-overs keep clear of the close (the same commit) | Not timed alone | yes |
| The tasks of a slide share their commits, after lingering 2 ms (`5fc6ea95`) | None: medians of 52 ms without and 51 with through faults, and 38 and 41 afterwards | no |
| Trusting a recent commit with no round trip | Not built. A majority that was paused while the rows were made would get a late result labelled on time. | |
| Making rows from globals that are only proposed | Not built. The next controller may decide an estimate, and rows cannot be taken back. | |

The round trip catches a pause, a cut or a kill just as the commit did. It does not catch a majority's disks that all hang within those 30 ms, which then hold up one result whose label is fixed.

The close still takes two forces, since a node starts on its own partitions' entries just before the other leaders' arrive.

## Elections

A cold node let two turns pass. After a rolling restart every survivor is cold, so each waited for nobody, and the second witness began its own wait only then. Leaders were elected 47 and 69 ms after the close.
The control state lists the cold nodes, so now all put them in one line, the longest running first (`29593f9b`). The same pause then had every leader at 24 ms.

At 10 million plugs a controller was paused 33 ms after the close, and replaced only at 205 ms, by the ordinary timeout. The close watch now lasts longer on a busier node. And a node's own stall no longer lengthens the slack that it allows others (both `0252b4a6`, not timed).

## The compiler

From 8 to 22 s after a start, the compilers used about 80 of the first 120 ms of each second, since the close is what sets them off.

| 46 seconds each, through kills and pauses | median | p90 |
| --- | --- | --- |
| as it was | 61 ms | 125 |
| compilers and marker at the lowest priority around the close | 41 | 78 |

[Lowering them for good](takeover.md#cold-code) had cost a full node a fifth of its throughput. So they are lowered only around the close, and only while the machine is 15% idle (`0252b4a6`).
The trial was made from outside, with `SCHED_IDLE`. The node uses a niceness of 10, which was not timed apart: a collection waits for those threads, and at the lowest priority a neighbour could starve them for a second.

**Linux lets a process restore a priority only if its limits allow it.** The systemd unit does, and so does root, as whom these runs were made. Other nodes go without this gain.

A scheduler slice of 0.1 ms for the main, log, control and results threads needs no privilege, but gained nothing clear: 57 ms without and 58 with through faults, and 35 and 34 afterwards.

## Work that could wait

Each stage asked for the next slide as soon as it had this one, and each operator began to expire its next block. That ran beside the later stages of the same result. It now waits until 150 ms after the close (`e46b533f`).
By alternate seconds, the median went from 56 to 47 ms through faults. Afterwards it was within the noise, at about 39.

In the three slowest slides of that run the root stood still for 35 to 55 ms, and went on just as some node logged a status. A status read a minute of every task's labels in one step of the roots' loop, and its cache ended with each second, at the close.
Each label is now read once, four at a time.

That deferral moved `OverloadTest` over an edge, where the workers are nearly full. A standby that had slipped past one close counted as awaited, and went before the first replica. It may now slip by one slide more, which took the worst header there from over 900 ms to 774.

## All together

One run with a new seed, `--window 300 --faults 10`, while the machine's load was over 60: the worst delay was 180 ms after a pause, 136 after a kill and 110 after a restart, and the median 50. **The 100 ms is missed.**

## Pairs of twelve nodes

`bench pairs --node-count 12 --window 100` ran twice. Both ran out of time before their answers had been checked, and **neither shows that the target of 500 ms is met.**

| the nodes | worst delay | why |
| --- | --- | --- |
| One core each, 13 faults, timed at the subscribers' nodes | 276 ms for `outliers_1h`; 952 for `outliers_24h`, degraded | So short a window keeps `fleet_now` late, and a restarted node is full. That passed for an overload, and the task seems to have lost its spare replicas. Relief has since been changed not to do that. |
| Eight cores between them on a full machine, 9 faults | 323 ms after a pause, 812 after a kill and 1,283 after a restart. The median was 299. | Starved leaders were taken for silent. In the worst case, while two nodes were refilling, a partition had no leader for about 0.7 s. |

Later, [quiet cores met the target](surviving-two.md#on-quiet-cores), and a simulation put the second row down to [the lack of CPU itself](starved-leaders.md).

## What is left

- Counts are asked of a third replica only once the first two are unreachable, which is most of those 276 ms.
- Collections of 5 to 20 ms at the controller, and the disk's slow forces, make the healthy tail. **The p99 of 20 ms is missed.**
- Moving the trees takes 3 ms of the path. An overlay could give exact ranks without that.
- A slack that grew in a backfill takes minutes to shrink. One take-over at a close came after 67 ms of silence, and another after 38.
