# A replay sorts first

## The problem

`ingest --replay` moved the clock as it read. Exports come newest first, by meter, or as a file for each meter, and everything behind the clock was refused: 3 rows of 4 in a reversed file. One row from a fast clock did the same to a sorted file (10 of 12).
A clock cannot be put back, so each mistake meant deleting the stream. A resumed load called its own saved rows late, since a replay passes `remember` in moments.

## Sorting

Merging sorted files would not mend a file that is ordered by meter, and a reorder buffer has no right size. So every row is read, then sent in order of time: a stable external merge sort, with runs in the column encoding of batches, in one file that is unlinked when opened.
Reading first has a second gain. A broken file, an ambiguous number or a misread date now stops the load before the clock has moved.

10 million rows of 2,000 meters, three local nodes, on a machine with a load average of about 30; wall time, single runs:

| file | before | after |
| --- | --- | --- |
| sorted by time, default heap, twice each in turn | 6.3, 6.4 s | 8.2, 7.7 s |
| sorted by time, `-Xmx128m` | 6.4 s | 10.2 s |
| sorted by meter, `-Xmx128m` | not run: its rows would be late | 19.5 s, on a cold cluster |
| the same with `--refused`, which carries each row's text | | 31.9 s |

A sorted file pays about a quarter more: reading no longer overlaps saving, and rows are copied three times (1.4 of 10 CPU-seconds). A switch to skip the sort would be a second path with its own rules for wrong clocks, and was not built.

## Wrong clocks

Sorting alone would save a row that is two days ahead, and leave the clock there, so that tomorrow's file is late. The old rule, a gap of 7 days, misses that row and refuses monthly readings.
`Timeline` counts rows by the hour and takes the middle half as the data. Beyond it, a gap is followed if it is at most twice the largest inside. Up to a week, it is also followed if it is no longer than the data before it,
or if some file starts or ends past it: a sorted file has its newest row at one end, and a wrong clock's row lies anywhere.

The two ends are not alike. Rows past the end can be loaded afterwards with `--max-gap-days`, and rows before the start never can. So the start moves only for a gap of over a year.
Judging gaps by the whole span of the data was considered and dropped: a year's file would follow one row that is 200 days ahead.

The first version let any gap in the middle half set the scale. If over a quarter of the rows came from an unset clock, the gap from 1970 became usual. Gaps over two years no longer count.
It also looked for misread times only among numbers over ten million, and let through a spreadsheet's day numbers, such as 46095.4. Running variants of a sample file showed those being read as seconds.

## Resuming

| option | |
| --- | --- |
| Call every row behind the clock "already saved" | False for any other file. |
| Have the stream remember longer | It would have to keep every reading. |
| A checkpoint for the whole load, by the digest of its files | Lost as soon as the file grows, or one row is corrected. |
| **Keep each batch's verdicts, by the digest of the batch** | Batches are cut by their content alone, so a repeat or a longer export finds the same ones. |

The log is filed by cluster and stream id, so a new stream of the same name starts clean. Verdicts are logged before the clock moves, so a batch is always known either to the log or to the stream.
A load of 10 million rows, killed with SIGKILL, then reported 4,793,216 duplicates and 5,206,784 saved, and the day's count and sum were right. The notes have since become [a digest for each row](resumed-replays.md).

## The last window

Only the server knows the tasks' slides and offsets, so `{"close": T}` works out the clock there. Compiling the manifest in the command would have brought the SQL planner into it.

## Still slow

Each move of the clock is two round trips in turn, about 20 ms on that machine. With the default `ahead` of 10 s, 60 days of quarter-hour readings had not finished in 100 s. With `ahead: 1d` they took 4 s. The command says so early.
