# A second reading of the tests that the new engine changed

A test may be replaced only if it was wrong, and only by one as strict. This is a reading, apart from their writing, of every change to a test, check or audit from `d415ebc8` to `ba9c665c`.
Most are new signatures or added cases. These are the rest. Those that put back [what the cures weakened](tests-that-the-cures-changed.md) are stricter.

The worst case is invisible in the diff between those two commits, where its file is simply new. It showed because a note named a test that did not exist.
So list the test methods that each commit removes, and do not read only the sum.

## Weakened, and put back

| test | what had happened | now |
| --- | --- | --- |
| `SaturatedLoopsTest` | `ba9c665c` wrote another test over the file of that name. Two cases went that require recovery on loops that are still busy, and with them the marked test of [an open bug](../decisions/busy-or-broken.md#a-collapse-in-the-simulation). The new cases set every cost to 0 before they check. | The old file is back unchanged, as `StarvationTest`. The two cases pass, and the bug is still there. |
| `RestoreTest.feedsThatWereCopiedAfterTheLogsAreNotBelieved` | Unchanged, but it passed with the dropping of later checkpoints taken out, as did the rest of its class, `AbandonedHistoryTest` and `SalvageTest`. The host saves at any turn, and not only after a new slide. So the checkpoint can be taken in the test's pause, before the readings that are given up. | Two more cases pause after such readings. Both pass, and both give wrong totals without the safeguard. |
| `BlockFormatTest` | Rewritten for tiles, with 250 seeds for 300, and without its two slides of 300,000 rows. | Both are back, and pass. |
| `CommitNoticeTest` | Deleted whole when quiet commits were taken back, though one case tests what remained. | That case is back, and passes. |

## Changed with the design, at a cost

| test | the cost |
| --- | --- |
| `aDriftingThresholdReadsWhatItCrossesAndNotTheWindow` | Its limit of three passes over the blocks is unchanged, but its global has a window of one second, which now plans for leaps. With equal windows, as in Voltline, the index reads 3.9 passes, and **misses the old limit**. The test's band had room for half the window, and the index starts with an eighth. A second case holds the figure under 4. |
| Tests with seven nodes or more | They now get five replicas, so a fault that took a majority may not. Those about a lost majority are pinned to three, which is what they ran before. Of the others, `BridgeTest`, `ContractTest`, `LabelsTest` and `SteadyPlacementTest` were run once with three, and pass. The rest were not. |
| The random simulation | Its seven nodes likewise survive two. Seven with three replicas, as after an upgrade, are drawn only with `--pairs`. |
| `OnlyShortSecondsAreHeld` | A fault on any node excuses a late close for a moment, and not only one on the leader. Its brute force also allows the holds that empty seconds used to hide. Not put back: a leader that was just struck cannot close. |
| `ThinSecondsAreHeld` | The whole stream must be thin too. That follows from the documented meaning of `below`. |
| `aColdStartRefusesNoReading` | It lost its mark by gaining `outage`. Without that, readings that are pushed back past the lateness are still refused, as the README's limits say. It starts colder and checks more. |
| `SmallHeapTest` | It asks for the unshuffled plan, which is the one it had. So these cases do not cover the plan that a new median by region gets. |

## Rightly replaced

| test | why |
| --- | --- |
| `FullHeapTest.fill` | The same assertion, after up to two more steps. A compacted log could make room for the last one. |
| `aRangeOfValuesTouchesOnlyItsPages`, `aColumnInPieces…` | Their methods are gone. `someTilesOfALargeBlockAreReadWithoutTheRest` and the tests of tiles take their place. |
| `ReplicatedPartitionTest`, `RandomTrafficTest` | Blocks have no order of value. The second lost a random draw with the method that it chose. |
| `ExplanationTest` | Its sizes follow the new state. `HeapChargeTest` keeps its limits against the real heap. |
| `PlannerTest`, `UnsupportedSqlTest`, `figures.test.js` | The same join is refused in other words; queries are planned as well as bound; there is a fourth section. |
| `KeyedOperatorsTest`, `RandomQueriesTest`, `ContentTarget`, `KernelsTest` | Stricter. |
| `remove-safeguards` | One edit follows the new judge. The text that each edit replaces still exists. |
| `LoadingSourceTest`, in `59c9e171` | Its first case now lowers the load, as the second did. Higher priorities had filled the nodes, so the lowest was owed nothing, and most seeds failed. It has three seeds for one, and needs over 15 slides of progress for 5. |
| `SmallHeapTest`'s median of too many values, with [the new prices](../decisions/price-of-a-reading.md) | As strict. It needs open seconds that are charged more than ingest is sure of, and now takes 28 for the 11 that were. The clock ends at the same second, so the tree is the same size, and every assertion is unchanged. It asserts that 17 more batches are saved. But it became fragile, which this reading missed. So many seconds are packed now and then, and their charge falls from 8.3 to 4.8 MB. The median may then be tried again, and in simulated time one slice takes it to the end. So its lag is now checked while the batches are sent, together with the reason and the sum's lag. |

## Earlier fixes

The deleted classes were read beside their successors, with their commits since `657357e`. None of the fixes is lost. Only two were taken out to see a test fail.

| commit | what it did | where it is now | test |
| --- | --- | --- | --- |
| `c9338254` | An exception stops one task, which starts again without its checkpoint. | `OperatorHost` | `DefectTest`, `OperatorHostTest` |
| `3247b60d`, `7ee4554f` | A replica is ready in a hold, or when short of heap. | `FeedPart.waitingFor`, `WindowPart` | The simulation's `OutageTest` fails without the first. `SmallHeapTest`, `SplitInHoldTest` |
| `bb279928` | A restored node drops later checkpoints. | `CheckpointFile.beside` | `RestoreTest` now fails without it. |
| `78ffbdd8` | A window that reaches before its origin is refused. | `WindowOperator.requireWhole` | `WindowOperatorTest` |
| `642405e3`, `b1955abf` | Work goes by priority, and readers of history last. | `Pacer`, and the loops of `FeedPart` | `TaskIsolationTest`, `HistoryReadersTest` |
| `c2d78269` | A range weighs what its stopped windows want. | `OperatorHost.wantedBytes` | `SmallHeapTest` |
| `b304e0ab` | An import decodes no whole column. | `Extract` goes tile by tile. | `FullHeapTest` covers the split, but not what it decodes. |
| `48d5e70d` | Small seconds get no full-sized arrays. | `Spares` hands out single tiles. | `FullHeapTest`, `anOpenSlideTakesHeapInProportionToItsReadings` |

`RowCopier`, `CountsCollector`, `Slices`, the band's classes and the sorter had no fix in that time.

## The client's new frame

Kind 16 came with no new protocol version. `72fe113e` decodes frames as this version does but for that kind, so the kind was taken out of the decoder, and the new client run against `FakeCluster`.

| a batch takes | result |
| --- | --- |
| 300 ms | Verdicts after 316 ms. |
| 700 ms | None in 12 s, in which the nodes took in about 140 batches for one send. |
| 700 ms, for the first 2 s | Verdicts after 2.1 s, in three runs of three. |

After 500 ms the client says what waits. The node takes that for malformed and closes the connection, which loses every reply in flight. So the client resends into a cluster that is already slow, until it is quick again.
The changelog says to upgrade the nodes first. A new version byte would shut out old nodes altogether. The mend is for the client to stop sending the kind to a node that has refused it, and is not built.
