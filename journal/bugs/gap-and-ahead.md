# B25: a gap ended before the lost readings did

**Found by** the design review, and an independent test of recovery.

**How it showed.** Under `ahead: 5m`, results counted 4 of 10 acknowledged readings, with no `gap`.

**Cause.** The gap ended at the restore.

**Fix.** It ends `ahead` later. Its end was also the slide through which partitions close at once, so that is now a field of its own, and readings are taken from the restore on. By default 10 s more are labelled.

**Test.** `RestoredGraphTest` and `BackupTest`, which expected the old end.
