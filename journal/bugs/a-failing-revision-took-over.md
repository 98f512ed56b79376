# A revision that failed at every result replaced a working query

A tester's revision divided by zero, and took over because "it can answer in full". `Handovers` took any decided result for proof.

**Fix.** A revision waits while its newest trial result fails, unless the one that serves fails too. `next_revision` shows the cause.

**Left.** Under a manual clock the switch is fixed by the apply, so that a replay repeats, and a slide of a minute or more does not wait for a trial. There a failing revision still takes over: `ReadersTest.norDoesOneThatFailsUnderAManualClock` is expected to fail.

**Test.** `ReadersTest.aRevisionWhoseTrialFailsDoesNotTakeOver`.
