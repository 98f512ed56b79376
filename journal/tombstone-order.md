# A tombstone and its rows took effect in the wrong order (B36)

An independent test of the Kafka sink wrote rows with times in whole seconds. A home that was deleted and written again within a second stayed deleted. One that was written and then deleted stayed. Neither had a dead letter.

**Cause.** A table goes by times. A row has its own, but a tombstone has only Kafka's.

| option | verdict |
| --- | --- |
| Date every row by Kafka | The time column would mean nothing, and history could not be loaded. |
| Refuse a row that its tombstone would undo | Built first. It is loud, but the table is still wrong, and a change log's delete and insert is ordinary. |
| **Date the later change a millisecond after the earlier** | `TableOrder`. Rows among themselves still go by their own times. |

The reach was first the table's `ahead`. But with `ahead: 7d`, a tombstone after tomorrow's tariff would have waited until tomorrow, so it is a minute at most.

The first version forgot at a restart, and a replay could then date a record otherwise. Holding the committed offset back would repeat dead letters, and never finish an idle topic. So `RunUp` reads twice the reach again, and sends none of it. Connect's own `offset()` would commit the earlier position, so it seeks the consumer. Until it is past, the task commits by itself where there is a note that Connect would drop.

An independent test of this fix found four faults in it. A run-up never ended, so the first rows of a topic that was made again were dropped. A resent row was dated after the tombstone, and undid it. A reach of at least 10 s let a `future` row take good changes along, so it now ends at `ahead`; a row just past that still can. And a run-up repeats the letters of records that the converter cannot read, which is not mended.

**Cost.** A row beside a tombstone may be saved with a later time than its own. A table's sink remembers 100,000 keys, and reads up to 100,000 records of each partition again at a rebalance.

**Tests.** `TableOrderTest`, and `SinkIT.aTombstoneAndItsRowsKeepTheirOrderThroughARestart`.
