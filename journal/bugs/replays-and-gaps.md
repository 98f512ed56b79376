# A replay shut out the rows that it said to load again (B69)

**Found by** independent tests of senders and of tables.

**How it showed.** 48 rows beyond a gap were `late` on the advised second load. A price that had stood since 2019 was refused for good.

**Cause.** A window of 30 days was closed over the first, and the clock started after the second.

**Fix.** Closing stops before the first row that was not followed. A table's clock starts at its oldest row since 1970.

**Not chosen.** The same start for streams: the manual promises to refuse a meter whose clock was never set. Their old rows still need `--max-gap-days` on the first load.

**Cost.** That window stays open.

**Test.** `LoadTest.aLongWindowDoesNotSealTheRowsBeyondAGap` and `aTablesClockStartsAtItsOldestRow`.

**Still open.** A replay seals the second of an `invalid` row in the middle of its file, so the corrected row is too late. The rows after it cannot be loaded without moving the clock past it. Loading nothing would cure that, but breaks the manual's "the rest are loaded", on which loads of real, dirty traces rely. `LoadTest.aReplaysInvalidRowCanBeCorrected` is marked.

**Why no default serves both.** Two users give the same command the same file, with one bad row. One wants the results when it ends, as the manual's first example promises. The other will correct the row. Results are never revised, so a second that has one can take no further row. The command therefore loads the rest, and now says that a corrected row will be late and what to do. That row is refused aloud, and no answer is wrong.

**The standing check.** `LoadTest.loadingTheRefusedRowsOfRandomHistoryGivesWhatOneLoadDoesAndLeavesThePresentOpen` does for a stream's replay what `RefusedFileTest` does for a table.
