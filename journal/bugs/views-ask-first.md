# One subscriber to a large result ended a node

**Found by** an independent test of short memory. With 1 GB heaps and 1.2 million rows, one subscription or one call of `top` ran a node out of heap, and then the next node that the client tried.

**Cause.** A view was charged at the end of a turn, after it had decoded, settled and rendered a whole result. The merged rows of a task had the same form.
`top` also closed its subscription, and so gave back the line's charge, before it had parsed the line.

**Fix.** `RowView` asks through `Growth` before it decodes an item, and every 256 KiB as it copies, evaluates, lists and renders rows. Stages take 2,048 rows at a time,
so that their own measures keep up and no estimate is needed for each kind of stage. A line's size is added up before it is written.
A refused view is dropped: subscribers get `overloaded`, and merged rows stop like any task.

**Test.** `ViewHeapTest` collects garbage in the middle of a view's steps, and holds the live heap against what was asked for. All five cases fail if `Growth` never asks.
It found that the rows which a result replaces were not counted. On real nodes the first case now gets `overloaded` from each, and all live.

**Failed attempt.** Charging the peak of a turn in full failed four tests of small heaps, in which views that had always fitted were refused.
So views together may pass the budget by a tenth within a turn, out of the room that is kept for garbage. Merged rows may not.

**Cost.** Merged rows that only just fitted may now stop. Speed was not measured.

**The status.** At first a subscription's reply began before its view was loaded, so the refusal was its last line and not its status.
Now a subscription whose first result is decided is granted only once that line is made, or after a second.
My first version wrapped the subscription and held its first reply. `CatalogChangeTest` showed that a cut-off node then handed out a deleted task's line, so the line now waits in the usual queue, behind the usual checks.
`SmallHeapTest.aSubscriptionThatDoesNotFitIsRefusedBeforeItsReplyBegins` failed before.
Holding back every reply's head in the HTTP layer would have been shorter, but each subscriber to a future result would then have waited a second to connect.
Waiting for longer would break the promise of an empty line each second. So a slower load and `empty=skip` still get the refusal as a last line.

[Lines that outlive their view](uncharged-lines.md) were missed.

**Left.** Encoded items are charged when they have arrived, and a hash table when it has doubled.

Fixed in 2d61dc77, 96564ea7 and ffd66d76.
