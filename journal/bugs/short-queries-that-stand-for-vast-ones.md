# A query of a thousand characters ended its node, or blocked the operator's calls

**Found** by a tester of 0.4.0, with a token that may only read. Seven nested `CASE x WHEN` ran a node out of heap. Nineteen `SELECT *` self-joins kept one thread busy for minutes, and that thread also served metrics, applies and tokens.

**Cause.** Sizes were checked on bound expressions, after Calcite had expanded everything. Compiling had no deadline.

**Fix.** Each step that can multiply a query counts as it goes:

| step | what multiplies | where it is counted |
|---|---|---|
| parsing | the operand of a `CASE`, shared by its branches; `CUBE` | `Effort.measure`, before anything else walks the tree |
| validating | stars, the columns of joins, names in `ORDER BY` | `BoundedValidator` |
| binding | a name's definition, at each use and each join | `Effort.spendOn` |

Compiling has two threads of its own, one of them only for the admin's manifests. `CompilerThread` interrupts one after 20 s of CPU time, and lets 64 requests wait. The controller's own replanning has no deadline, since its outcome is committed.

**Tests.** `LargeQueryTest` grows twenty shapes up to the longest text. It found one that the tester had not: a large expression named 3,000 times in `ORDER BY` took 76 s, past my first count, which saw only new terms. `CompilerThreadTest` has the deadline.

**Not done.** The parser and the planner's lowering do not look at the deadline. No shape that was tried keeps either busy for more than a few seconds.
