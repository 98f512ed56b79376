# The record lost a dying node's refusals, and a deleted task's last results

**Found by** a reading of [the record's own notes](../decisions/the-record.md) against the promise that every refusal is counted. Both were known prices, and the simulation then showed them.

**Refusals.** A node counted in memory and reported every two seconds, so a kill lost whatever it had refused since. It now writes its totals to a small file before it answers with a refusal,
and keeps those of its last eight runs there. A report carries them, and the controller takes the rest of the run that it last saw, and all of any later one.
I first meant to have the next run just go on from the stored totals. An old copy of a disk would then have had totals below the record's, and hidden new refusals until it caught up.
With runs told apart, an old disk's are simply unknown to the record, and ignored.

Waiting for the controller's commit instead would survive a lost disk too, but would tie senders to the controller, which readings never pass through. An answer waits at most 250 ms for the disk, and not at all while
one hangs. Requests that fail whole do not wait, since most are a 429 from a node that is busy enough.

**Deletions.** Results are counted behind a cursor, and went with their task. Now the controller decides nothing more for that task, commits an empty change to let those on their way arrive, counts, and only then deletes.
If it is deposed in between, the next one runs the task on, and the retried call starts over. Reading the last results as the deletion is applied would have needed no wait, but would lose them with that controller.

**The same mistake** lost a deleted stream's last refusals, which nodes forget with the stream. Its deletion now asks the nodes first. That makes two surveys at once possible, and a late one with a node's earlier run
would have looked like a restart and counted it again. So the record ignores a survey that was overtaken.

**A crash loop lost them all**, as a later reading of `NodeChanges` found. Runs were taken only after the one that the record last saw, so none was once that had left the file: after nine unseen restarts, or with an emptied disk.
Those that started later by the node's clock are now taken then (`b2bc75d8`). `RecordTest.refusalsOutliveALongCrashLoop` counted none of 80 without that. It was not run on real nodes. A wrong clock then [counted some twice](refusals-counted-twice.md), so generations now give the order.

**Limits.** Counts on a disk that never returns are lost. A deletion waits half a second at most, so it can still lose counts while a node is paused or a backfill is far ahead of the cursor.

**Tests.** `RecordTest.refusalsOutliveANodeThatDiesAsItAnswers` and `aDeletedTasksLastResultsAndADeletedStreamsLastRefusalsAreCounted` fail without the fixes.

**Cost.** A batch with a refused reading is answered a forced write later, and up to 10 ms more if such batches follow closely. A deletion takes two more commits. There is a new file, `refusals`, and a longer report.

**Any crash loop.** An independent test restarted a node twelve times with no controller up, and the record got the refusals of the last eight runs: 80 of 120.
Adding the oldest run to the next would count some twice, and the other way round would hide new ones in a run that the record has passed. Merging the runs that were never reported needs a forced write before each report, and an old disk would count them again.
So the node is told. The record takes all earlier runs together with the present one. When a survey shows a node that still lists some, though its present run is committed, the controller names that run, and the node drops the rest.
The limit of eight is gone, and the file's format is the same. I did not put the news in the survey's question, which is one message for all nodes and would have grown with their number.

It costs one message for each restart. Until a controller hears the node, its file and its report grow by a run for each start: ten bytes if that refused nothing. Nothing bounds that but the loop's end.
`RecordTest.refusalsOutliveALongerCrashLoop` counts 120, sees the file shrink, and counts 120 again after another restart.
