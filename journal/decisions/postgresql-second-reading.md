# The same queries, put to PostgreSQL

> **Overturned in part.** The port now [runs only what has been compared](sql-only-what-was-compared.md), and [proves a start or asks for one](sql-prove-a-start.md).

[The SQL port](postgresql.md) was tested against itself: each filtered query against one whose filter the planner could not see. A second reader loaded the tests' 900 rows into PostgreSQL 15,
and put 145 hand-written queries to both. These got another answer, with no error:

| query | PostgreSQL | before | now |
| --- | --- | --- | --- |
| a count, where `window_end >= to_timestamp(1800000050 / 60 * 60 + 60)` | 400 | 0 | 400 |
| `sum(1 / home)`, with a home 0 | an error | 90 | an error |
| `sum(home) / count(*)` | 4.5 | 4 | asks for a cast |
| a count, where `load > '2.0505'` | 679 | 678 | asks for a number |
| `extract(second FROM t)`, and `extract(minute FROM t) / 2` | 38.25, 0.5 | 38, 0 | 38.25, 0.5 |
| `percentile_cont(0.5)` of a decimal | 4.5545 | 4.554 | 4.5545 |
| noon in UTC, `AT TIME ZONE 'BST'` | 13:00 | 18:00 | asks for a region |
| `'a_b' LIKE lower('A\_B')` | true | false | true |
| `window_end::date =` a day that is no longer retained, or such a range over a subquery with `lag` | | no rows | an error |

The first was the worst, and was found only because a check for the third did not fire. DuckDB's `integer_division` is an option of its parser, and the function that shows a plan parses with the defaults.
So the slides were picked by one query, and another was run over them. The setting is gone, and `/` is respelled before either sees it.

## What was tried

- **Macros that hide DuckDB's operators** cure division by zero, `LIKE` and `~`, and replaced three patterns that each missed some spellings.
- **Macros overloaded by type** would have divided sums rightly. They failed: a plain integer picks the overload for `HUGEINT`, and an aggregate matches several.
  Nor does the type tell a sum of `integer`, which PostgreSQL divides whole, from one of `bigint`. So the bound plan is searched, and the query is refused with what to write.
- **Working out the range behind a cast** needs a time zone's rules, and a subquery has no value until it runs. So neither is worked out. Such a range counts as starting before every result,
  which is right while nothing has gone, and an error after. The price is that a harmless one needs a plain start beside it, as does the far side of a self-join with a shifted time.

Then 2,093 random queries, with nested filters, joins, limits and window functions, went to both. 2,039 agreed, 54 were refused, and none differed.

A range over a window function, a `LIMIT` or a common table that is used twice never reaches its scan. Such a range is now passed down beside "all rows", so it is checked but narrows nothing.
For common tables it comes from a second plan, in which they are inlined.

## What held

No spelling tried could read a file. On three real nodes, picking by key agreed with reading everything, for texts with commas and quotes, `BIGINT`s past 2^53, keys in another order, and a task with `LIMIT`. A failed slide failed the query.
A task that was added late, with all four energy aggregates over a column that was appended to retained readings, matched a brute force on 1,000 rows.
Webhooks and Kafka's records by row were only read, and nothing was found.
