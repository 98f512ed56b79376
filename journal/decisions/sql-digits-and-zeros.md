# The SQL port's last three differences

A query must get PostgreSQL's answer, an error, or a difference that the manual of 0.3.1 lists. Three were none of those. That manual says that `avg` and decimal division give doubles, and is silent on roots, on `-0` and on names.

| difference | now |
| --- | --- |
| The names of a bare parameter, and of a cast to `varchar` | PostgreSQL's. Each gets a mark that lasts until the columns are named. |
| A sum of only `-0`s | PostgreSQL's `-0`, by a second aggregate of the signs |
| A float's `-0` that is sorted by and also selected | An error as it is computed, which says to add 0 |
| A numeric's root, power, logarithm, variance or deviation that is shown unrounded | An error, which says to `round` it or to use `float8` |

**Where the sign is lost.** Of 30 forms tried in DuckDB 1.5.6, only sort keys, sums, and aggregates of arrays lose it. Grouping, `DISTINCT`, joins and top-N keep it. A selected column that is also the key is decoded from the key. Sorting by `x + 0` gives the right answer, but a plan does not say which `ORDER BY` of the text it came from, and `DISTINCT` and `UNION` forbid such a key. So `Shown` follows each selected double back, and guards only what can make a `-0` on the way to such a key. `ORDER BY -x` and `sum(-x)` are not guarded. A task's own `-0` is read as 0.

**The digits.** PostgreSQL's answer needs a scale for each row, which DuckDB's decimals lack. It would have had to travel as text, and could then not be sorted or added. Rounding to 15 digits is another wrong answer. So the query is refused, but only if those digits would be shown: comparisons, `round`, casts, means and quotients all pass.

**The cost is real.** `SELECT stddev(load)` and `SELECT sqrt(load)` ran in 0.3.1, and were right to 15 digits. They now need `round(...)` or `load::float8`. Two of the ordinary queries in `agreement.sql` had to be rewritten. If the manual may list this difference, delete the one `throw` in `Shown.follow`.

`AgreementTest` used to ignore the sign of a sorted zero. Without that, it found two more cases: arrays that are cast from text, and `min` and `max` of arrays.
