# A table under a manual clock lost a change, and was never in doubt

**Found by** a tester. One node of three is stopped, a table's change is saved, and the other two are lost. The manual's steps for two lost machines follow.

**How it showed.** `in_doubt` was false, and later joins gave the old row as `exact`.

**Cause.** A table's lasting doubt rode on its gap. Under a manual clock a gap covers only closed seconds, and a change that is dated by the clock is in an open one.

**Fix.** A table that has lost a majority and gets no gap has the doubt `restored_table`, which 0.4.0 knows too. It costs a `confirm`.

**Test.** `LostStateTest.aTableIsInDoubtThoughOnlyOpenSecondsOfItsManualClockWereLost`, which failed before. The tester's script was not run again.
