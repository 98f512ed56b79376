# Repairs that broke queries which 0.3.0 answered

An independent test of the [repairs](sql-against-postgresql.md) found four, before any release had them. `AgreementTest` had missed them, since it drew single calls, and wrote no query with two columns of one name.

**Another table's column.** `round(a.v, 2), round(b.v, 2)` of a BIGINT and a DECIMAL gave 18 for 17.86. A plan has a grouped term once, so a repair also goes to its twins in the text, which were matched with no table names, and in subqueries too.
Now table names must agree where both have one, subqueries are left out, and a call that is in the plan itself goes by its own types. Nothing else dropped table names. The widening of decimals still goes to every `sum` of a query that needs it.

**Exponential chains.** Twelve floats joined with `||` ran 86 s, until the query process halted. Each level wrapped the whole left side in a macro that writes its argument five times. The plan tells the types, so now only a float or an interval is wrapped, in a macro that writes it once.
The search found 17 more functions that repeat an argument, division among them, as in 0.3.0. `Nesting` counts the copies, and past 64 passes the argument through a lambda. Doing so always would hide times from the code that picks what to read.
The first attempt did this only after the repairs, and hung on six levels of `date_bin`, since the query as written is planned first. Comparisons and null tests of rows, and `ANY` of an array, still repeat their parts.

**`66.0%`.** `round` of a whole number became a double, but the `||` around it was judged by the old type. Undoing it would make `round(n) / 2` truncate again. So types are repaired first, and if any was, the query is planned again for the rest.
That also gave a difference of `date_trunc`s of dates its hour across a clock change.

**`date_bin`** took its moment's type. It now takes the type that moment and origin share, and a timestamptz for a date.

**Cost.** One more plan for a query with a repaired type, each time that it is described or run.

**Tests.** New lines of `agreement.sql`, and `NestingTest`, whose 14 terms of 20 levels take 6 s together. Without the fix the first fail, and the second does not finish.

**Still open.** `concat_ws` of a boolean is in `OpenDifferencesTest`. `unnest(generate_series(..))` and `= any(generate_series(..))` worked in 0.3.0, and now fail, as in PostgreSQL.
