# Reals, sums and constants differed from PostgreSQL's

**Found by** [comparisons with PostgreSQL](sql-values-as-text.md), and by an independent test of [their repairs](sql-repairs-that-broke-queries.md). The first two rows were worse than in 0.3.0.

| how it showed | cause | fix |
| --- | --- | --- |
| A numeric in an array's text had an exponent. | `Doubles` did not look into arrays. | It does, and a numeric's text never has one. |
| A product with the `sign` of a quotient underflowed. | A repair's cast was taken for the client's. | Only a float's sign is cast so. |
| `exp(home * 1000)` was infinite, and a negative numeric's root NaN. | Only known floats were checked. | Whole numbers count as floats there, and any root is checked. |
| A `sum` of floats was infinite, and one of reals a double. | Aggregates were not repaired. | `Sums`. |
| `0.1::real = 0.1` held, and a `USING` column over two types divided as a whole number. | DuckDB takes the narrower type. | `CommonTypes`. |
| `substring(x from '2')` took a position. Text in a compared row or a series, and a zone with no seconds, were refused. | DuckDB types quoted text otherwise. | `Constants`. |
| `interval / 2` and `window_end::time` were refused. | DuckDB has no whole division of intervals, and no such cast. | `Repairs`. |

Also mended: a constant null array that is joined to another, `char(n)` in `concat`, `round` grouped by its number after a `*`, the flag `n` of `regexp_replace`, and the names of calls in a row's JSON. Too few subscripts of a nested array are refused, and so is its `unnest`.

**What failed.**
- Reading `1e-9` as a decimal made `1e-1 + 2e-1 = 3e-1` hold. But a product of three sums, each plus `1e-9`, then overflowed 38 digits, where 0.3.0 answered. It was undone.
- An independent test found that a real's comparison in both `SELECT` and `GROUP BY` failed, as only one was repaired. Twins now are too.
- A Java function cannot take an interval, so `//` got no overload. A query that fails on it is planned with `/`, to find the divisions of intervals.
- The check of `sum(x ORDER BY y)` first kept that order. DuckDB cannot show a plan in which it drops an order and then merges two aggregates.

**Cost.** A query with a division is planned once more each time that it is checked. A sum or mean of floats has a second aggregate. Neither was timed.

**Tests.** The last part of `agreement.sql`, and `RepairsTest`. The marked cases of `OpenDifferencesTest` moved there.

**Still open.** `OpenDifferencesTest`: `-0`, `1e-1`, numbers read from JSON, the longest of a pattern's alternatives, the padding of `char(n)` elsewhere, and numerics past a float's range.
A `USING` column is mended only in a query's last join, of two named tables, with no `*`. A sum is not checked if another of the query's has an operand of the same name that is no float.
