# After a restore, a join goes on without its table's lost changes

**Found by** a reading of [the table in doubt](table-in-doubt.md).

**How it shows.** A home moves from `north` to `south` after the backup. Once the restore's gap has passed, the join has it in `north`, `exact` and with no `gap`.

**Cause.** A gap covers the windows that overlap the lost time, but a table's row counts until it is replaced.

**The attempt**, `af395014`, puts each restored live table in doubt until `surety confirm`. It is one line, and the marked test then passes. We ran an independent checker of restores on real nodes, written from 0.3.0's manual. Its table takes no change between the backup and the restore.

| build | outcome |
| --- | --- |
| without the doubt | 2,549 results, all right |
| with it | stops at a needless `gap`, on a true result 13 s after the gap's end |

**Why it lost.** 0.3.0's manual says that `gap` means a window that overlaps the lost time, and its steps for a restore have no `confirm`. A program that follows them, sends its table again and bills only results with no `gap` would never bill again. That would follow every restore with a live table, even one that never changes. The removal of two machines had no such promise.

**Two histories.** The table changes after the backup, or it does not. The backup has the same bytes, and the old cluster is gone. The first needs a lasting `gap`, and 0.3.0 promises the second that it ends. So `gap` cannot serve both. A new field in the label could. It would have to reach CSV, the SQL port, Kafka, webhooks and the dashboard, and was not built. Until then the manual says to send a table's changes again.

**Test.** It stayed marked until [that field was built](../decisions/labelling-doubts.md).

## A doubt can return after `confirm`

This was read, not run. After a removal, `Mending.mend` may find that the last copy lacks earlier seconds too, and it then adds a gap with a new doubt. That is right even just after a `confirm`: the user may have sent only the changes of the first gap. The same loss is not found twice, since `knownClosed` leaves out what has been given up.
