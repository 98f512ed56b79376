# A replay put the clock past the wall (B68)

**Found by** an independent test of everyday use.

**How it showed.** History up to ten minutes ago sealed the rest of the day, and one row dated five days ahead moved the clock there. Going live got 409.

**Cause.** The last windows were closed with no look at the wall, and gaps under a week were not compared with it.

**Fix.** The call that closes windows takes a limit, `not_past`. For history that is the wall less the lateness. A gap across the present, after the bulk of the rows, is followed only if it is a usual one.

**Not chosen.** A limit in the server for all callers: a manual clock may rightly run in the future.

**Cost.** The last window has no result until its time comes, and the command says so. The wall is that of the loading machine.

**Test.** `LoadTest.recentHistoryLeavesThePresentOpen`.
