# A local day that was joined to its median got a home's id for it

A tester `LEFT JOIN`ed a local day's readings to that day's `MEDIAN` or `COUNT(DISTINCT)`, and got another column's values, labelled `exact`.

**Cause.** A day is folded into quarter-hours unless it reads a global. The test for that looked only at the guard, and a `LEFT JOIN` has none. The global was then computed over the stream of parts, with the column numbers of the readings.

**Fix.** A grouping stays unfolded if anything in its scope reads a global. The planner refuses a global of another frame, and `PlanCheck` refuses a finished plan that reads a column or global which is not there with that type. It checks what is read from readings and all of the gather, but not the stages at the partitions. A check of types alone would have missed this bug wherever both columns are `BIGINT`s.

**Cost.** Such a day keeps its readings, as it always did with `JOIN`.

**Tests.** `WrongPlansTest.theyAreRightNow` and `RandomPlansTest`. Stored plans: [wrong plans of 0.4.0](wrong-plans-of-0.4.0.md).
