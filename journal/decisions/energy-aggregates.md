# Energy: aggregates that follow the order of readings

## The problem

A grid operator asks for kWh, and for a meter's last value. With the aggregates that we had, the workarounds gave 0.917 and 500.5 for a true 1 kWh.
A mean weighs readings and not time, and a difference of extremes knows nothing of resets. So we added `INTEGRAL`, `INCREASE`, `ARG_MAX` and `ARG_MIN`.

They break three things that the keyed operators took for granted: that the order of a group's readings does not matter, that nothing before a window
bears on it, and that a group has a row only while it has a reading.

## The state

Only the last option was built. The others' figures are arithmetic, for 400,000 plugs and an hour.

| option | cost | verdict |
| --- | --- | --- |
| Keep each key's readings on the heap | 1.44 billion times and values, or 23 GB unpacked | Too large |
| Keep a partial sum for each key and result | 11 GB at a result a second, though little for `TUMBLE` | Too large for `HOP` |
| Store each reading's predecessor at ingest | Two more columns in every block, worked out as a second closes | The main job would pay, and a filter changes which reading is the predecessor |
| A vertex that turns readings into steps, which are then summed | The stream stored again, three times. A held value must be cut at every window's edge, so a silent key still writes rows. | No |
| Remember, for each key, the last reading to have entered and the last to have expired | 56 bytes a key with the 128-bit sum, for any window | **Chosen** |

Expiry already reads the old block again, in the order in which it entered. So the expiring side can work out each step just as the entering side did, and subtract it.
For `INTEGRAL` the result is F(end) - F(start), where F is all that has held before a time. That is why adjacent windows sum exactly to their union. It is held as a `SUM` with one copy
of a value for each millisecond, so the count of that sum says whether anything holds, and an overflow behaves as it does for `SUM`.

`ARG_MAX` is the entering side alone. `ARG_MIN` needs the reading *after* the last to expire, which neither side has. It is `MIN` with time as the order, so it shares `Extremes`
and its square-root trick. It is that class's worst case, since no candidate ever displaces another.

## Before the window

`KeyedPlan.longestWindowSeconds` includes the interval. Retention, a later task's first result, vertices' starts, a backup's gaps, inherited labels and withheld homes all
take it from there, so none of them changed. Operators that start afresh first pass over the interval's blocks.

I first meant to let those blocks enter and expire like any others. That would read them twice, and feed them to the value index, which tasks share. So only
the accumulators that look back get them. State from before the interval is never cleared, and needs not be: it is too old to count, even once its key's id has passed to another key.

## Meanings that had to be chosen

| question | answer | why |
| --- | --- | --- |
| A key with no reading in the window, whose value still holds | It has a row, with `COUNT(*)` 0 | Otherwise windows would not add up |
| A reading with no predecessor in reach | It rises by 0 | Its value is a meter's lifetime total |
| A null, or a reading that is filtered out | Skipped, so the one before holds on | As in every other aggregate |
| A reading whose x fails | It fails the windows that hold it, and is a null for later ones | Failing those too would need a third pass over the blocks |
| `GROUP BY home` | Refused, with the form to write | Two plugs' readings are not one series |
| Grouping by a table's column as well | Refused | When a tariff changed, the old group's value would hold on beside the new one's, and count twice |

A stream's blocks have each key's readings in order. A derived stream's do not: its sequence is a plain column, and a joined text becomes part of its key, so one plug may be
several keys in one second. There, `Ordering` sorts each slide, and a group keeps its number for as long as its last reading is in reach. That path was not timed.

## Timings

`KeyedBenchmark` on `moving`, with a window of 300 s that slides each second, a row for each plug, and an interval of a minute. Thread CPU, in single runs on one core of a busy machine,
with no vector instructions. "Load" is taking a reading in. "Slide" is that, expiring another, and making the row.

| aggregate | plugs | load, ns | slide, ns | heap, MB | restart, ms |
| --- | --- | --- | --- | --- | --- |
| `SUM`, to compare | 1,000 | 21 | 410 | | 7 |
| `ARG_MAX` | 1,000 | 85 | 479 | | 8 |
| `ARG_MIN` | 1,000 | 86 | 463 | | 14 |
| `INCREASE` | 1,000 | 99 | 414 | | 14 |
| `INTEGRAL` | 1,000 | 68 | 394 | | 6 |
| `SUM` | 66,667 | 5.5 | 168 | 8 | 82 |
| `ARG_MAX` | 66,667 | 18 | 196 | 7 | 83 |
| `ARG_MIN` | 66,667 | 28 | 256 | 53 | 269 |
| `INCREASE` | 66,667 | 11 | 211 | 10 | 187 |
| `INTEGRAL` | 66,667 | 18 | 209 | 11 | 164 |
| `SUM` | 400,000 | 12 | 187 | 57 | 484 |
| `INTEGRAL` | 400,000 | 20 | 209 | 74 | 1,085 |

The first two rows of `SUM` are second runs in one process. The other loads include compiling, which is most of the cost at 1,000 plugs.
The floor is about twice `SUM`'s load, since the time must be decoded as well as the value, and `INTEGRAL` is within a factor of two of it. Four fifths of a slide is the changed row, which any
aggregate pays, and which a quarter-hour pays once in 900 seconds. So I left the loops plain.

The main job gains one test of an empty list for each tile, and another for each changed group that is empty. Its operators (`both`, 66,667 plugs), old and new in turn, took
33.2, 34.7 and 29.3 ns a reading before, and 42.1, 28.5 and 31.2 after, with the same rows. That is within this machine's noise.

## Checks

`reference.Series` works each answer out from a key's whole history. `KeyedOperatorsTest` compares random plans with it through restarts, checkpoints, holes and recycled ids. `EnergyTest` does so on
a simulated cluster, through faults, a split, a restore and a hold, with joins, a shuffle and tasks over tasks. Its interval is longer than retention's spare minute, or it could not notice missing history.
With the interval left out of the history, both of its default seeds fail. Unchanged, 25 seeds of it and 1,000 random plans passed.

Three real nodes took 492,091 readings of 1,500 meters, with resets, sequences and gaps of just the interval. One node was killed, and a task was added late.
All 235,476 rows equalled those of a separate brute force.
