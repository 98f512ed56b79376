# An old disk had refusals counted twice

**Found by** an independent test of backup and restore. [The fix for crash loops](last-counts.md) caused it.

**How it showed.** A node ran once with its clock an hour ahead, and refused 1,000 late readings. After a restart with the right clock, it was started on an old copy of its disk. The record then had 2,000.

**Cause.** The disk lacked the run that the record saw last, so every run with a later start was taken for new, by the node's own clock. A last run whose clock was behind did the same.

**Fix.** Runs are named and ordered by their generations. A node that the controller hears has a higher one than all its admitted runs, whatever its clock or disk. A generation can be raised before the join, so a run keeps the one of its first report.
What an earlier release stored for a run is a time, which is below every generation, so the record's format stays.

Ignoring runs that start in the future would have worked for an hour, and not for a clock that is behind.

**Test.** `RecordTest.anOldDiskAddsNoRefusalsAfterAWrongClock` counted 40 of 30 before, with the clock ahead and behind. The tester's case on real processes now stays at 1,000.

**Cost.** A node's report has one more number. Runs on an old or empty disk that never hear from another node can rank below the recorded one after a wrong clock, and their refusals then go uncounted, as before.
