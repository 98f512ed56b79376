# Planning joins, and tasks that read tasks

## The problem

A plan reads one stream, whose columns are longs or text keys and are never null. Joins and chained tasks bring several inputs, nulls, DOUBLEs and text anywhere.

## Options

| option | judgement |
| --- | --- |
| Row operators that pass changes: a join, a window over changes, a regrouping | Work would follow the rows that change, and not all rows. But globals, LIMIT, failures, withholding, splits and subscribers' views would each need a second implementation. Not built. |
| **Lower everything to readings of a derived stream, and run today's plan over it** | Chosen. Three small operators, and every clause of SQL works over their output at once. |

The price is that a task's rows are sent and stored again at every result, changed or not. If that comes to matter, the first option can replace `TaskRows` and `KeyJoin` alone.

## How the binder does it

Each relation has an `Origin`. A join with global aggregates of the same origin folds into one plan, as before, so no stored or new plan of the old forms changes.
Anything else makes a new origin, and aggregated sides become inner tasks.

- **Nulls** are a value and a flag. SQL sees `CASE WHEN flag THEN value END`, and grouping by that groups by both. So no operator learnt about nulls in readings.
- **A task's rows as rows** are a window of one slide, grouped by the row's key, with the SUM of each other column's bits. One reading a group makes that the identity, for a DOUBLE too.
- **An inner task gives only keys and aggregates.** Had it computed the subquery's columns, a division in one that the outer query never uses, or guards by a CASE, would fail the result.
- **A vertex only looks up by key.** There is one match at most, so any further condition can be applied afterwards, and no vertex evaluates an expression that could fail.
- **A table goes to the readings, and rows go to the table.** Readings are too many to shuffle twice. The table is broadcast only if the join is not on their first key.

## Labels

A label is composed at the root, from the headers of the results that were read. Each header lists the flaws that still hold, with the last slide of each.
Without that, a new controller would read a day of an input's headers before it could decide one result of a day's window.

Withholding is by partition where the first key column is kept from input to output, and total otherwise. Tracing single rows would withhold less, but a withheld
partition's keys are not known, so nothing says which feeder they might have been on.

No rank bound is passed on, even through a plain projection. Null is always true, and a bound that survives only some queries would need a proof for each.

## The grid example at full load

Voltline's tasks and the grid's, at 400,000 readings a second, on five nodes pinned to two cores each (AMD EPYC, 4 GB heaps, no AOT cache), at `d9dd3cd3`.
Three runs of 135 s with new seeds; one node was killed at 95 s and restarted at 100 s. The script is in `b31dad85`. Delays are in ms from the close to `decided_at`.

| task | allowed | median, warm | worst, warm | worst through the kill | worst in the first minute |
| --- | --- | --- | --- | --- | --- |
| `outliers_1h` | 1,000 | 190-196 | 280-486 | 302-451 | 2,507-3,230 |
| `feeder_load` | 1,000 | 273-292 | 392-602 | 565-661 | 2,887-4,397 |
| `lasting_outliers` | 2,000 | 375-420 | 486-680 | 624-783 | 3,349-4,858 |
| `feeder_losses` | 2,000 | 470-497 | 571-790 | 671-822 | 3,964-5,801 |
| `heavy_homes` | 3,000 | 571-596 | 723-841 | 812-1,282 | 4,838-8,359 |

Nothing was refused, and the nodes took 6.3 to 6.5 cores. **Cold nodes miss every ceiling at first.** The hour and the five minutes were not full, so `lasting_outliers` had no rows yet.
Every row of `feeder_losses` was checked against the share that the generator's meter adds, which also checks `feeder_load`'s sums. The others were only seen to be labelled exact.

In one profile, cutting a vertex's output for its readers took 16% of the samples, since each reader hashes every row again. Importing and sealing the derived blocks took 18%, and the join's own lookups 3%.
Hashing a run of equal texts once had been added by then, and its gain was not measured apart. Next: split a slide once for all readers.

## Wrong guesses

- A vertex first ran no further than its partition had closed. A reader of a task that withheld a held partition would then have waited for that very hold. `DuePartition` goes by the clock.
- Floors first followed only the vertices that had started. A table's history, loaded before the readings' clock started, would have been merged away.
- The first real load of a file with no times crashed, in a path that no test had yet run. Of two dozen queries written as a user would, six were refused that should not be, all by the binder.
