# The port's repairs broke series, decays and groups of newest rows

**Found by** an independent test of [those repairs](sql-values-as-text.md), before any release had them.

**A series began at midnight.** `generate_series` over columns or aggregates gave 1,336 rows for 3, with no error. Its start went through a macro with an overload for dates, which DuckDB takes whenever it does not know a type yet.
The type is now chosen by `typeof`, which is bound with the column. No other macro has typed overloads. The term cannot be a macro itself: DuckDB refuses to create it, as the index is not yet a constant.

**`exp(-total * 100)` failed with "underflow".** The check of floats took in numerics that only DuckDB makes doubles. So `1 / (1 + exp(x))` failed too, with an overflow. Now an operand must be known to be a float.
That undoes part of the earlier fix: `exp(1000)` is again `Infinity`, and a negative numeric's root `NaN`. The same mistake gave the text of an epoch in microseconds an exponent. The message held the Java stack, which the driver adds and `Sandbox` now cuts.

**`round(x, 1)::float8 || ' W'` gave `9.0 W` for `9 W`.** A cast of a double to a double leaves nothing in a plan. While the repairs are chosen, a call now marks each such cast, at the cost of one more planning.
Going by the cast's place was the first idea, but a plan's columns have none.

**Grouping each key's newest row into "live" and "stale" got `72000`.** A `CASE` in a group [was taken to ask for its range](sql-ranked-rows.md). Newest rows can be had by a rank, `DISTINCT ON`, `max` or a self-join, and a plan does not tell the last from any other join of results.
So that rule is undone above all of them, and a join of results that is grouped so can be short again.

**Older short answers, now refused.** A moving sum under `ORDER BY window_end DESC LIMIT 1`, a descending frame, and `GROUP BY window_end > t`. The first attempt at the last looked for a boolean's type, which a plan's comparisons lack.

**What checking floats costs.** The tester's sum of four operations over a cross join took 3.1, 3.7 and 3.6 s, against 0.5, 0.4 and 0.3 s in 0.3.0, alternately on busy cores. PostgreSQL took 1.9 s.
Each operation on a float calls Java. Those on numerics no longer do. That was not timed again.

**Tests.** The last two parts of `agreement.sql`, `RepairsTest.aFloatsErrorShowsNothingOfJava`, and `ExpiredResultsTest`, above all `theNewestRowsCanBeGroupedByAnyTime`.

**Still open.** `ExpiredResultsTest` marks a condition cast to a number, a frame over epoch seconds, and the grouped join. `OpenDifferencesTest` marks the unchecked numbers, the exponent of a numeric in an array's text, and `sign` of a quotient, which counts as a float.
