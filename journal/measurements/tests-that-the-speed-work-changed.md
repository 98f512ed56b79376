# A second reading of the tests that the work on speed changed

This follows [the last reading](tests-that-the-new-engine-changed.md). It covers each commit's changes to a test, check or audit from `53330b7e` to `af2f8686`, apart from their writing.
Most are new signatures or added cases. These are the rest.

## Weakened, and put back

| test | what had happened | now |
| --- | --- | --- |
| `SmallHeapTest`'s median of too many values | It failed, and `a51760e6` then accepted a lag at any moment of the sends, in place of one 20 s after them. The reason holds: a window's slices are timed, and the simulated clock stands still in one, so a retry catches up whatever the heap. | The old assertion is made as the sends end, where the lag is 27 and 57 s, and the sum must keep up at every step. That failed at the next change of timing, with a lag of 5. The cause was in the product: one query could take a tree through many slides with no look at the heap. It is now charged between them, and **the first assertion, 20 s later, is back** beside these. |
| `FailingQueryTest.staysFailingWhenTheControllerIsLost` | Its query gained a `COUNT(DISTINCT)` so as still to be merged. That left the old query, which is now shuffled, without this fault. | It runs both, and passes. |
| `LoadingSourceTest.replicasThatAreBeingRestoredHurryWhenTheFirstIsLost` | Added for [a fix](../decisions/ten-million-plugs.md), and deleted by `6848cfc4` with no word. | It is back, and passes. But it also passes with `FeedPart.standsIn` never set, which is why it went. `FeedPartTest` is what covers that fix. |

## Changed with the design, at a cost

| test | the cost |
| --- | --- |
| `AddedNodeTest.orIsRemoved` | It was expected to fail, and demanded that a removal succeed. It now demands a 409 that names the other old copy, and the same counts after that is emptied. The demand was wrong. Two old copies that do not know the running node are also a restore whose third node starts late, and success would undo that restore. It is possible only by taking the node that was asked for the operator's choice of history, which is a guess. So the operator has one more step. |
| `CommitNoticeTest` | Its old case is unchanged, but readings no longer take that path. The case for quiet entries allowed 50 ms, and 90 since `434b15b5`, where a follower also waits for its own tick. Closes are not quiet. |
| `TurnsTest` | The exact order changed with the rule: those behind now always get a little. |
| The simulation with `--silent` | It skips the checks that short and thin seconds are held, has its own for coverage, and accepts a range of `slide_readings`. So none of them would notice a second that closed too soon for a home that owed it. The other modes check and draw as before. |

## As strict

| test | why |
| --- | --- |
| `StalePlanTest` | It stands for plans that releases stored, and those were not shuffled. No assertion changed. |
| `DefectTest` | The defect is put into a merge, so its query must still have one. |
| `JoinsTest` | The same rows, each once. A parcel's order was never promised. |
| `RekeyTest` | It sorts and compares, and has a larger case. |
| `LargeFleetTest` | New. When it failed, the log's allowance was mended and the test left alone. |
| `BlockStoreTest` | Parts are cached now, but a whole read still fails it. |
| `DenseSecondsTest` | Its new case on held tiles moved to `OutageTest` with the decision. |
| `MarkingPacerTest`, `ExplanationTest`, `GraphPlanningTest`, `OutageTest`, `TableTest` | Exact values, as before. |
| `TakeoverTest`, `KernelsTest`, `AccessTest`, `StarvationTest` | Stricter: 60 ms for 100, more kernels, and two cases that must now pass. |
| The benchmark's check | It keeps only the homes that it compared before, and still checks every row's home and share. |
