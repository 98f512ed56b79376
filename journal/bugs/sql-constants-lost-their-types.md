# A rewritten SQL query changed its constants' types

**Found by** an independent test of the SQL port's fixes: `count(*) / 7.` gave 128 for 128.571, if the query also subtracted two times.

**Cause.** A repaired query is spelt again from DuckDB's syntax tree, which prints `7.` as `7`, and `1e9` as a decimal.

**Fix.** Doubles, and decimals with no fraction, get a cast before they are spelt.

**Test.** `RewrittenQueriesTest`.

**Still open from that test.** `GROUP BY date_trunc(...)` fails if only one mention of the column has its table's name, since twins are found by spelling. Some conditions on `lag` or a filtered `max(window_end)` get error 72000 though they reach nothing expired.
