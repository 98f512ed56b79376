# A stopped task filled the disks, and took every node from its load balancer

**Found by** a reading of the code during an independent stress test. In the simulation, a disk grew by 440 kB in four minutes while a task was stopped for lack of heap, though the window, `remember` and `retain` were all 10 s.

**Cause.** A task is promised every slide, so its input is kept. A leader with under 256 MB free already refused readings, but a nearly full node gives up the lead and goes on following.
So the smallest disk filled to the end, and its node exited at every start until someone made room.

**Fix.** After each survey the controller looks for a stream with a task over a minute behind, and a node that holds part of that stream with under 256 MB free. While there are both, every node answers that stream's
readings with 429, which names the task and the node (`DiskPressure`). It goes by the marks and not by the cause, so it covers a lack of heap, an exception and an overload alike. Other streams go on.

| option | why not |
| --- | --- |
| Drop the task's input past some size | Breaks the promise of every slide. |
| Push back as soon as a task stops | One query would stop a stream's saving while terabytes are free. |
| Have the nearly full follower take no more entries | Saving would go on for longer, but repairs, copies, rings and snapshots all write too, and each would need the same brake. Readings would be on two disks only. |

**The first test asked for too much:** that the disk levels off while ingest goes on, with no lack of room. Only dropping input could do that. Its successor leaves one follower just over the reserve, and requires that
its disk then levels off, that senders are told why, and that with more heap the task yields every slide and saving resumes. Charging the budget by hand did not leave a task stopped, so it gives the nodes a small heap.

**`/health`.** A task that outgrows one heap outgrows them all, so every node's status was 503, and `/health` with it. A load balancer then had no node left, though all saved readings and served every other task.
The status stays 503, since it says whether the next node may be restarted. It now also has `healthy`, which overlooks a task's lack of heap, and `/health` follows that.

**Tests.** `StuckTaskTest.aStoppedTaskPausesItsStreamBeforeAnyDiskIsFull` fails without the fix. `aNodeWhoseTaskLacksHeapIsHealthyThoughNotCaughtUp` shows the two answers apart.

**Cost.** Such a stream stops saving when its first disk is nearly full, where it used to go on until most were. Under the wall clock, readings that wait too long are `late`.
