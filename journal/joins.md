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
