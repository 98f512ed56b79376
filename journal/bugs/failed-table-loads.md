# A failed load of a table undid a later change (B32)

**Found by** an independent test of senders.

**How it showed.** A large load failed, a key was changed, and 35 s later it had its old value.

**Cause.** A large file is dated ahead so that it is not late, and only a load that succeeded waited for that time.

**Fix.** The command waits however it ends, at SIGINT and SIGTERM too, and says why.

**Not chosen.** Dating chunk by chunk: the file would no longer take effect at once. So a change made during the wait, or after a SIGKILL, is still undone.

**Cost.** A failed load ends as late as a sound one.

**Test.** `TableStampTest.aLoadDoesNotEndBeforeItsRowsTakeEffect` covers the wait. The command's use of it was checked only on real processes.

## A load that is killed

[Ranks](../decisions/ranks.md) have replaced these notes, and cured what this section says cannot be.

A load now notes its time in the state directory before it sends a row, if that time is still to come. The next load of the table on that machine dates its rows after it. A file whose rows all have times of their own no longer waits at all.

**What cannot be cured.** A row dated 30 s ahead may be a killed load's, which a change made now should replace. Or it may be a planned tariff, which must outlast that change. The table holds the same row in both. So a change from another machine, or with a time of its own, is still undone if it is made before the killed load takes effect.

**Cost.** The next load waits for the killed one's time too.

**Tests.** `TableStampTest.aKilledLoadUndoesNoLaterOne`. `norOneOnAnotherMachine` is marked.
