# An interrupted replay refused for good to resume

**Found by** an independent test of the clients, which paused a node during a `--replay`, ended the load, and ran it again. It failed in 5 runs of 6, and in none on the last release.

**How it showed.** With `ahead: 1d` and a reading a minute, every later run said that nothing was loaded, since a row's fate was unknown. `--skip-old` reported 1,428 saved rows as skipped. Counts stayed right.

**Cause.** The [fix for restores](resumed-replays.md), `b0150224`. A load notes a move of the clock before it makes it, so a move that takes no effect looks like a restore, and the notes are cut back.
The cut dropped every batch that reached an open second. A batch spans up to `ahead`, so with it went rows of closed seconds, which the stream had forgotten.

**Fix.** The cut falls at the first open second. A digest does not show its row's time, so the batch that straddles the cut keeps its digests and gets an earlier last time, and a digest is believed only up to its batch's last time.
The next load may note the same rows again, so each digest is held with the latest such time. With a plain set, passing the cut batch would have dropped the other's digests too.

Noting a move only after it is made was not taken: a load that is ended just after a move would then seem not to have had the clock.

**Cost.** 8 more bytes of memory for each row of the batches in hand. The layout of the notes is unchanged.
The cut still works out the open seconds from the present `lateness`, so it is wrong if that is changed between the restore, or the lost move, and the next load.

**Tests.** `LoadTest.aLoadResumesAfterAMoveOfTheClockThatTookNoEffect` failed before. So did `aRestoreLeavesOnlyTheClosedPartOfABatchBelieved`, which also checks that the first row given up is no duplicate.

**Still open.** An independent test of this fix finished such a load with only the remaining files. The open seconds' notes were cut and never written again, so a later load of all the files loaded nothing. Counts stayed right.
The notes cannot tell a lost move from a restore, and believing them would call given-up rows duplicates. `soDoesOneThatWasFinishedWithOnlyTheRemainingRows` is expected to fail.
