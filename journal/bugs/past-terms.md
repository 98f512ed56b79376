# A stream's past settings filled the catalog

**Found by** a reading of the code in an independent test, and then reproduced.

**How it showed.** A stream's `max_rate` was changed 300 times, and its clock then moved on two days. A task that fits beside an unchanged stream was refused with "a cluster's streams and tasks may take 2 MiB in all".
Nothing was lost, and the test has to fill most of the catalog with large tasks first: alone, it would take thousands of changes.

**Cause.** Each change of a stream's rate or timing added to `StreamEntry.rateLimits`, and nothing took from it. Changes are known by their place in that list, and a partition's log begins by the first, so it could not simply be cut.

**Fix** (3322fef1). The controller drops a change once the next has begun before everything that is kept: the blocks, the counts, and what every partition has closed.
The first terms stay, and say how many were dropped after them, so each change keeps its number. A partition takes the shorter list with the next change.

**Three things that a plain cut would have broken.** The slides of the dropped terms would have fallen under the first ones. `Terms.before` stands for them instead.

| by the first terms | so it has |
| --- | --- |
| A long first `lateness` would make closed slides seem open, and stop all later ones from closing. | the lateness of the oldest terms that are kept |
| An estimate's proof could use a `max_rate` that those slides never had. | no limit, so nothing is proven |
| A batch that was held up since then could save a row that its resend was told is `future`. | no `ahead` |

**Not built.** Leaving the list out of the sum. The limit is there because every node holds the catalog, and each change writes it out whole.

**Cost.** A partition's log has a byte more for each change. Changes that are within a stream's longest window still count.

**Tests.** `PastTermsTest.settingsThatAreLongPastLeaveRoomForTasks` failed without the fix. `StreamEntryTest` compares a stream that forgets with one that does not, through 280 random changes,
and `ChangingTermsTest` has the batch that was held up.
