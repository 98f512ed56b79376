# A join went on without its table's lost change, and said nothing

**Found by** a reading of [the fix for lost seconds](gap-from-lost-logs.md), which left a marked test.

**How it showed.** Two machines were lost with a home's move to `south`. Once the lost seconds had left the window, the join had the home in `north`, with no `gap`.

**Cause.** A gap covered the windows that overlap the lost time. That suits readings, but a table's row counts until it is replaced.

**Fix.** A removal's gap in a table is logged with no end, as are its copies in the streams derived from it. `surety confirm` logs the end, at the table's present second. The label still shows the lost time, so it tells which changes to send, it does not change afterwards, and a further loss still widens it.

| option | why not |
| --- | --- |
| End it when every key has been written again | A guess. The lost logs may have added a key that no survivor knows. |
| Label only results that look up an old row, or find none | Exact, but a reading of an unknown home would keep the label for ever, and every joined row would need a flag. |
| End it at the next `surety ingest` of a file | A file of three corrections looks like a whole table. |
| Stop the joins until then | An operator would need to act at once, though the last copy is often whole. |

None of these was built. Only the user knows what the table should hold, so the user declares it. The call takes a ticket, so that a copy which was held up cannot end the doubt from a later loss.

**A restore is left as it was.** The first version gave restores the same doubt. But a restore's gap is promised to reach as far as a lost reading could lie, with the rest of the label about the new cluster's rows, and a checker written for 0.3.0 calls any longer gap needless. A doubt that is open in the backup does stay open. A [second attempt](doubt-after-a-restore.md) ended the same way.

**Tests.** `LaggingSurvivorTest`: the marked test passes, and others follow the gap's end through a reader, a later join, a restore and a salvage. `RandomRemovalsTest` no longer excuses the results between the removal and the tables' rewriting. It and `theClusterServesAgainWithTrueLabels` now confirm their tables, since they demand that the gap ends.

**Cost.** One more step after two lost machines. A live table that lost two of three replicas needs it even if the third was whole.

**What is left.** Under a manual clock, changes in seconds that were still open get no gap, like readings there. The removal's reply names the table.
