# A window over a task waited for labels that had expired

## The problem

After a restore, a window over another task's results never yielded, though the status was healthy. An independent tester found it.

A result's label is made from the labels of all the results in its window. A new task began as soon as its *rows* were there, and these can outlive their labels in two ways:

- The input has a short `retain`, and another window keeps its rows.
- The walk to the tasks that are read also followed the stream that a vertex runs beside. So it reached the input's own inputs, whose labels nothing had kept.

It had worked only because expired labels linger until their file is deleted. A restore leaves them out.

## Decision

| option | |
| --- | --- |
| Skip the labels that are gone | A result over an approximate input could then be labelled exact. |
| Keep labels for as long as any rows that were made from them | A task that is added later would start sooner. But a result's rows are kept with its label, so one day-long reader would keep a day of its input's results. |
| **Start the task where its window has all its labels** | Kept. It is the rule that blocks and counts have. |

The walk also follows only true inputs now. An input's label already carries the flaws of what it read, so the rest only cost a longer warm-up.

Both cases of `LateReaderTest` failed before.
