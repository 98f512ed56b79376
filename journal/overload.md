# What a task can give up that really saves CPU

## The problem

A fallback is useful under overload only if it is cheaper. But the global median costs little, and approximating it frees
nothing by itself. A task's own cost is its keyed operators, and all three replicas of a partition run them.

## Options

**A. Order the work.** A worker used to queue one slice for every task and partition, so ingest waited for all of them.
Now it queues one, and picks it by priority. This saves nothing, but it decides who waits, with no controller involved.

**B. Hold the quantile** while its proven error is within the fallback. The proof needs only exact counts, not `max_rate`.
`KeyedBenchmark` on `moving` slides an hour's window 600 times, on a busy 32-core EPYC. Warm runs, in ns a reading:

| plan | exact | held within 0.001 | held within 0.01 |
| --- | --- | --- | --- |
| Voltline's, 20,000 plugs | 23.7, 22.7 | 22.5, 22.0 | 22.2, 25.6 |
| every plug's median kept, 500 plugs | 1,682, 1,456 | 1,250, 2,035 | 1,484, 1,050 |

**The saving is lost in the noise.** I had expected about a third. A held median must still cross the same readings when
it catches up, so only back-and-forth movement is spared. The one clear gain is from globals to rows, 0.08 ms against 0.04
at the median. It might matter where the median flaps across a tie, which [costs 227 ns](keyed-threshold.md), but that was
not measured.

**It lost, and was removed.** Commit 7c1e05a has it, and 6045e2f has its benchmark. In a ramp it degraded 98 of a task's 259
results for no gain. It also needed an exception in the simulation's rule that nothing degrades well before its ceiling,
and that rule is whole again.

**C. Compute on one replica, and copy the rows to the others.** Rows stay exact and on three disks, so retention and the
return to three replicas need nothing new. What is given up is the instant failover. This is where the saving is: three
tasks, two of them in this mode, run five sets of operators in place of nine. In two ramps on one core, the lowest task
first missed its ceiling at 36,000 to 46,000 readings a second. With two tasks in this mode, all three were at about their ceiling at 60,000.
A later ramp, with no hold and on a quieter machine, gave 80,000 and 120,000: half as much again, all of it exact.

**D. Leave some partitions uncomputed**, within `min_coverage`. Not built. At a coverage of 0.75 it saves a quarter of the
third that C leaves, and it needs gaps in feeds whose items are changes. Rows are still withheld when they are late.

A and C are what runs. A fallback is used only when a result's deadlines call for it, as under any other fault.

Two ramps followed the removal. The first stopped rising once two tasks were in mode C, at 86,000 readings a second. It degraded
4 of the tolerant task's 243 results, and the strict task was never late. That showed little of the fallback, so the ramp now rises
until mode C falls short too: 136,000 a second, and 75 of 327 degraded. [The manual](../docs/scaling.md#the-ramp) has that run.

## When to act

Busy nodes alone are no overload, since a backfill or a restart makes them. Late results alone may be a fault. One busy
replica delays nothing. So it takes late results and two busy replicas of one part.

## Why recovery was slow

A simulation that slowed every task on a worker had not recovered a minute after its overload ended. To find out why, three
nodes were given 60 ms a task for 60 s, and then a smaller cost. The table has the simulated seconds until a status, polled
about every 5 s, showed no task behind. It is one seed.

| cost of a task afterwards | 0 | 2 ms | 3 ms | 4 ms | 5 ms |
| --- | --- | --- | --- | --- | --- |
| every request queued | 5 | 29 | 61 | 63 | 86 |
| estimates refused by a worker 250 ms behind | 5 | 15 | 35 | 30 | 36 |

Nothing was stuck: the workers were getting through dead requests. A late result makes the root ask for an estimate, give up
after 250 ms and ask again, and each request fans out to every replica of every partition. Giving up did not take them off
the queues. Counting queued tasks by their origin, after about 55 s of starvation, found 5,641 requests for open counts and
1,367 for ranges' hosts, and 2,310 continuations there. So the fallback fed the overload that it was meant to ride out.

Refusing is safe, since an estimate counts whatever it has not seen as missing. Health checks, surveys and resent batches
still queue while a worker is starved, at about a fifth of the former rate, so recovery still takes longer after a longer starvation.

Leaders then began to probe their workers, and to be replaced when one is stuck, so this was measured again. At 2 ms, recovery took 101 s
without the refusal, on one seed, and 10 s with it, on two. With it, 3 ms took 10 to 15 s, and 4 ms took 55 to 80 s. At 5 ms, which
overloads even a calm cluster, it had not caught up after 237 s. The likely cause is leaders being replaced over and over while every
worker lags, but that was not checked.

## Wrong guesses

- **"CPU time predicts whether a task fits again."** With three nodes sharing two cores, a task was restored after 8 s and
  made the lowest one late at once. Each node believed that it had both cores. A task is now charged for the time that it
  holds a worker. A relapse still happened once, while partitions were splitting, so the doubling wait is needed.
- **"Voltline's query will overload two cores."** Three copies of it, on a 60 s window, first missed a ceiling at
  1,850,000 readings a second. The ramp uses a form of the query that keeps every plug's median.
- **"A survey will show the overload."** In a simulation that made every task on a worker slow, nodes were too busy to force
  their feeds in time, so they counted as silent, and the overload was declared after about 25 s. How busy a node is
  now counts even if the rest of its answer is late.
- **"Priority protects the strict task."** Only while it fits alone. In a ramp to 80,000 readings a second, twice the
  capacity, it was late for 40 of 241 results, by up to 5.3 s. The others waited 43 s and 71 s, and all recovered.
