# Lost seconds had a `gap` only if some task had counted them

**Found by** a reading of [the fix for a join's two tables](join-with-two-tables.md), and then by an independent test of the operator's tools.

**How it showed.** One node lagged, two were lost, and the manual's steps were followed. A join was `exact` with no `gap` over seconds in which its table had lost a change. So was a task that was added later to a stream that retains readings.

**Cause.** The loss was inferred: a partition had lost a second if a task's counts or rows for it were safe, and no copy had its block. A table has no such witness. Nor has a stream without tasks, nor any second that was still open.

**Fix.** The removal already knows the fact, since its reply names the groups that have lost the logs of a majority. That list now goes into the removal itself, which gives each such stream a gap, and all that are derived from it. This replaces [the special case for a lost control log](gap-with-no-witness.md).

The gap needs a start. The controller now commits, for every stream, a slide that all its partitions have closed on enough disks. It was working that out already, for the floors. A copy that ends before it is found by `LostSlides`, as before.

At first that slide outlived a start of the whole cluster. `RestoreTest` then showed that a stream on copied directories of different ages could never go on, even once its tasks were deleted. Such a start now forgets it, and until the next survey a gap would begin earlier. It keeps one that a removal has waived: the last control node often starts just then, and `LongLagTest` got a gap over all its retained history.

**The same mistake, twice more.**

- The first version ended the gap at the removal. A lost reading may have been sent ahead, as [a restore](../../docs/backup.md#the-gap) allows for. A live gap now reaches `ahead` further.
- With the steps in the other order, the removal sees one node lost and one merely down. It warned of nothing, and that node could then join empty and complete the loss. The reply now names that risk, and the admission of the empty directory gives the gap. Giving it at the removal would have been simpler, but false whenever the node comes back whole.

**Tests.** `LostSecondsTest`. Of its first six cases, three fail without the removal's gap, and four without the committed slide. `RandomRemovalsTest` draws joins and readers, loses two machines, and holds every result without a `gap` against a brute force. `LaggingSurvivorTest` no longer excuses the seconds that were open at the loss.

**Cost.** One number for each stream in the control state. A live stream that loses two of three replicas always gets a gap, from a few seconds before the loss until `ahead` after the removal, even if its third copy was whole.

## What is left

**A table's lost change outlives its gap.** A later window joins to the row as the last copy has it, and has no `gap`. In one history the lost logs moved home 17, in another they added a home that the copy has never heard of, and in a third they held nothing. The survivors have the same bytes in all three. So the only safe label is a gap on every result that looks up a key which has not been written since, or finds none. For most tables that is every result for ever, and the label would then hide the next real gap. A restore has the same limit, and the manual says to send the rows again. That was [mended later](table-in-doubt.md).

Under a manual clock, open seconds get no gap, as after a restore: they wait for their readings to be sent again.
