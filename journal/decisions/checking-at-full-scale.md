# Checking every answer at full scale

## The problem

A benchmark that does not check its answers measures nothing, and the faults that matter (a slide counted twice, one
home's row left stale) touch a few rows of one result. The main run has 1.44 billion readings in its window, about 4,000
results for each task and 60,000 rows in each. The plain model, which holds readings and sorts them, cannot hold one
such window. Checking while timing would also take cores from the nodes.

## What was chosen

**The trace is a pure function of seed, plug and second, so the check runs afterwards and makes it again.** Only refusals
are recorded, as a bit for each plug in the seconds that had any. Results are recorded as each home's changes, so a
mismatch names its home and slide; a digest of each result would be smaller but could do neither that nor allow for
withheld rows.

- Global medians come from a count for every possible milliwatt, one table for each thread, summed only along the search.
- Rows are worked out plug by plug, once the sequence of medians is known. Loads are reduced to their level among those
  few thousand medians, so a plug's window is a short table of counts and a cursor, at a constant cost for each reading.
  Rows are checked against the median that the result gave, and that median against the truth, which is also the
  specification's meaning of an approximate result.

The runtime and this checker both use the fact that a median is above M when fewer than half of the readings are not.
A shared mistake there would pass, so the checker is tested against the model that sorts, on random fleets with ties,
gaps and thresholds that jump. A sorted window for each plug would share nothing, but at the starting design's 870 ns a
reading it would take 24 CPU-minutes for one run. It was not built.

Measured on 7 cores of a shared 32-core machine, single runs, 400,000 plugs and 4,200 results (1.68 billion readings):

| profile | both global windows | both tasks' rows, all homes | making a reading, one thread |
| --- | --- | --- | --- |
| `moving` | 11.6 s | 6.4 s | 5.4 ns |
| `drift` | 16.1 s | 10.3 s | 12.7 ns |

The other profiles take 10 to 14 ns a reading, and `churn` 22 ns. That is cheap enough to check the fill's results too.

## How much the default trace moves

In the last 300 s of that run, the 1-hour median of `moving` went from 5.525 W to 5.651 W and changed in 126 slides, and
11.5 homes' rows changed a second. Under `drift` it went from 120 W to 232 W, changed in every slide, and 25 rows changed a
second. The starting design saw about 60 plugs change side in a slide, so these traces are lighter on row changes than its.

## Filling the window and going live

Filling takes minutes, while the wall moves on, and a stream cannot go live if its clock is ahead of the wall. Guessing the
fill's length leaves either a gap or a wait. Instead one sender has one rule: send whatever is due by the wall clock. A
trace that starts an hour ago runs flat out, catches up, and is then live. The manual clock follows the due time of the
oldest unanswered batch, and stays a second behind the wall, so nothing on time is late and the switch needs no pause.
