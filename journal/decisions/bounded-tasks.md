# One-off queries are tasks with bounds

## The problem

Nobody could ask "what was the p99 from 14:00 to 15:00?" unless a task had been declared before 14:00. The answer must be a task's answer, label included, and must cost live tasks nothing.

## Options

| option | |
| --- | --- |
| Feed readings to the SQL port's engine | Not built. An hour is 1.44 billion readings, and every aggregate would get a second meaning. |
| A scan at each partition, merged at the caller | Not built. It needs its own quantiles, joins, labels and failover. |
| **A hidden task with a last result** | Kept. The commit that adds it pins the floors, as for any task. A task's `from` is the same thing with no last result. |

What had to be added:

- **Trees and value indexes of its own.** A range owner has one tree for a window, and moves it to whichever slide is asked for. A query would have dragged the live tree an hour back. A task with `from` keeps its own for good: to join the shared one, it might have to load that first, and miss a ceiling just as it goes live.
- **Counts that end.** New counts would otherwise run on from the query's hour to the present. Live tasks never share counts that are in the past.
- **A lease that is not committed.** Renewals would have been a commit every 3 s for each query. A new controller simply gives each query a whole lease.
- **No trace in backups.** A query may end while its feeds are being copied, so the control snapshot is written without it.

Joins and reads of tasks were refused at first. They turned out to need only private steps, which a suffix in their names already gave, and an end for each vertex. The first test of that found a derived stream in the status's decisions: its name did not have the suffix.

Lines differ in `decided_at` from one asking to the next. A made-up time would have made them equal, and false.

## Speed

Three nodes and the sender shared four cores of a busy machine, at 400,000 readings a second on `moving`, with Voltline's tasks running. Each figure is from one run, with the first, cold query left out. **No full hour was timed**, and no quiet machine.

| ns of wall time for each reading | counts kept | `WHERE plug >= 0` | `load + 1` | mean by home |
| --- | --- | --- | --- | --- |
| Every replica does everything, as for a live task (120 million readings) | 2.7 to 3.0 | 142 | 118 | 25 |
| One replica counts, and one owner loads the tree (80 million) | 2.3 to 2.8 | 56 | 42 | 25 |
| The same, again, with a profiler | 2.4 to 3.9 | 89 | 74 | 37 |
| With one value range in place of three | | over 150, cut short | | |

Scaled to an hour, that is about 3.5 s with kept counts, though part of it is a fixed cost, and 60 to 80 s without. The aims were 2 s and 30 s on six cores.

One range was meant to stop the ranges drifting apart, which makes a partition count a block again once it has left the cache. It was slower, on a machine that was also busier. The likely reason is that a ring fetches two slides, merges them, and only then asks again.

Next, by the profile: counting is half of a query's CPU, and 40% of that is the general evaluator. Merging is a quarter, done by all three owners. A ring could fetch ahead. Rows are still made by all three replicas. Backfills rest for 38% of each second, around the close.
