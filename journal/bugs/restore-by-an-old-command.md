# The command line of 0.3.0 restored a newer backup wrongly

**Found by** an independent test of the operator's tools.

**How it showed.** The restore succeeded. A task that the upgrade had [failed for its plan](wrong-plans-of-0.3.0.md) gave wrong rows again, and the gap ended too early.

**Cause.** The command rewrites the control state, and the old one dropped the fields that it did not know. Its messages carry a version for just this case, which nobody raised when that format changed.

**Fix.** The version is 2, and so is that of a backup's index, so that old nodes are not given a new backup either.

**Test.** `BackupTest.theCommandOfTheLastReleaseIsRefused` and `norDoesItReadANewBackup`.

**Cost.** A backup before the upgrade needs the old command line, and one after it the new.
