# Open bugs under load, and the tests that show them

**No fix was attempted for any of these.** Each test runs in the simulation and is marked `@ExpectedToFail`. We read each failure
without the mark, and each has a twin that passes with the trigger left out. The causes come from the failures and from reading the code, and no change has confirmed them.

The simulation charges a fixed CPU time for each step of a partition or value range, whatever its size. So these tests show the order of work, and no real capacity.

| test | what it shows | likely cause |
| --- | --- | --- |
| `CrowdingTest.aHighPriorityIsOnTimeAmongEightyLowOnes` | Beside 80 tasks of priority 0, one of priority 10 is `delayed`. It waited for the counts of a value range. | `PartLoop` orders only operators' slices by priority. All other steps, of any task, go first and in order of arrival. |
| `CrowdingTest.savingGoesOnAtTwiceCapacity` | A partition saves all of 400 batches a second. Of 1,000 a second, it saves 600 in 20 s, and none in the last five. Over 18,000 of the 20,000 fail with "no longer leads". | Senders are not pushed back by the length of a worker's queue, and a leader that is behind probably takes itself for stalled and resigns. We did not read its reason. |
| `CrowdingTest.nodesAddedInAnOverloadRefuseNoReading` | Three overloaded nodes refuse nothing. Add three, and 592 readings that were sent on time are refused. This is with 30 ms for a step; with 8, 14 or 20 ms none were. | Moves take CPU from ingest, and none is kept for them. |
| `StuckTaskTest.aStuckTaskHoldsUpNoOtherOnAShortBudget` | With the controller's heap budget 95% full, a stuck task stops a healthy one at slide 8,192 of 10,000. | `WindowSeries.hasRoom`, as [told before](tasks-that-share-a-window.md). |
| `StuckTaskTest.theDiskOfAStoppedTaskLevelsOff` | While a task is stopped for lack of heap, a disk grows by 440 kB in four minutes, though the window, `remember` and `retain` are all 10 s. | The task is promised every slide, so its input is kept, with no limit. |

The last test shows the growth, and does not run until a disk is full. Its twin's disk shrinks, since it still holds the opening burst at the first measurement.
With no burst, a running median's disk was level: 280 kB after 130 s and 251 kB after 430 s. Over the first 100 s a running task's disk grows too, which spoiled our first version.
Charging the budget by hand did not leave a task stopped, so the test gives the nodes a small heap.

## What did not show, and has no test

- **Readers of history delay live subscribers.** We tried 200 and 1,000 readers at one node, at 2 ms a step. With 1,000, live results came at most 161 ms after their close.
  The simulation charges nothing for loading and rendering rows at a gateway, which is where we suppose that the time goes.
- **Overload with a [combining tree](combining-tree.md).** With a fan-in of 4, the two tests of `OverloadTest` that match that account now pass. We did not look for the reason.

Not tried: a cold start, 500 partitions, splits with long windows, trickling senders, large bodies that starve a quiet stream, and a stopped task's effect on `/health`.
