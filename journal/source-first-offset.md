# The source skipped results before its first record

An independent test of the connectors started a source before its task had a result, and killed the worker while ten were made. The topic got only the tenth.

**Cause.** Connect stores an offset only with a record, so each start took "the newest" anew.

**Fix.** If the task has no result yet, the source gives Connect one record with an offset that means "the first", and aborts its transaction. Connect stores the offsets of aborted records, and no `read_committed` consumer sees them.
A committed marker would have broken consumers that expect results. Always starting at the first would have changed the default, and failed on any task older than `retain`.

**Left.** A worker without transactions needs `surety.from`. So does one that dies in the moment before this first commit. An uncommitted reader may see one record with no value.

**Test.** `SourceTaskTest.aStartBeforeTheFirstResultIsStoredThoughNoRecordIsCommitted`.
