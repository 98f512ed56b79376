# PostgreSQL's protocol: whose engine, and in which process

Analysts have psql, notebooks and Grafana, and none of those reads a stream of JSON lines. So each task had to become a table. That means running a stranger's SQL
on a node whose results have a ceiling, and whose JVM exits when its heap is full.

## The engine

Only the last was built. The others were ruled out on paper, so they have no timings.

| option | for | against |
| --- | --- | --- |
| Calcite's executor | Its parser is here already, and it hands filters to a table. | It compiles Java for each query, and needs the libraries that we exclude. No sort or aggregate counts its memory. psql's catalog queries would need a dialect of our own. |
| H2 or SQLite | Small, and their tables are told of ranges. | A row at a time, where five minutes of Voltline are 18 million rows. SQLite has no times or decimals. |
| our own operators | No new code to trust. | They run continuous plans only. |
| **DuckDB** | PostgreSQL's own grammar, a memory limit, interruption, and a switch for all outside access. Our tests already use it as an oracle. | 85 MB on a release of 55 MB. Native code. A table written in Java is told of columns, but not of filters. |

psql's `\dt`, `\d`, `\l` and `\dn` worked at the first try, on a hundred lines of views. No client's query is answered from a list.

## The process

In the node, a crash in native code would be a node's loss, and DuckDB's limit does not count everything: not a function's result, nor the answer.
So queries run in a child, which the kernel holds to nice 19 and 2 GiB, and kills first. The node keeps TLS and the token, and only then relays bytes to a socket in a private directory.
The child sees no secret, and ends when its standard input closes. The price is about a second at the first login. After the runs below it was 600 MB resident.
A process for each session, as PostgreSQL has, would pay that second at every login. A DuckDB for each session opens in 13 ms.

The child reads as a subscriber, so it gets the same rows, labels and failures. A plain subscriber at the newest result would share the live view, and hold up its readers while 60,000 rows are written.
So these subscriptions are marked `background`: they have their own views, on the loop's queue for history, and are the first to lose their heap.

## Reading only what is asked for

Finding the filters in the SQL's text would have meant a second binder. Instead DuckDB shows its optimized plan as JSON, where constants are folded and filters lie over their scans.
Those become boxes of slides and keys. The filters still run, so one that is not understood only costs time. Parameters are put in as constants first, and the plan and the run share a transaction, and so one `now()`.

`window_end = (SELECT max(window_end) FROM t)` is how everyone asks for the newest, and no planner can fold it. It is replaced by the newest result's time, if that result has rows.

## Timings

Three nodes and the client on three cores of a busy machine, so these are hints. Each query ran three times through psycopg, over 300 results. `outliers_1h` has 60,000 homes.

| query | rows read | seconds |
| --- | --- | --- |
| `SELECT 1` | 0 | 0.02 to 0.04 |
| an average of `fleet_24h` | 300 | 0.11 to 0.15 |
| the newest result's top ten | 60,000, twice | 0.35 to 0.53 |
| all of the newest result, into Python | 60,000, twice | 0.70 to 1.13 |
| one home's average | 300 | 0.33 to 0.37 |
| the same, with the key hidden in `abs()` | 18 million | 3.6 to 4.4 |
| an average of everything | 18 million | 3.3 to 3.6 |
| the same by `window_end`, with the label | 18 million | 6.1 to 6.9 |

So picking the key gains 11 times by itself, and picking the newest slide about 9 times here, and more with a longer history.
A scan is 200 ns a row, where summing a column in memory is about 1 ns. The rows are written as JSON and parsed again. Handing over only changes, in columns, would close most of that,
at the price of a second copy of the view. This is not the critical path, so an hour of all homes (216 million rows) just exceeds the time limit.

With 100,000 plugs reporting live on the same cores, four clients queried one node flat out, in alternate spells of 14 s. A subscriber at that node got its results this long after the close:

| | median, ms | worst, ms |
| --- | --- | --- |
| no queries | 38, 28, 28 | 73, 41, 45 |
| queries | 40, 32, 32 | 68, 49, 71 |

`retain` was 15 s there, so results were being dropped throughout. None of 183 queries with no start failed for that, and all 104 that asked for an hour were refused.

## What was guessed wrong

- **That a filter always sits on its scan.** `extract(epoch FROM window_end) >= n` stays above the view's projection. Columns are now traced through projections.
- **That two optimizer passes for windows, or the one for common subplans, broke the JDBC driver's `getColumns`.** Turning passes off one at a time showed that the query runs, and that only showing its plan fails, after `column_lifetime`.
- **That the same grammar means the same answers.** In DuckDB `7 / 2` is 3.5, `~` must match the whole text, `float` is single precision, `numeric` has three decimals, and nulls sort last either way. Each is now set or respelled.

pandas reads through SQLAlchemy, which lists tables but cannot reflect their columns. Grafana itself was not run. The tests send the SQL of its macros, and of its lists of tables.
