# A tombstone and its rows took effect in the wrong order (B36)

An independent test of the Kafka sink wrote rows with times in whole seconds. A home that was deleted and written again within a second stayed deleted. One that was written and then deleted stayed. Neither had a dead letter.

**This is open.** The fix below was built, mended once and taken out. Its last form is `TableOrder` and `RunUp` in commit `c0b477bc` (`3642dea6` is the same change).

**Cause.** A table goes by times. A row has its own, but a tombstone has only Kafka's.

| option | verdict |
| --- | --- |
| Date every row by Kafka | The time column would mean nothing, and history could not be loaded. |
| Refuse a row that its tombstone would undo | Built first. It is loud, but the table is still wrong, and a change log's delete and insert is ordinary. |
| Date the later change a millisecond after the earlier | `TableOrder`. Rows among themselves still went by their own times. Taken out. |

The reach was first the table's `ahead`. But with `ahead: 7d`, a tombstone after tomorrow's tariff would have waited until tomorrow, so it is a minute at most.

The first version forgot at a restart, and a replay could then date a record otherwise. Holding the committed offset back would repeat dead letters, and never finish an idle topic. So `RunUp` reads twice the reach again, and sends none of it. Connect's own `offset()` would commit the earlier position, so it seeks the consumer. Until it is past, the task commits by itself where there is a note that Connect would drop.

An independent test of this fix found four faults in it. A run-up never ended, so the first rows of a topic that was made again were dropped. A resent row was dated after the tombstone, and undid it. A reach of at least 10 s let a `future` row take good changes along, so it now ends at `ahead`; a row just past that still can. And a run-up repeats the letters of records that the converter cannot read, which is not mended.

## Why it was taken out

A second reader tried to break the mended fix.

| case | what came |
| --- | --- |
| A tombstone, the key's next row, and that tombstone resent | The resend was dated after the row, and deleted it, with no dead letter. 0.3.0 keeps the row. |
| An operator sets the offset past a row that is dated 40 s ahead | The run-up read the skipped row, and the tombstone behind it took effect 35 s late. |
| A row just past `ahead`, and then a tombstone | The tombstone was dated after the refused row. `TableOrder` had no verdicts, and a run-up cannot learn them. |
| A restart behind an unreadable record | Connect converts whatever the consumer reads, so its letter came again. |
| A log that is cut, or made again, during a run-up | By reading: new records below the old offset were still dropped. Not run. |
| `errors.tolerance=none` | A wrong guess. We expected a run-up to fail for ever on a skipped record, but the sink refuses that setting. |

Each needed another special case, and they have one cause. A time is part of a change's identity, which is what makes a resend harmless. The fix made that time depend on what the task had seen before, and no task can rebuild that from the topic.

`TableOrder` without `RunUp` keeps the first and third faults, and dates a replayed record otherwise than the first time. So both went, and the sink dates changes as 0.3.0 does.

**Left to try.** Let the table decide: a change would carry its partition and offset beside its own time, and the table would store them with the key. That changes the ingest and checkpoint formats.

**Tests.** Expected to fail: `TombstoneOrderTest.theTableAlwaysHasTheTopicsLastValueThoughClocksDiffer` and `SinkIT.aTombstoneAndItsRowsKeepTheirOrderThroughARestart`. A next attempt must also pass the rest of `TombstoneOrderTest`, and `SinkIT.aRestartOfATablesSinkRepeatsNoDeadLetter`.
