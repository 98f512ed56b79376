# A second reading of the tests that the cures changed

A test may be replaced only if it was wrong or demanded the impossible, and only by one as strict. So someone who wrote none of the cures read every change to a test from `72fe113e` to `d415ebc8`.
Where a diff gave no reason, the old form was run against the new code. Most changes are imports, new signatures, lifted `@ExpectedToFail` marks or added cases. These are the rest.

## Weakened, and put back

| test | what had been done | what it showed |
| --- | --- | --- |
| `OutageTest.aFewLostSecondsDoNotPassForNoise` | Deleted with the class that it called. | **A loss.** One empty second made the minute's least 0, so for a minute no count was short, and keys with no rhythm lost their backlog. Mended [below](#empty-seconds). It is now in `RecentCountsTest`, and on a whole partition in `KeysWithoutRhythmTest`. |
| `OutageTest.chanceAloneMakesNoSecondShort…` | Deleted likewise. | One of its 200,000 healthy seconds is short. The old bound is a marked test, and another holds the figure at one. |
| `SilenceAtFenceTest.aMissedSecondDoesNotWaitForChildrenThatAnsweredBeforeItWasDue` | Replaced by a case with no missed second. | A delay: children are now asked only once a second is due. Marked. |
| `SilenceAtFenceTest.fourMissedSeconds…` | The wait went from 3 s to 12 s. | Not put back: the edit to 7 s went into another test, and 7 s is too few. 0.3.0 had 12 s. [It is 9 s since](../bugs/holds-that-guess.md). |
| `OutageTest.aRegularLull…` | Lost its check between a send and the next tick. | It passes with it. |
| `AddedNodeTest.orIsRemoved` | Gained a step that empties the other old copy. | Without that, `remove` answers "ask again", and names no cause. The nodes' statuses do give a way on. Marked. |
| The simulation's `ShortSecondsAreHeld` | Went from plain counts to a brute force of the rule. | That cannot fail where the rule itself is wrong. The old check runs beside it, as `ThinSecondsAreHeld`. |
| The fuzzer's `PeerTarget` | Listed the new modules by name. | It missed the three calls in `backup`. It now searches all modules. |

Probing around the first found two more shapes that lose a backlog:

- A second that was mostly lost, and not empty, still lowers the measure for a minute. Only keys with no rhythm depend on that. It is a marked test.
- In a stream's first minute the measure is as few as ten seconds, with six times the margin. Two thin seconds of 42 keys then passed for chance. The [rule](../decisions/keys-that-owe.md) has since been mended for that.

### Empty seconds

Where three seconds in five have readings, a count that is not 0 is now also measured without the empty ones.
Of the 66 figures that `HoldTrials 1` prints for [the rule](../decisions/keys-that-owe.md#results), two moved. The large fleet that pauses loses 4.1% of a total backlog, from 12.3%, and 34% of a partial one, from 80.3%. No healthy fleet is held longer.

Leaving out a minute's few lowest seconds, as the old rule did, would mend the mostly lost one too. It was not built, since a fleet that dips once a minute would then be held at each dip, for all of `outage.lateness`.

## Rightly replaced

| test | why |
| --- | --- |
| `aFleetWithRegularLullsIsNeverHeld`, both `aMissedSecondOfASlowSender…`, `fourMissedSecondsAreNotHeld`, `outageThatIsAddedDoesNotHoldAFleetWhoseOpenSeconds…` | When the second is due, each looks like an outage that another test requires to be held. The new forms bound the wait. |
| `oneChildsReadingsCanShowThatThereIsNoSilence` | Deleted. One child's readings say nothing of what the other's keys owe. |
| `aNodeThatRestartsInAHold…`, whose `max_rate` was tripled | With the old one nothing is held, as the manual says of a second that `max_rate` has filled. The test is about the restart. |
| `fullOpenSlidesAreOverloaded…`, `FullHeapTest`, `SmallHeapTest.floodUntilRefused` | Their loads now spill. Larger or thinner ones reach the same refusals. |
| `aSendThatTheNetworkHeldUp…`, and the other tests of `future` | Stricter: the row must be sent back, and then saved. Those of `HttpTest` moved to `TermsChangeTest`, on real partitions. |
| `ResendsTest`, `FreedIdsTest`, `OtherServersTest` | Their classes are gone. The orders of `ResendsTest` are played on the session machine. `MappedFaultsTest` keeps every count, and its 17 nodes now all send. |
| `RaftCoreTest` | It checked that MicroRaft's swallowed exceptions were thrown. Our core catches none. |
| `aSendWaitsForCallbacksThatAreFarBehind` | A stuck callback cannot be told from one that waits for the sender. Slow ones, and waiting ones, each have a test. |
| `aNoteMayQuoteSomeRows`, `…ManyRows` | The same bytes are two stray quotes. Both readings are tested, with the option, and so is the refusal without it. |
| Three rows of `anEqualTimeStartsTheOtherHour…` | Each had a gap that could hold the turn, so the old answer was a guess. They must now be refused, and give that answer with the option. A key that steps back by 5 s moved the other way, and is now placed. |
| `aSemicolonFileThatHasShownItsDecimalPoint…` | Unchanged for a pipe. A file is now judged whole, and has a table of its own. |
| `secondsThatAreKeptOpen…` | It had `--keep-open` close seconds, for want of heap. |
| `SharedViewTest`, `HistoryTest.aNameThatIsUsedAgain…` | They required bugs: a skipped removal, and one account for two tasks. |

## Changed with the design, at a cost

These old tests were not wrong. Each new one is as exact about a promise that is now smaller, and that the manual states.

| test | the cost |
| --- | --- |
| `OnlyShortSecondsAreHeld` | Under `outage`, a due second may take readings until a working leader has had 500 ms to close it. |
| `ThinSecondsAreHeld` | The whole stream must be short too. Put back unchanged, it failed a seed in which a partition with 3% of a stream and under 20 keys closed an empty second, as `below: 0.95` now allows. |
| `AbandonedHistoryTest`, `EmptyDisksTest` | An old directory is set aside and refilled, where it used to catch up. Every count is still checked. |
| `OldControlNodesTest` | Nodes refuse control nodes that are on old copies. The repeated split now needs three nodes emptied, which loses a task's counts, so it runs with no task until the end. With tasks, the status rightly says to add them again. |
| `FirstReleasePlansTest` | Two marked tests now require the overflow to fail aloud, and the task to answer once it is added again. The overflow is not cured. |

## Later changes

Each was read by someone who had not written it, and accepted.

| change | why it was wrong before |
| --- | --- |
| `ThinSecondsAreHeld` needs the whole stream to be thin too | `below` is now a share of the fleet, and a partition with 3% of it cannot make a second short. |
| [`OnlyShortSecondsAreHeld` and the cold start's test](../decisions/held-up-readings.md) | The reader noted that the first now excuses a fault on any node, and not only the leader's. |
| `FullHeapTest` fills up to two steps further until it is refused | A log could be compacted just before its last step, which then fitted. It asserts the same. |
