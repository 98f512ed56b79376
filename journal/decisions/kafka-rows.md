# Kafka records by row

The source wrote each result as records of up to 500 kB, all keyed by the task's name. No consumer could look up one home, share the topic
out by key, or compact it. The aim: a compacted topic equals the newest result, whenever the worker dies.

## Which columns are the key?

A result line does not say. `removed` holds keys, `rows` holds columns, and a query need not select its key at all.

| option | why not |
| --- | --- |
| A setting that names them | A wrong order gives tombstones that match no row, and nothing notices. |
| Match the key's names to the columns' | `SUM(load) AS home, home AS id` is legal. |
| Put it in every line | It changes every subscriber's bytes, for a constant. |
| **Ask `GET /v1/tasks/NAME`**, which traces the plan's projections | Chosen. A task that does not select its key is refused, by name. |

## What does the topic hold after a restart?

A withheld row must get no tombstone. But if it is gone by the next complete result, no line names it again. So the connector must remember
withheld keys, and across restarts. The old offset, the next `window_end`, was not enough even without those: the first line of a subscription has every row, and names none that went.

| option | why not |
| --- | --- |
| Keep the withheld keys in the offset | A fifth of 60,000 homes is 12,000 keys, in every offset. |
| Read the topic back | It needs a consumer with its own address and credentials, and breaks under any transform or converter. |
| Resume one result early | It finds a removal across the restart, but not a key that was withheld earlier. |
| **Resume at the last complete result, and write nothing up to the offset** | Chosen. Results are never revised, so that rebuilds the same memory. The offset gains one number. |

Its price: a restart amid a hold that has outlasted `retain` cannot know the topic, and fails and says so. [The offset now has keys](../bugs/rows-keys-in-offsets.md) for that case.

Without transactions, every record but a result's last has the offset from before that result. One hole was left: with no offset stored yet, a restart would
begin at a newer "newest" result, and never remove the first run's rows. So such a worker must be given `surety.from`.

## A task with no changes

Connect stores an offset only with a record. An alert that is quiet for an hour would fall out of `retain`, and fail at the next restart. A marker record for each result would be
a false row to a JDBC sink or a KTable, and a second topic needs rights and settings. So after 10 quiet seconds the connector repeats something true: a row that it holds, or a tombstone for a key that it does not.

## Cost

Turning one line of four columns into records, on two cores of a busy machine; the median of 300 results, or 30 for the last row.

| rows | changed | by row | bytes | in parts, with `changes` | bytes |
| --- | --- | --- | --- | --- | --- |
| 100 | 10 | 0.2 ms | 1.9 kB | 0.07 ms | 0.3 kB |
| 60,000 | 600 | 0.8 ms (worst 42) | 117 kB | 0.2 ms | 10 kB |
| 60,000 | 60,000 | 110 ms (worst 172) | 11.9 MB | 17 ms | 1.1 MB |

That is under 2 µs a row, or a ninth of a core if every home changes every second, so nothing was tuned. The label and the names make a record eleven times its row; they repeat, so a producer's compression should win most of that back (not measured).

`ByRowTest` restarts the task after every record of a script with removals, withheld rows and a failing query. `KillsIT` compares a real topic with the true last result after ten rounds of killed nodes, workers and brokers.
In one run against real nodes with silent homes, the task was restarted at 43 random records. Its records, compacted, equalled each of 91 complete results, and kept withheld rows through 17 others.
