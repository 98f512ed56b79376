# A task from the first release failed where a step of a sum overflowed

**Found by** a reading of [the first upgrade's notes](stored-plans.md), and then shown with plans that the jars of `7152a46` wrote.

**How it showed.** `AVG(x)` failed with an overflow, although the docs say that it never does. So did a `SUM` whose total fits while one partition's share does not, and `SUM(CAST(x AS DOUBLE))`.

**Cause.** That release planned all three with a plain `SUM` in one column of 64 bits, and a task keeps its plan.

**Wrong guess.** [Earlier](stored-ties.md) I took this to need wider feeds, and so a successor task with a plan of its own. But once a row's column [could hold a failure](failures-that-were-left-out.md),
it could hold the sum that had failed too. The accumulators always had it, in 128 bits.

**Fix.** A `SUM` that does not fit is a failure that carries its exact value (`Failed.sum`), through rows, the rows feed and globals. A further `SUM` or `AVG` adds it in, and a cast or division to `DOUBLE` converts it.
Any other use fails as before. No plan changes. I did not limit this to old plans: that would have taken a flag in three places, only to turn a right answer into an error.

**Still open.** That release also negated each reading for a `DESC` percentile, which overflows on -2^63, and brought both operands of `+` to one scale first. These are inside a measure, so a mend would change
what a reading adds while it is in the window, and what the stored counts mean. They fail aloud. `FirstReleasePlansTest.aDescendingPercentileTakesTheLowestNumber` and `onlyTheSumOfTwoScalesHasToFit` are expected to fail.

**Tests.** `FirstReleasePlansTest.aMeanDoesNotOverflowWithItsSum`, which failed before, and `onlyTheAnswerHasToFit`, with five more plans of that release.

**Cost.** None while no sum overflows.
