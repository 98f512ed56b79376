# Hours merged when the clocks changed (B44)

An independent test of the SQL port read the night of 29 October 2023 in `Europe/Berlin`. `date_trunc('hour', ...)` gave 29 hours for 30, and a difference of times was an hour short.

**Cause.** DuckDB does both on the local calendar. PostgreSQL subtracts instants, and keeps a time's offset when it cuts to less than a day.

**Fix.** `Repairs` finds those calls on `timestamptz` in the plan, and replaces them in the parsed query.
A macro in place of `-` was tried on paper and in DuckDB: its overload for `timestamptz` also takes dates, local times and nulls.

**Test.** `RepairsTest.timeGoesOnEvenlyWhenTheClocksChange`, which failed before.

**A miss.** The first fix passed that test, and the bug's script still merged two hours. Calls are matched by their place in the text, and under `GROUP BY 1` the plan gives the place of the `1`.
Numbers, aliases and empty casts are now followed. `hoursStayApartHoweverTheyAreGroupedBy` covers them.
