# A held median was put down to a slow commit

**Found by** the audit's `overload` script, on a machine that was short of cores. It failed `only_a_declared_overload_degrades` in that run alone.

**How it showed.** Two results of a task on its fallback were `degraded`, and their whole cause was "the control group was slow to commit".

**Cause.** [An interruption](misleading-causes.md) that covers half of a result's delay replaced every later cause. That is right for the delay. But a commit's speed never makes a task hold its median, so the label did not say why the result was degraded.

**Fix.** `Causes` remembers up to which slide the task was on its fallback. Those results name the overload first, and the interruption after a semicolon, where the record lets one incident's causes differ.
A task that is not on its fallback still names the interruption alone, or a pause would make the highest priority seem to have given way.

**The same mistake elsewhere.** The other causes that come before the overload are an outage, which the spec puts first, and a window from before the stream went live, which has no fallback.

**Wrong guess.** Stalls of 1 to 3.5 s did not show it in the simulation, where a task on its fallback is late by more than twice that. A commit of 15 s did.

**Test.** `OverloadTest.aHeldMedianIsPutDownToTheOverloadThoughCommitsWereSlowToo` failed without the fix. It costs nothing.
