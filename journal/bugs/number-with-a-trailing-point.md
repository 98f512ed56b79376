# `COUNT(*) / 60.` was truncated

**Found by** an independent test of the clients. The task gave a whole number, labelled exact. The SQL port and PostgreSQL give the fraction, and people write the point to ask for it.

**Cause.** Calcite's parser makes the same node of `60.` as of `60`, so the division was of two `BIGINT`s.

**Fix.** Calcite's own lexer lists the numbers that end in a point, and those become a `DECIMAL` with no places. Looking at the last character of the node's text was the first idea. It fails for `(60.)`, whose node includes the parentheses. Wrapping the number in a `CAST` would refuse `PERCENTILE_DISC(1.)`.

**Elsewhere.** `.5` and `6e1` already had their types. A stored task keeps its plan, and so its truncation, until it is added again.

**Test.** Four cases of `QueryResultsTest.computesAsSqlDoes` failed without the fix.
