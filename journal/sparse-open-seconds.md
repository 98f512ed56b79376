# Many thin open seconds filled the heap

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** Sensors that report once a second uploaded their last six days, within a lateness of 7 days. After about a million readings all three nodes of 512 MB exited with `OutOfMemoryError`, and again at each restart, since the log had those readings.

**Cause.** The room counted readings, at 48 bytes. An open second took 300 to 450 more. Those reached the budget only when `Footprint` next visited the slides, and a few requests in between passed the heap.
A small second's arrays also grew fourfold, to more than its readings are priced at.

**Fix.** Open seconds count against the room and are charged with the entry that opens them. Their weight follows from their number, so it is the same at every replica, and entries of earlier releases are judged without it.
Arrays at most double until they jump to the expected size, and open seconds share their empty arrays.
Each entry also says how many seconds may be open: the present ones, and what fits an equal share of the free heap.

**Failed attempt.** The weight alone. Every partition is offered all the free heap, so twelve uploads at once took 201 MB of a budget of 134.

**Cost.** A batch that opens more seconds than its share gets 429 though it might fit, and each resend gets further. A second is priced as if it were held, so somewhat fewer thin ones fit than could. An entry is four bytes longer.
A log in which an earlier release saved more than fits still needs a larger heap to replay.

**Test.** `SparseSecondsTest` holds the room and the charge against what the collector frees. Without the fix, a room of 8 MiB took up to 79 MB.
