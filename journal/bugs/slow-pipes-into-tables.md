# A table's rows from a slow pipe were all late (B67)

**Found by** an independent test of senders.

**How it showed.** An export that took 25 s to begin had every row refused.

**Cause.** The time was taken before the first byte.

**Fix.** A pipe's row gets a new time once the last is older than half the lateness.

**Not chosen.** Reading the pipe to its end first: it may have none. Taking the time at the first row: a later pause would fail in the same way.

**Cost.** A long pipe takes effect in steps.

**Test.** `TableStampTest.onlyAPipesRowsGetANewTimeAndOnlyBeforeTheyWouldBeLate`.

## A row was dated before it was written

**Found by** an independent test, by reading: within one step a key's second change is a `conflict`, and a row loses to another sender's change from earlier in that step. On three nodes, a pipe that changed one key three times, with pauses, got two conflicts.

**Cause.** A row's time depended on how old the last one was, and not on when the row came.

**Fix.** `Pipe` knows when it has to wait for its writer. The first bytes after a wait, and the very first, renew the time. The end of the pipe does not, or a last line with no line end would be dated apart from the rest. The same pipe now saves all three changes.

**Not chosen.** Reading the clock for every row is simpler and leaves nothing open. But `ingest < file` and `cat file | ingest` would lose their one time, and whether a key's second row is a `conflict` would depend on the parser's speed. With the fix, 99,902 rows kept one time through `<`, `cat`, `zcat` and as gzip, in one run of each on busy cores.

**Cost.** An export whose writer is slower than the load takes effect in steps, even if it is short. If it has a key twice, with a pause between, the later row wins, where it was a `conflict`.

**Tests.** `TableStampTest.aPipesRowsAreDatedWhenTheyComeAndThoseThatComeTogetherAlike`, `aPipeWithNoPauseHasOneTime` and `aPauseDoesNotTakeBackALead`.

**Left.** A pipe that is never found empty keeps its time for half the lateness. It may be a file, which is promised one time, or a feed that outruns the load, and the bytes are the same. `aBusyPipesRowIsDatedAfterAnotherSendersEarlierChange` is expected to fail. A manual clock is still read only when the command starts.

## With `--set since=now`, a row got the time of the one before

**Found by** an independent test of the command line.

**How it showed.** A CSV pipe's change lost to one made a second earlier over HTTP. With a row every 8 s, all but the first were `late`.

**Cause.** Constants were filled in when a row began, and the parser begins a row before it waits for its bytes.

**Fix.** `RowBuilder` reads the stamp when the row ends, whether its time is missing, is `now`, or is set to that. It costs nothing.

**A wrong turn.** At first the row had no time until then. But a quoted text over several lines is compared with its own first line just before, and so was refused (`suchARowMayHaveTextOverTwoLines`).

**Test.** `TableStampTest.soAreThoseWhoseTimeIsNow` failed before. The finder's script passes on three nodes.

## Two pipes whose pauses do not count

The same independent test changed one key three times, 3 s apart, and got two conflicts in each of these. Both are open, and no fix was tried.

| pipe | cause | left to try | marked test |
| --- | --- | --- | --- |
| Gzipped, while it is [held for its checksum](gzip-is-checked-first.md) | `ReadAhead` lies below `Pipe`, and hides the pauses. | Keep each piece's time of arrival. | `TableStampTest.aGzippedPipesFirstRowsAreDatedWhenTheyCome` |
| Into a table whose manual clock moves meanwhile | The clock is read once. | Ask after each pause, in a way that outlasts a node's loss. | `LoadingFilesTest.aPipesRowsFollowAManualClock` |
