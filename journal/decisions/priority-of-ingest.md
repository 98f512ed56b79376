# Ingest takes the priority of its tasks

## The problem

A priority-0 backfill took a priority-10 task's spare replicas, so a kill then cost it seconds. There were two causes.

1. **Ingest had 80% of a worker, whoever it was for.** A higher priority's operators were left 13%.
2. **A backfill fills any node.** So the controller saw a shortage whenever a result was near its ceiling, for whatever reason, and a task with a fallback gave way to its equal.
   In the run below, that equal was `fleet_now`, which was late only because its window was too young for its rank error.

## The changes

**Outranked ingest gets a tenth.** A stream has the highest priority of the tasks made from it, and is outranked while any step of a higher one waits at that worker. With one priority, nothing changes.

| option | why not |
| --- | --- |
| Strict priority | A partition's steps also answer surveys and apply its log. With none, its leaders pass for stuck, and a task that never fits stops the stream for good. |
| One more price in the fair queue | Tasks pay 6 and ingest 1. A price that leaves a tenth beside tasks leaves 2% beside ingest. |
| Slow the lower stream's senders from the controller | A survey takes 2 s, and the slack before a ceiling is 1 s. |

A manual clock ranks just under a wall clock of the same priority. Most users set no priorities, and a backfill has no ceiling to miss.

**Busy is measured for each priority.** A worker books each step to the highest priority that had work waiting. A task gives way only if nodes are 80% busy without the time of lower ones, and comes back by the same measure.
Booking a step to its own priority was my first thought. But lower priorities keep some share of a full worker, up to a third while they load, so a task that really did not fit would never have seemed short.

## Measured

Three nodes with a core each, 200,000 plugs at priority 10, beside a backfill at priority 0. One run each, on a busy machine, with checked answers.

| | before | after |
| --- | --- | --- |
| `outliers_24h` left to one replica | after 12 s | never |
| its worst delay once a node was killed | 2.9 s | 0.42 s |
| readings saved a second, in the last 10 s before the kill | 4.5 million | 2.6 million |

Other work shared the cores in the second run, where the nodes got 80 to 89% of them against 99%. So the last row does not say what the backfill pays.

Five of `NeighboursTest`'s six cases failed before. The sixth guards the tenth.

## Limits

A step is never interrupted, so the close of a very large second delays a higher priority by its length. The main loop, the log and the heap know no priorities.
