# A failed load of a table undid a later change (B32)

**Found by** an independent test of senders.

**How it showed.** A large load failed, a key was changed, and 35 s later it had its old value.

**Cause.** A large file is dated ahead so that it is not late, and only a load that succeeded waited for that time.

**Fix.** The command waits however it ends, at SIGINT and SIGTERM too, and says why.

**Not chosen.** Dating chunk by chunk: the file would no longer take effect at once. So a change made during the wait, or after a SIGKILL, is still undone.

**Cost.** A failed load ends as late as a sound one.

**Test.** `TableStampTest.aLoadDoesNotEndBeforeItsRowsTakeEffect` covers the wait. The command's use of it was checked only on real processes.
