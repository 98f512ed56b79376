# A silence that began just before a split's handover was not held

**Found by** an independent check of clients' records under faults.

**How it showed.** Fleets of 8 to 50 readings a second went silent for 30 s, as their partition split. Their backlog was `late` for 28 of those seconds. Twins that did not split lost nothing.

**Cause.** A silence is five low seconds in a row, and a parent saw only its own. So it [did not wait](backlogs-that-are-not-held.md) on a run that reached its fence, and closed its last seconds empty.
The children imported those as usual gaps, which raised the length that a silence must have, and each further empty second raised it again.

**Fix** (94bcea9a). The parent sees past its fence. While one of its seconds waits, its leader asks the partitions that have its keys for their counts, and logs the sum (`Lookout`, `Sequel`).
`Silences` then judges a run as if there had been no split. A second that nobody has reported is low, but not surely so: it makes the run wait, and cannot make it a silence.

**The same mistake elsewhere.** The new tests showed three more ways in which the fence cut a silence.

| | fix |
| --- | --- |
| A silence ended under five seconds past the fence, so no child found it. A slow backlog lost those seconds. | The parent's question says where its silence ends. |
| A backlog that is sent newest first reaches the children first, so the parent saw no sign that the rest was coming. | Gains in the reported counts keep its seconds open. |
| A child looked for no silence until its imports were in. By then a backlog in any order could have broken the run. | It looks at its own seconds as they come due. |

**Not built.** Leaving the empty seconds that end an import out of a child's usual count, which would still lose the parent's last four.
Holding any run that reaches the fence was the first version of these rules, and stopped results for 15 minutes over one missed second.

**Still open.** An independent test of this fix lost up to four seconds in 6 of 8 split streams, and none in their twins. The silence was 9 s, under a lateness of 5 s, and its backlog came at once, newest first.
A run that is not all due becomes a silence only when a later reading is seen. The parent asks every 200 ms or more, and the backlog breaks the run in between.
No fix has been tried. One idea is that a second which has waited to see closes only on an answer from after its run was broken, and that children say when each second filled.
`SilenceAtFenceTest.aShortSilenceSavesABacklogThatComesAtOnceNewestFirst` is expected to fail.

**Cost.** A parent whose last second is low waits for a round of its children's answers, and for as long as they are down. While it holds, it and each child log up to four more entries a second.
Its snapshot has up to 200 more counts.

**Tests.** `SilenceAtFenceTest` has a real parent and children, and silences that begin from five seconds before the fence to one after. 27 of its 39 cases failed without the fix.
So did `SplitInHoldTest.aSmallPartitionSavesTheBacklogOfASilenceThatBeginsInItsLastSecond`, in a whole cluster. `ShortSecondsAreHeld` no longer excuses a silence that crosses a fence.
