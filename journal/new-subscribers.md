# A new subscriber to many rows

## The problem

At 2 million plugs on `drift`, a killed node cost its subscriber 3.8 s, and no label said so. The next node had to replay up to 300 slides of changes, in which most rows changed, into hash tables of objects.
It then sent every row, which the subscriber dropped.

## Rows in sorted columns

A partition's items are already columns in key order. The view now keeps them so, one table for each partition, and applies changes by a merge with doubling steps. A projection that reads only its own row is
evaluated on the changes, and needs no other table. Other gathers still run their stages, and feed one such table.

`outliers_1h` alone in one JVM, on two cores of a busy machine. The third of three rounds, or for 60,000 homes the sixtieth; before, and after:

| homes, share that change each slide | load a base and four slides, ms | first line | a slide of changes | a line of all rows | heap, MB |
| --- | --- | --- | --- | --- | --- |
| 60,000, 2% | 41, 2.8 | 57, 3.6 | 5.4, 1.0 | 8.8, 4.2 | 19, 2 |
| 1.5 million, 2% | 1,606, 112 | 1,635, 211 | 96, 23 | 89, 179 | 482, 59 |
| 1.5 million, 50% | 4,809, 296 | 1,816, 112 | 1,094, 124 | 90, 119 | 482, 84 |

**A line of all rows got slower at the largest size**, since the old view kept each row's text. Keeping one text for each partition, and splicing changes into it, would win that back for 35 bytes a row. It was not built.

My first version hardly sped the load up. Voltline's plan has a guard, that the fleet's median is not null, and I had left guards to the general path. A test now holds that plan to the short one.
The second charged the heap for a slide's changes only while they were there, and a live view was evicted between two slides. It now keeps that charge.

Tables by partition lose the order of keys across them, which the lines never promised. Up to 1,024 rows are still sorted, since people read those. At a split, the children take over their parent's rows, or every row would seem removed and added.

## Snapshots

Even at 15 ns a row, half of 1.5 million rows for 300 slides is 3 s.

| option | outcome |
| --- | --- |
| More bases in the feed | Not built. Replicas must agree on them, each is written on the result's path, and the operators' rows are objects that must be sorted. |
| The operator's rows, on request | Not built. They are at the newest slide, and a subscriber that resumes needs the one before. |
| Replay backwards, until every key has been seen | Not built. One row that never changes makes it read everything. |
| **Each replica adds the changes up as spare work** | Chosen. Once they are three times the last sum, it makes another, and keeps two in memory. Nothing is stored or agreed. |

In the simulation, with 2,000 rows that all change, a new subscriber 160 slides from the start made the nodes read 896 kB before, and under 240 kB now.

## The subscriber

It splits lines as bytes, and decodes only those that it passes on. It resumes with `rows=resume`, whose first line has no rows. Neither was timed by itself.

## Together

Three nodes and the benchmark on four cores, at a load average of 60, filling 1.5 million homes on `drift` flat out. A new subscription's first line, of 45 MB, reached `curl` after 0.43 to 1.7 s, and 0.86 s in the median of nine.
So it is not shown to be on time there. A kill at that size, and 6 million homes, were not run.
