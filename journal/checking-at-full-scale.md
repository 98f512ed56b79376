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

## The scenarios, their figures and the check

This left the manual when that was shortened, and describes the build at `2007bac9`.

| scenario | what is timed |
| --- | --- |
| `steady` | 300 s live, with the hour's window full and expiring. |
| `faults` | The same, through 24 faults. Each node in turn is paused for 2 s, then each is killed and restarted 3 s later, and so on. A fault strikes 2 to 3 s after every node serves again. Every other one is aimed at a close, from 40 ms before it to 30 ms after, where it costs most. |
| `peak` | `faults` on new clusters, doubling `--plugs` and then closing in to within a tenth. It prints `peak_plugs`, the most with nothing refused, late or inexact, and no delay over `--limit-ms` (1,000). |
| `burst` | 240 s live, with a lateness of 60 s and ceilings of 61 s. Twice, the fleet is silent for 48 s and then drains at five times its rate. `--faults 24` adds faults. |
| `flat-out` | 1,800 s of readings under a manual clock, from a full window until the last result is delivered. |
| `replay` | 25 hours of readings under a manual clock, from an empty stream. |
| `reconnect` | 60 s live over MQTT, with a connection for each home. As timing starts, all reconnect at once. |
| `skew`, `skew-fixed` | 120 s live, for `--profile hot-range --node-count 12`. `skew` repeats the run with fixed boundaries, and adds those figures with the prefix `fixed_`. |
| `resize` | Live, while the cluster doubles. Then the controller's node is drained, stopped and removed. |
| `ramp` | Three tasks of different priorities on three nodes that share one core. The load rises until one task takes its fallback, and three more nodes then join. `--plot FILE` draws the timeline. It needs Linux, and about 8 GB of heap a node. |
| `overload` | Three nodes that share two cores save what they can, and are then offered 3 and 10 times as much, for 30 s each, by independent senders that drop nothing and send their oldest readings first. A small stream with a priority-10 task runs beside them. `--senders N` sets their number, and `--outage` lets the stream wait for its backlog. Only the results' counts are checked. It needs Linux. |
| `examples` | Each task of the examples alone, flat out, at each of `--sizes` (4,000 and 100,000 plugs). `--tasks` picks some. The runs share one cluster, and their answers are not checked. |

The window is first filled under a manual clock, which needs a cluster that is faster than the fleet. The stream then goes over to the wall clock,
and timing starts 10 s later. The day's window holds only what has been sent. Large clusters are measured from many machines.

| key | meaning |
| --- | --- |
| `result_p50_ms`, `result_p99_ms`, `result_max_ms` | **Result delay**: from a slide's close to the last byte of its result at the subscriber, over the three exact tasks. |
| `pause_max_ms`, `kill_max_ms`, `rejoin_max_ms` | The worst result delay after each kind of event. |
| `now_p99_ms` | From `window_end` to the result of `fleet_now`. |
| `ack_p50_ms`, `ack_p99_ms`, `ack_max_ms` | From when a batch was due, or under a manual clock was sent, to its verdicts. |
| `saved`, `saved_per_s`, `timed_s` | Readings saved while timing. Refusals and resends do not count. |
| `saved_per_cpu_s`, `server_cores` | By the CPU time of all node processes. |
| `resident_mb`, `disk_mb` | The sum of the nodes' peak memory while timing, and of their files at the end. |
| `not_exact`, `delayed`; `now_degraded`, `now_delayed` | Timed results so labelled, of the exact tasks and of `fleet_now`. |
| `refused`, `refused_on_time` | Over the whole run. A reading is on time if it is first due 1 s or more before its close. |
| `results_checked`, `homes_checked`, `wrong` | Over the whole run, the fill included. |
| `reconnect_ms` | Until the last home is connected again. |
| `skew_10s`, `skew_later_each`, `boundary_slides_each` | The busiest node's range work over the mean, 10 to 15 s and 15 to 30 s after the load moves, and the slides until boundaries settle. `range_skew_each` and `estimated_skew_each` go by range, as measured and as estimated. |
| `grow_s`, `drain_s`, `moves`, `splits` | For `resize`: how long each stage took, and what the controller did. |
| `capacity_per_s`, `saved_at_3x`, `saved_at_10x`, `caught_up_s` | For `overload`: readings saved a second flat out, the share of that saved in the last two thirds of each overload, and the time that all senders took to get back to the present after the first. Figures that start with `quiet_` are the small stream's. |
| `steps_taken_again`, `overload_ended`, `TASK_recovered_s` | For `ramp`: how often the controller repeated a step that it had undone, whether the overload ended, and the time from the new nodes' start to a task's last degraded or delayed result. |

After the timing, the `reference` module makes the trace again, leaves out what the cluster refused, and works out every result. It shares no code with the runtime.
It checks the order of results, both global medians, the counts and every home's row. It also checks the true rank error against each label, and each label against
its contract. It does not check `coverage`.
