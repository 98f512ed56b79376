# A stream that retains its readings

## The problem

A stream's blocks were kept only for `remember` and for its tasks' keyed windows. A query is changed by adding a task and deleting the old one. So beside windows of an hour,
a new one of a day had to warm up for 23 hours, and deleting a task before adding its successor dropped the history without a word.

## Options

| option | why, or why not |
| --- | --- |
| A dummy task with a long keyed window | It works already, but computes and stores rows that nobody reads, at every replica, and whoever tidies it away loses the history. |
| A grace period after a deletion | It helps only a task of the same length, and holds disk that the deletion may have been meant to free. |
| Retain counts too | They are far smaller, but serve only the measure that they were made for. |
| **One more bound on the blocks' floor** | Three lines in `Retention`. Starts, splits, repairs and backups all go by that floor already. |

Only the last was built. It needed one more change. New counts began at the floor, which had never been much more than a window back. With a month retained, a one-hour median
would have counted the month before its first result. They now begin at the longest window of any task on the stream, so the tasks of one manifest still share them.

What a deletion drops is worked out from the manifest (`LostHistory`), and not from the marks, which move seconds after the reply. It compares each window of the task with what
stays: `retain`, `remember`, other tasks' keyed windows, and their counts of the same measure.

## Figures

Three nodes shared three cores of a busy machine. The stream had `retain: 1h`, 65 minutes of the plug trace and no task, and had gone live. `outliers_1h` was added and deleted three times.

| plugs | readings | a node's feeds | from the reply to the first exact result | without `retain` |
| --- | --- | --- | --- | --- |
| 2,000 | 7.8 million | 17 MiB | 5.4, 2.3 and 1.9 s | 49 minutes, by the rule |
| 50,000 | 195 million | 341 MiB | 17.6, 12.4 and 10.6 s | the same |

The dry run assumes 1.6 bytes a reading, and these came to 2.3 and 1.8. The time is that of reading the window at all three replicas, as after a restart with no checkpoint.

## What it does not do

- A derived stream keeps only what its tasks need. A new one is filled from the retained readings, but a longer window over a join that already runs still warms up.
- Key ids are not reused above the floor, so a fleet that churns needs heap for every key of the retained time.
- Nothing shortens `retain` when a disk fills.

## A shared step skipped its history

An independent test of query graphs added a second task that shared a shuffle with a running one, and got one result of 30. The derived stream keeps only what its tasks need.

**Not built.** Giving it its source's `retain` is one argument in `StreamDefinition.following`. But every join under `retain: 24h` would then keep a second day of rows, and a day of derived keys on the heap, so clusters that fit today would stop fitting. The new task needs a vertex and a stream of its own where the shared ones begin too late. Their names are digests of their content, so that needs a second kind of name. That was [built later](../bugs/shared-steps-and-history.md).
