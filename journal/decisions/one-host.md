# One host for every operator

## The problem

Four classes each ran an operator's life in their own way: `RowProducer` (401 lines, with `RowRun`), `WindowReplica` (with `WindowCheckpoints`), `CountsCollector` and `Gathers`.
Three of them had a guard, a heap claim and a retry, each written differently. `CountsCollector` had no guard, so an exception while merging counts halted the node. A join would have been a fifth copy.

## Options

| option | verdict |
| --- | --- |
| Port the host of `a769cd5`. | No. Its operators declare no inputs, nothing routes by its edges, and an exception in a shared operator halts the node. |
| One class with everything that rows need. | Not built. Windows and gathers write no feed, so most of it would be switched off for them by flags. |
| `OperatorHost` for what all share, and a `Site` for what surrounds an operator. | Chosen. `FeedPart` is the site of everything that runs beside a partition, so a stored vertex gets the pacing, copying and restarts of rows with no code of its own. |

Edges carry their history as data (`History`), and the operator is not asked for it. The controller computes floors, and runs no operators.

Three things are less uniform than planned:

- The main job's vertices follow from its stored plan, and are not stored again. So tasks of earlier releases needed no upgrade, and their feeds and checkpoints keep their formats.
- Windows and gathers answer the root's questions, so they keep futures and timers, under the host's guard. A gather reads through the cursors that subscribers use, and not through an `Inlet`.
- `BlockCounter` is not hosted. It has no position and no state, and is the sending end of the edge by value range, as `VertexPart.share` is of the edge by key.

## What it costs the main job

`687d4f4d` against `703dbdc9`, alternately on a 32-core machine that ran nothing else: `surety bench flat-out --window 120 --node-cores 2`, a new seed each time, no wrong answer.
Thousands of readings per server CPU-second:

| | before | after | after over before, by pair |
| --- | --- | --- | --- |
| 400,000 plugs, 450 s | 1,057, 973, 1,218 | 995, 1,135, 1,197 | 0.94, 1.17, 0.98 |
| 10,000 plugs, 3,000 s | 176, 175, 220 | 180, 175, 205 | 1.02, 1.00, 0.93 |

The small fleet is the harsher case, since the host's cost is by the slide and not by the reading. The means differ by +2.4% and -1.8%. Runs of one build differ by a quarter,
so this shows no cost, but cannot exclude one of 5%.

## What went wrong

The first version woke the operator on every new control state, even at a replica that only copies. That is one empty turn in two seconds, and looked free.
But a task's turns are how the controller prices it, and the simulation charges each turn in full. The task then never seemed to fit again, and
`OverloadTest.tasksGiveWayLowestFirstAndComeBackOnceNodesAreAdded` failed. The first guess was an unlucky placement. Five seeds all failed, and all passed before the change, which ruled that out.

## Earlier fixes

These tests cover the fixes to the replaced classes, and pass unchanged. The fixes were not removed one by one to see them fail.

| fix | tests |
| --- | --- |
| `c9338254`: an exception stops one task | `DefectTest`, and now `OperatorHostTest` |
| `ecd84985`: rows that come of `window_end` alone | `SkippedResultsTest` |
| `3247b60d`, `7ee4554f`: ready in a hold, and children that have not reported | `SplitInHoldTest`, `StuckTaskTest` |
| `d6e8f1fe`, `2d61dc77`, `c2d78269`: heap for merges, views and ranges | `FullHeapTest`, `SmallHeapTest`, `CapacityTest` |
| `bb279928`: restored nodes drop later checkpoints | `AbandonedHistoryTest`, `RestoreTest` |
| `642405e3`, `b1955abf`: work by priority, and readers of history last | `OverloadTest`, `TaskIsolationTest`, `HistoryReadersTest` |
| `93482d8f`: replicas that only store | `StoringReplicasTest` |
