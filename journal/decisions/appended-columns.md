# Appending columns, with null held as zero

## The problem

A fleet's firmware starts to report voltage. Any change of columns got 409, so the operator needed a new stream, with no history, and had to move every sender at once.
A stream's schema is built into batches, log entries, three forms of open readings, spills, snapshots, blocks and imports. None of them knew nulls, and nor did vertices.

## Options

| question | option | why, or why not |
| --- | --- | --- |
| Where is a null held? | A bitmap for each column | Every form of open readings, the sealer and each vertex would carry a second array. |
| | A flag column beside each, as tables have | Storage is unchanged, but there are twice the columns, and an index in SQL is no longer that in a block. |
| | -2^63 | One null makes its whole tile 64 bits wide. |
| | **0, with each value up to 0 held as one less** | Open tiles already allocate nothing for zeros, and blocks leave them out by a bitmap. A missing column is a column of zeros. It costs the value -2^63. |
| When does a partition change? | From a slide, as `max_rate` does | Held seconds could not take the column, and a batch could need two schemas. |
| | When each replica sees the catalog | Replicas would weigh and spill the same entry differently. |
| | **At the first entry of a leader that has heard of it** | Each of its entries names the columns until one is applied, so no batch precedes its columns. A leader that is behind says "send again". |
| Who decodes? | The tile's cursor | Vertices and derived streams would need nulls. |
| | **The plan** | The column is the expression `DECODE(x)`. All else moves plain numbers, and aggregates skip the nulls as they do those of a `CASE`. |

Only the chosen ones were built. A tile ends with its last column that has a value, so a block's bytes still depend on its readings alone, and no block or spill is rewritten.
The route gives the new columns after all that released clients read. They see the stream as it was, even on a new connection.

## Figures

Three nodes and the generator shared three cores of a busy machine. The last release's generator sent for 50 s over one set of connections. Three columns were appended, a node was killed, and a fourth followed at once.

| plugs | each of three changes | the one just after the kill | acknowledged | counted by the old task, and by a new one |
| --- | --- | --- | --- | --- |
| 2,000 | 96, 73 and 93 ms | 1.6 s | 100,003 | 100,003 |
| 100,000 | 190, 144 and 109 ms | 1.6 s | 5,000,003 | 5,000,003 |

The main job has no such column, and is no slower. `bench replay --seconds 1500 --window 600 --node-cores 2` ran alternately on an idle machine, with 500 homes' rows checked.
It saved 13.0 and 13.2 million readings a second before, and 13.2, 14.3 and 13.0 after. The first run of the old code passed the 75 s that I had allowed, and gave no figure.

## What went wrong

- I took the planner to treat every call as possibly null. It looked for a literal `NULL`, so a global query gave no row while the column was null throughout. A simulation with a brute force found that.
- I then took `slide_readings` to have a like bug, since it comes from the first counts with no filter, and changed the planner before I had seen it fail. It does not: the test for a row comes first, and counts every reading. The change is out again, and `SlideReadingsTest` stays.
- A dry run of the change failed with 500 on a real cluster, as it did for any manifest with a join that already ran. Compiling a running task dropped its vertices, which also left its contract unchecked against its inputs.
- At first any column that a partition lacked read as zeros, so a damaged plan ran on where it should fail. Three tests of defects showed that. Only one that the plan takes for codes may be lacking now.
- Rows that wait for a loan of `max_rate` come back from the log with the partition's columns, which may be more than they arrived with. Decoding them by the old schema would have halted the node.
- An MQTT mapping reads an array by index only if all its pointers are indexes. A column that the mapping does not name has a pointer by default, so appending one would have broken such mappings.

## What it costs

A table refuses a missing value beside an unknown field, which may be misspelt. A stream cannot: old senders have such fields. A value that is sent for a reading that was saved with null is a `conflict`, since `duplicate` would claim that it counts.
