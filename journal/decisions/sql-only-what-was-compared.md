# The SQL port runs only what has been compared

**The problem.** DuckDB shares PostgreSQL's names and not always its meanings. Each round of testing found silent differences, and the repairs bred more: the padding of `char(n)` was wrong across a join, and sorting a pattern's alternatives worked only for plain words. [The comparison](../bugs/sql-against-postgresql.md) existed, but whatever it had not tried still ran.

**Options.**

| option | outcome |
| --- | --- |
| A real PostgreSQL in front | `postgres_fdw` keeps `now()` bounds from its source, and hands it arbitrary functions. That leaves a native extension for each platform. |
| More repairs | Each needs to follow a type through joins and unions, which is how the padding failed. |
| A list of what agrees, and an error for the rest | Chosen. |

**The rule.** `agreed.txt` lists calls, operators and casts with their types. `Signatures` walks the unoptimized plan, and takes each argument's type from before DuckDB's own casts. `AgreementTest` draws from the same file, so an entry cannot be added without being compared. It also fails if both systems have a name that the file lacks.

Types were not enough. Three other things decide an answer, and each got one rule.

- **Text with a meaning.** `'04:00:00 PM'::time` lost its `PM`. `Texts` has the spellings that are accepted for times, intervals, zones and patterns. Constants are checked before the query runs, and other text as it is computed.
- **Names.** `home::int` had no name, so `IN (SELECT home ...)` found the outer column. `Names` gives every selected term PostgreSQL's name. `Cases` renames quoted names that differ only in case. Refusing those would have refused `load AS "Load"`.
- **Constant arguments of a table function.** They are in no plan, so no repair had ever reached them. They are planned as a query of their own.

**What the first runs found**, beyond the known differences:

| query | DuckDB | now |
| --- | --- | --- |
| `greatest(interval '25 hours', interval '1 day')` | 1 day | right, for two arguments |
| `lag(home, 1, 0.5)` | rounds the default | an error |
| `9 UNION SELECT '10'` | sorts as text | an error |
| `load - '0.01'` | computes in floats | right |
| `round(2147483647, -1)` | wraps | right |
| `concat` of arrays, `round` of a `real`, `>>` of a `smallint` | other answers | not listed |
| a split at an empty match, `\1` with no group | other answers | an error |
| `extract` or `age` of an infinite time | null | an error |

**Days and the repeated hour.** DuckDB's sum of a time and days stays in the first of two equal hours, but its cast takes the second, as PostgreSQL does. So days are added to the local time. A series and a window's frame add days themselves, and fail where that would differ.

**The sign of zero.** Leaving out a float's `ceil` would not do, since `round`, `*` and `-` give `-0` too. It is now printed. That was [taken back once](../bugs/sql-against-postgresql.md), because a numeric quotient printed it as well. Such a double now gets `+ 0` where it is made. Grafana's `floor(x / 60) * 60` needs none, so its range is still read from the plan.

**Wrong guesses.**
- Refusing every cast to text that DuckDB adds also refused `x::text COLLATE "C"`, whose cast loses its place. Only unions and `VALUES` are checked.
- Checking the calls inside macros refused `date_bin`. A macro is compared as a whole.
- Naming every column makes every query pass through DuckDB's printer. That hid the subquery of `ANY(NULL)` from its repair, which now runs first.
- `date(x)` is parsed as a cast, and so got the name `x`. Then `ORDER BY x` sorted by the day.

**Costs.** `1e9` is a decimal, so a product past 38 digits is an error where it was a float. `1 / (1 + exp(x))` fails once `exp` passes 1e308, and so does a weight of decay below 1e-308, which was 0. Refusing every power of a numeric would refuse most statistics, so only `=` on one is refused.

**Still different.** These follow from doubles, and the manual names them. Sorting or grouping drops the sign of a float's `-0`. A numeric's power or root has a double's 16 digits. A column that is only a typed parameter has another name. A comparison is only a sample, so a new find should remove an entry.
