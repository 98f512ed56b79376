# Open bugs under load, and the tests that show them

**No fix was attempted for any of these.** Each test runs in the simulation and is marked `@ExpectedToFail`. We read each failure
without the mark, and each has a twin that passes with the trigger left out. The causes come from the failures and from reading the code, and no change has confirmed them.

The simulation charges a fixed CPU time for each step of a partition or value range, whatever its size. So these tests show the order of work, and no real capacity.

| test | what it shows | likely cause |
| --- | --- | --- |
| `StuckTaskTest.aStuckTaskHoldsUpNoOtherOnAShortBudget` | With the controller's heap budget 95% full, a stuck task stops a healthy one at slide 8,192 of 10,000. | `WindowSeries.hasRoom`, as [told before](tasks-that-share-a-window.md). |
| `StuckTaskTest.theDiskOfAStoppedTaskLevelsOff` | While a task is stopped for lack of heap, a disk grows by 440 kB in four minutes, though the window, `remember` and `retain` are all 10 s. | The task is promised every slide, so its input is kept, with no limit. |

The last test shows the growth, and does not run until a disk is full. Its twin's disk shrinks, since it still holds the opening burst at the first measurement.
With no burst, a running median's disk was level: 280 kB after 130 s and 251 kB after 430 s. Over the first 100 s a running task's disk grows too, which spoiled our first version.
Charging the budget by hand did not leave a task stopped, so the test gives the nodes a small heap.

## What did not show, and has no test

- **Readers of history delay live subscribers.** We tried 200 and 1,000 readers at one node, at 2 ms a step. With 1,000, live results came at most 161 ms after their close.
  The simulation charges nothing for loading and rendering rows at a gateway, which is where we suppose that the time goes.
- **Overload with a [combining tree](combining-tree.md).** With a fan-in of 4, the two tests of `OverloadTest` that match that account now pass. We did not look for the reason.

Not tried: a cold start, 500 partitions, splits with long windows, trickling senders, and a stopped task's effect on `/health`.
