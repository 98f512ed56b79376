# The source skipped results before its first record

An independent test of the connectors started a source before its task had a result, and killed the worker while ten were made. The topic got only the tenth.

**Cause.** Connect stores an offset only with a record, so each start took "the newest" anew.

**Fix.** If the task has no result yet, the source gives Connect one record with an offset that means "the first", and aborts its transaction. Connect stores the offsets of aborted records, and no `read_committed` consumer sees them.
A committed marker would have broken consumers that expect results. Always starting at the first would have changed the default, and failed on any task older than `retain`.

That record first had no value. A second independent test showed that Connect's usual filter of tombstones dropped it, with its offset.

**Without transactions** the hole was a minute wide, since such a worker stores offsets only so often. Within the API, a restart with no offset cannot be told from a first start. Demanding `surety.from` would have refused a documented set-up. So `OffsetStore` writes the start into the worker's store by reflection, and waits for that before the first record.
The second test found the hole also under `transaction.boundary=poll`, where a task can abort nothing. There the write gets a transaction of its own.

**Left.** A source that dies before it has stored its start has written nothing, and starts anew.

**Transforms that drop it.** Connect stores no offset for a dropped record, so any filter brought the hole back. `OffsetStore` now stores the start on every kind of worker. The aborted record is left only for a version of Connect that lacks those parts. `SourceIT.soIsOneWhoseTransformsDropRecords` shows it.

**Tests.** `SourceIT`, on real workers, and `SourceTaskTest.aStartBeforeTheFirstResultIsStoredThoughNoRecordIsCommitted`.
