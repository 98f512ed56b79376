# A quantile for each group, across partitions

## The problem

`SELECT region, MEDIAN(load) ... GROUP BY window_end, region`, where `region` is not the first key column, made a row of every (region, value) at each partition,
and merged those rows at the control nodes and again at each node with a subscriber. A distinct value cost some hundreds of bytes. 30,000 meters filled a 1 GB heap in 210 s.
Later the task was stopped for heap instead, which is no better for whoever wanted the median.

## The design

1. A partition counts a slide by (group, value). A group is its key columns' bytes, so partitions agree with no dictionary.
2. The triples go to the owners of their value, by the same boundaries for every group, and move with them as other counts do.
3. An owner keeps a prefix-count tree for each group.
4. The totals that a root fetches list each group's readings. It runs the same search for each group as for a global quantile, with all of a round's questions in one request.
5. The answers are a table inside the task's globals. The partitions still make a row for each group with its other aggregates, and the gather looks the quantile up by key.

So `HAVING`, joins, failures, retention and subscribers needed nothing new. A stored plan keeps its old shape, which `COUNT(DISTINCT x)` still uses.

## Considered, and not built

| option | why not |
| --- | --- |
| Order by the pair, so that a range holds whole groups | A large group could not be spread, and after a boundary move a group's window lies with two owners anyway, so the search across owners is needed either way. |
| The global tree for each group | It has 45 kB of fixed tables, and its sections would hold one pair each. |
| The keys' own counted B-tree | It rewrote a leaf for every few changes. The new tree replaced it instead. |
| Only a band of values around each rank | A fifth of the memory, but among thousands of groups some band runs out at every slide, and each refill reads the whole window. |
| No keyed operators where a quantile is the only aggregate | It would spare an hour of blocks, 3 GB a replica. It needs a second kind of row source, and was left. |

The price of step 5 is a limit. The table passes through the control log, and its searches run on the control loop, so a window may have 100,000 groups.

## The tree

Leaves of up to 512 packed pairs lie in one array, beside their lowest values and totals. Each leaf has a log of changes in the room after its pairs.
A change is an append, and the leaf is packed again when its log is full. A question decodes one leaf and lays its log over it.

`GroupsBenchmark moving GROUPS 3600 PLUGS` times each step on one thread, with six partitions and three ranges. The machine was a 32-core virtual EPYC at a load of 20 to 35, so
single figures are good to about a third. Most runs had a quarter of the plugs and of the groups, and are multiplied by four here.

| moving the windows, ms a slide of 400,000 readings | 20 groups | 5,000 groups |
| --- | --- | --- |
| a log of half the leaf's size | 51, in 23 MB | not finished in ten minutes |
| a log sized by the square root of the leaf's readings times its pairs | 33, in 47 MB | 240, in 750 MB |
| that, fetching all the leaves that a slide changes before appending to any, and with huge pages | not run | 140 |

I had expected repacking to dominate. With 20 groups it did, hence the larger logs for busy leaves. With 5,000, half of the time was one load: where a leaf's log ends.
Each change goes to a leaf of its own, and the branch that follows the load made the misses wait in turn. The last row changed two things at once, so their shares are unknown.

| the other steps, ms a slide | count | slice | merge | totals | search | a checkpoint | ring, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 groups | 10 | 4 | 7 | 0.5 | 0.3 | 66 | 413 |
| 5,000 groups | 21 | 16 | 15 | 4 | 39 | 830 | 716 |

## On three processes

A throwaway sender filled the window under a manual clock, went live for a minute, and then checked every group's median in every result against a histogram of its own.
Three nodes with 2 GB heaps and the sender shared four busy cores. 400,000 meters of `moving`, one run.

| | 20 regions, `VARCHAR`, the true hour |
| --- | --- |
| medians checked; wrong | 73,800; 0 |
| live: delay from the close at p50, p90 and worst | 88, 110, 159 ms |
| live: results delayed or inexact | 0 of 60 |
| live: the three nodes | 0.55 cores |
| each node | 330 MB of heap in use at most, 830 MB resident, 4.3 GB of disk |

5,000 `BIGINT` groups were run with a window of 200 s, on a busier machine: none wrong of 1,230,000 medians, and 30 live results all on time, at 287 ms for p50 and 489 at worst, on 1.46 cores.
Their true hour was run only on one thread, as above.

## What is left

- A checkpoint is written in one turn, which for 5,000 groups holds a worker for some hundreds of milliseconds every five minutes. It starts 400 ms after a result, and replicas take turns.
- A group's median takes two round trips, and more while a window spans a boundary move.
- It is never approximated, so such a task waits for missing input.
