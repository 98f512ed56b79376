# Local days and months are built from parts

## The problem

Bills go by local months and tariff hours. A window had one length, and kept its readings for two of them, so a 31-day `TUMBLE` over 400,000 plugs would have held two trillion readings.

## Zones are in the plan

Replicas must write the same bytes, and their JDKs may know different rules. `Zone` stores a zone's past changes and its yearly rules, about 1 kB for Berlin, and rebuilds the JDK's `ZoneRules` from them. A list of changes up to some year was the other option. It is several times as long, and ends. When a country changes its rules, a task keeps the old ones. A revision takes the new ones for `EXTRACT`, but is refused for a window, whose ends would move.

Calcite parses neither `AT TIME ZONE` nor a zone in `TUMBLE`. `TimeZones` puts `||` in the first's place, padded so that errors keep their positions, and turns the second into a kind of interval.

## Two mechanisms

**A calendar is a `Schedule`.** Keyed operators then take any aggregate over a local day, as over any window. Value-range counts and value indexes are shared by length, so a calendar's plan uses neither. Its global aggregates are merged from the partitions' rows.

**`Panes` folds it.** Where every aggregate adds up, a day reads an inner task of quarter-hours, and a month one of days. All zones' days have begun on a quarter-hour since 1980. A mean is an exact sum and a count. So it fails where a quarter-hour's or a month's sum passes 64 bits, which a plain `AVG` would survive.

A month straight from quarter-hours was not built: it would keep 2,976 rows a key for each month, against 96 + 31.

## What assumed even steps

| | now |
| --- | --- |
| `slide_readings` came from counts of the step's length | The partitions count, as for an early answer. So each result is a commit of its own, even in idle years. |
| A flaw reached its slide plus the window's length | With 26 h as the length, a division by zero in a day's last quarter-hour would have failed the next day too. `GlobalWindow.lastHolding` is exact. |
| `History` had a period | It must be exact, not a bound: an operator that claims older blocks than retention keeps never runs. |

## Measured

`examples/bills.yaml` for October 2024 in Berlin, with its day of 25 hours. 60,000 homes of one plug each sent a reading every 15 minutes, 179 million in all, which is as many parts as any rate would make. Three real nodes shared a busy machine, under a manual clock. One run.

| for each node, just before or after the month's end | |
| --- | --- |
| live heap | 119 to 122 MB |
| feeds on disk | 71 MB |
| all of its directory, with Raft's log | 401 to 404 MB |
| from the close to all 60,000 rows at a client | 1.5 s |

Every row matched a closed formula. The loads were constant for each home, which packs better than real ones would. The load took about 8 minutes.

Live, at a real midnight in Los Angeles, a day's 60,000 rows were decided 351 ms after their close. They counted the same 110.2 million readings as a task of minutes did. That stream was 18 minutes old.

## Wrong guesses

- The dry run put that month at 1.7 TB, since it took every stream to have 100,000 readings a second. It now goes by the slide of the rows that a plan reads.
- A changed price first took effect a month late. The revision shared the days' rows, but their labels had expired. A calendar now keeps its parts' results back to its period's start.

## What stands in the way

- **Each level costs a late task one result**, as any reader of a task starts at its second. So a month that is added on a running stream needs the day before it, and one added on a month's last day with no `retain` skips a month.
- **A day's global quantile** merges every distinct value at the control nodes. It was tested only with small fleets.
- Only the outermost window reaches back through retained readings. A `HOP` over a subquery of local days warms up.
