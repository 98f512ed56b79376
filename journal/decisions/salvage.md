# Restoring from copies of different ages

## The problem

Directories that were copied in turn, or while their nodes ran, do not agree. Started as they were, they hung or served windows that lacked readings with no sign of it. Nodes now refuse such a mixture,
so its owner needs another way to get at the readings.

## Options

| option | verdict |
| --- | --- |
| Keep counts, rows and results, and cut them back to the oldest partition | It would keep a day's window. But floors trail need by only 60 slides, so with copies minutes apart the newer partitions have dropped the start of that window. It needed a second way for that case, and a test of which one applies. |
| Read out the readings, and load them into an empty cluster | Simple to trust, but it loses kept messages, and takes as long as a backfill. |
| Take each group whole from the copy with its furthest log, and add every task anew | Chosen. A task that is added to a stream with history is a path that exists. It is what the manual used to have operators do by hand, now with a gap in the labels. |

Holes in a partition's blocks are not filled from other copies. A copy may be of a history that was given up, whose key ids mean other keys. They become empty slides inside the gap.
Raising the floor past them was the first idea, but a directory whose feeds were copied before its log has its hole at the newest end, and would lose everything.

The result is an ordinary backup, so there is one restore.

## What it costs

Retained results and the record are lost, and a task whose window is longer than the stored readings warms up. Copies from both sides of a split are refused, since no fence can be made up afterwards.

## Derived streams

Running the manual's commands on the grid example showed that salvage refused every cluster with a join or a shuffle. A derived partition never takes over slides as a split's child does, so it looked like an unfinished split. No test had combined the two features.

Looking for the cause found a worse fault, in ordinary restores. Gaps are kept by stream, so a task whose derived stream was made after the restore had no `gap` in its label.

| option | verdict |
| --- | --- |
| Take the derived partitions from the copies too | They need not agree with their sources, which may come from other copies. |
| Leave such tasks out, for the user to apply again | It would not have cured the label. |
| Walk the graph for each result's gaps | That is work on every result, for what changes only when a stream starts. |
| **A derived stream inherits its sources' gaps when it starts, and salvage gives it empty partitions** | Chosen. |

Both cases of `ComposedLabelsTest.aNewDerivedStreamHasTheGapOfItsSource` failed before. `RandomGraphsTest` now salvages random graphs under both clocks, and ten seeds of each agreed with the brute force.
