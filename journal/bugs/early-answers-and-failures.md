# An early answer said "exact" where the query fails

**Found by** an independent test of contracts, with two tasks of `MEDIAN(1000 / load)` and one reading of 0.

**How it showed.** The task that waits for the close gave `query_failed`. The one that answers early gave 100, labelled exact, for as long as the reading was in the window.

**Cause.** An owner refused to estimate a window with failures, and the root took that for silence and carried over the last known rank. Summaries with failures
served as evidence too. And a tie was taken to prove exactness, although a missing reading that cannot move a median can still make it fail.

**Fix.** Owners report their failures, and an estimate that has one fails its slide at once: readings never leave a slide, so that is certain. Waiting for the close would
also be right, but would make the good slides after it late. No rank is carried over from a window with failures unless the owners have answered. Where the measure can fail and
readings may be missing, the bound is at least 1e-9, so the label is `approximate`. I thought of 1/n, but that would hold up small windows for no gain.

**Cost.** Any arithmetic counts as able to fail, even `load * 2` and the mirror of a descending percentile. Such tasks no longer get `exact` from a tie. An owner's answer has one more field.

**Tests.** `TrueLabelsTest.anEarlyAnswerFailsWhereItsWindowHoldsAReadingThatFails` and `aTieMakesNoEarlyAnswerExactIfAMissingReadingCouldFailIt`. Both failed before.

**Commit.** `9d43271`.
