# Planning queries

## The problem

A query must become three things: global aggregates that value-range counts can answer, work at each partition, and
whatever is left for the reader. The plan lives in the replicated catalog, so it has to be plain data, and a refusal has
to give a position in the text.

## Calcite validates; we bind its syntax tree

The starting design converts to Calcite's relational algebra. I stop at the validated syntax tree, for reasons argued
and not measured: the algebra has no text positions for whole clauses, conversion inserts casts by Calcite's own type
rules (its `AVG` of integers is an integer), and none of its optimiser rules is wanted. Projections, filters and joins
with globals all fold into expressions over one source, so a relation is five fields (`sql.bind.Relation`).

Compiling Voltline's four tasks takes 1,124 ms cold and 22 ms on the 30th run. A running task keeps its stored plan when
its manifest is applied again, so a better planner never turns "the same manifest" into a conflict.

I expected the validator to take all standard SQL. It does not, and tests that I did not write by hand found each gap:

| found by | gap | answer |
| --- | --- | --- |
| random queries | `PERCENTILE_DISC ... WITHIN GROUP ... FILTER` fails inside the validator | respelled as a plain aggregate first |
| random queries | a `USING` column is "ambiguous" in `WHERE` and `HAVING` | `window_end` is qualified first |
| mangled queries | `INTERVAL 'x' SECOND` inside `HOP` passes validation | refused by the binder |
| mangled queries | a text that is only a comment parses as no statements | refused |

DEBS calls its column `value`, a reserved word in standard SQL, so the parser is Calcite's Babel. I also assumed that a
YAML reader takes all JSON. It refuses JSON that is indented with tabs; that stays a documented limit with a clear error.

## Failures are values

`CASE WHEN n > 0 THEN x / n END` must not fail, yet evaluation is a column at a time. So each cell is a value, a null or
a failure, and operators pass failures on as they do nulls; no selection vectors are needed. A stage drops a failed row
and counts it. Its retraction fails in the same way and takes the count back, so a query recovers when the cause leaves
the window, and replicas that started at different slides agree.

## Stages take entering and leaving rows

With retractions, a filter or projection needs no state, which matters at 400,000 plugs. Only one that reads a global or
`window_end` keeps its input, and it goes over it again only when the expression *with those values folded in* changes.

Two things would have made every row change or vanish at the partitions, and are left to the reader: globals that are
merely selected, and the inner join's "the global window is not empty", which is one guard on the whole branch. That guard
is taken from a quantile being null where there is one, so that `fleet_now` stays a query of quantiles only.

`quantile > global` becomes a count against a threshold. For `>=`, other scales and `DOUBLE` bounds, the threshold is
found by bisecting with the real comparison, so it cannot disagree with it by a rounding. A threshold cannot say "even the
lowest long exceeds this" or "this bound overflowed"; where either is possible the planner adds a `CASE` that can, at the
price of a stage that keeps its input. Voltline's queries need none.

Sums of doubles are kept exactly, and across partitions are merged from (value, count) rows. Otherwise an answer would
depend on the order of retractions and on the number of partitions.

## Measured

`RowsBenchmark`: 400,000 plugs, 60,000 homes, 6 partitions on one thread; medians of one run on 3 cores of a machine at
a load average of about 25. It times what follows the window aggregates.

| | partitions | reader's changes | all rows as JSON | bytes published |
| --- | --- | --- | --- | --- |
| `outliers_1h`, first slide | 289 ms | 196 ms | 0.9 ms | 28,804 |
| `outliers_1h`, 60 plugs updated | 0.14 ms | 0.24 ms | 1.7 ms | 196 |
| `plug_medians`, 100,000 updated | 157 ms | 310 ms | 16 ms | 447,497 |
| `typical_plug`, 100,000 updated | 441 ms | 153 ms | 0.003 ms | 164,600 |
| `silent_plugs`, all updated | 419 ms | 0.05 ms | 0.003 ms | 0 |

Rows are objects in hash tables, and a changed row costs 1 to 4 microseconds on each side. That is nothing for Voltline,
and the first thing to fix for queries where most rows change every second. I did not build a columnar version to
compare. A new subscriber's first 60,000 rows cost about 200 ms, so subscribers to one task should share a view.

## Checked

1,600 random queries (80 seeds) over random streams, through the real blocks, counts and keyed operators on 1 to 4
partitions, agree with DuckDB 1.5.6, whole and as changes. The one disagreement on the way: at `PERCENTILE_DISC(0)` with
`DESC`, DuckDB gives the lowest value, where the first in that order is the highest. A hand-worked test covers it.
40,000 mangled queries were each planned or refused, and none crashed.
