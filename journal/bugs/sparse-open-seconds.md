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

## A replay with a long `ahead` stalled

**Found by** an independent test of the fix above.

**How it showed.** `ingest --replay` of 20 sensors at 1 Hz, with `ahead: 1d` on six partitions and heaps of 512 MB, got 429 for a minute. It then ended with "Self-suppression not permitted".

**Cause.** The load moved the clock after 2^21 rows, and did not count their seconds. All batches then failed with one exception, which closing the load threw a second time.

**Fix.** `OpenWeight` counts each second in every partition that may have a row of it, with what the notes say that earlier loads left open. The clock may move in the middle of a batch.
Seconds are priced far above their cost, so that they add little to what the rows need. With `--keep-open` they are priced at cost, since a later load may have rows for them.
Where a long lateness would keep them all open, the clock runs ahead of the rows by that lateness, after a check that it has not changed. Each failed batch throws an exception of its own.

**Failed attempt.** Moving the clock only as far as the rows. The same file still stalled with `lateness: 1d`.

**Two faults of that fix**, from the next independent test. Eight sites' files of the same two hours, loaded with `--keep-open`, had their seconds counted eight times, and the last lost 3,264 rows as `late`.
Such a load now counts only its own: a stall can be resumed, and a closed second cannot be opened. And the lateness was checked before the long wait for verdicts, so a cut during that wait made rows late.
It is now checked just before the move, which leaves the time of one call (`norDoesOneThatIsCutJustBeforeTheClockMoves`). `loadsOfTheSameHoursThatAreKeptOpenCloseNothing` and `aLatenessThatIsCutDuringALoadMakesNoRowLate` failed before.

**Cost.** More waits for the clock: one for each hour of that file. With `--keep-open`, thin seconds close sooner than they did, so a later load of the same hours can be `late`.

**Still open.** The clock does not run ahead with `--keep-open`, with rows beyond a gap, or if it had started before the load, when seconds may keep a shorter lateness than the declared one. Such a load stalls if a whole lateness of its data does not fit.
With `--keep-open`, a wide stream and `ahead: 1d`, a load that fitted 512 MB before the charge now stalls too. The charge stays, since a refusal is better than three nodes that exit at every start.
A batch that opens more seconds than its share is resent, so the summary counts some of its saved rows as duplicates.

**Test.** In `LoadTest`, from `thinSecondsAreClosedBeforeTheyFillTheHeap` to `batchesThatFailTogetherEndTheLoadWithTheirReason`.
