# A tombstone and its rows took effect in the wrong order (B36)

An independent test of the Kafka sink wrote rows with times in whole seconds. A home that was deleted and written again within a second stayed deleted. One that was written and then deleted stayed. Neither had a dead letter.

**It is cured by [ranks](../decisions/ranks.md).** Before that, two fixes were built and taken out. The last form of the first is `TableOrder` and `RunUp` in commit `c0b477bc` (`3642dea6` is the same change). [The second](#a-copy-beside-the-change) is `TableOrder` in `b1413460`.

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

## A copy beside the change

The first fix moved a change, and so took away its identity. This one moves nothing. Every change is sent at its own time, as in 0.3.0, and gets the verdict and the dead letter that it got there. Only then does `TableOrder` look at it. If it is new, and lost by at most 10 s to the change before it, a copy is sent for a millisecond after that one.

That removes the faults above. A resend is a `duplicate`, and a `future` row is never looked at. Nothing is read twice. A task that has forgotten sends no copy, which is what 0.3.0 does.

| question | answer |
| --- | --- |
| Is `saved` the sign of a new change? | That was the first design. But the client's own retries make duplicates: 2% of a first load on busy nodes, in an earlier test. So a duplicate is also new if the task has followed its partition since 10 s before it, and has seen no such change. |
| Copy a row that gets `conflict` across a tombstone? | No. A replay that began at that row would write a dead letter for a row whose copy counts. It keeps its letter, as two rows of one time do by any way in. |
| Copy every row to its record's timestamp? | No. It needs no memory, but doubles all rows, and a producer's resend would undo a tombstone. |
| Keep the memory in the committed offset? | Not built. Its metadata holds 4 kB. |

**What cannot be cured.** Row (2 s, 5), tombstone (2.5 s), row (2 s, 5). In one history the producer sent its first row again, and the key must stay deleted, since "a resend never overwrites a later change". In the other the key got its value back within the second. The records are the same. The sink takes it for a resend.
Likewise a row that is dated 9 s after the tombstone that follows it may be a planned change, or a fast clock. Up to 10 s the sink goes by the partition, and beyond that by the times.

**Still open.** The order is lost across a restart or a move of the partition, a crash between a change and its copy, and more than 100,000 other keys. The first two need the table to decide.

**Cost.** A map of up to 100,000 keys for each task of a table, and one more round trip for a poll with copies; neither measured. A joined row's time can be up to 10 s later than it was written. A real change in the very millisecond of a copy gets `conflict`.

## Why the copy was taken out too

An independent test of that fix wrote a tombstone, a row and a tombstone for each key in one burst, with no fault. 68 of 100 deleted keys were still joined, with no dead letter. Before the fix none was.

Each case begins with a tombstone at 2.500 s and a row at 2 s, so the row is copied to 2.501 s. Then a tombstone follows, which is last both by its time and by its offset.

| the last tombstone | why the key stayed |
| --- | --- |
| At 2.500 s | It is a `duplicate`, and was taken for a resend. This is the case that was found. |
| At 2.501 s, in a later poll | It gets `conflict` with the copy. |
| Either, after a restart | The new task does not know that there is a copy. |

One more rule would mend the first: a change that beats a row also beats its copy. The second needs a refused change to be copied, and its dead letter kept back. No rule in the task mends the third.

We had reasoned that a task which has forgotten does what 0.3.0 does. That was wrong: its earlier copies stay in the table, at times that no producer wrote, and real changes lose to them. The old bug is not worse, since it follows a rule that the manual states. So the sink again sends each change once, at its own time.

**Left to try** is still to let the table decide.

**Tests.** `TombstoneOrderTest.aTombstoneThatIsLastByTimeAndOffsetDeletes` failed in all four cases with the copy. The two seeded tests, `aKeyCanGetItsValueBackWithinTheSecond` and both of `SinkIT.aTombstoneAndItsRowsKeepTheirOrder*` are expected to fail. The seeded tests' table used to answer `saved` to everything, and so asked for two values at one time. It now judges as a table does, demands a dead letter for exactly those, and adds resends. A reviewer called that weaker, so `orGetAnotherValue`, also expected to fail, keeps the old demand.

The seeded tests stop at their expected failure, so their checks of dead letters and resends guarded nothing. `theTableAlwaysHasTheValueWithTheLatestTime` plays the same 2,000 changes to the end, and passes: after each, the table must hold exactly the first change of each time, and only a conflict may be a dead letter.

## Why the offset is not the missing fact

Letting the table decide was worked out on paper, and not built. A newly saved change would withdraw the key's changes that have a lower offset and a later time. Those lie in open seconds, so no result has used them. Their identities would stay in the blocks, so a resend would still be a `duplicate`. That needs no copy, and no memory in the task.

But the offset does not say what the producer meant. Take a tombstone at 2.5 s, and then a row dated 2 s in a record of 2.6 s.

| history | the right table |
| --- | --- |
| The key was written again at 2.6 s, by a producer that cuts times to the second. | It has the row. |
| The row was written at 2.0 s. Its first send was lost, and it was sent again after the deletion. | It has none, since "a resend never overwrites a later change". |

Bytes, timestamps, offsets and verdicts are the same in both. The other direction is no better: a row dated 3 s, and then a tombstone at 2.6 s, is a rounded time or a planned change. Withdrawing a planned change would lose an acknowledged row, and refusing it would refuse a documented use. What is missing is how exact the producer's times are, which only its user can declare.

**Left to try**, as a feature: a table that is declared to go by the order of its partition. A split's child rebuilds its blocks from the table's rows, so it would have to be given the withdrawn ones too.

## Can it at least be loud?

A later reading looked for that alone. None of these was built.

| option | why not |
| --- | --- |
| Refuse the change that would lose to the one before it | The task must remember that one. A replay that begins between the two saves the change that has a dead letter. And a row of history behind a tombstone is valid. |
| Save it, and write a dead letter too | The finder's script would pass, with the table as wrong as before. A letter would no longer mean a refusal, and a delayed resend would get one. A restart between the two is still silent. |
| Fail the task | One planned change or delayed resend would stop the feed. |
| Cut a tombstone's time to the second, so that the row gets `conflict` | It needs no memory. But a row at 2.3 s would then outlast a tombstone at 2.5 s, for producers that follow the manual. |
