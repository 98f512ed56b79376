# A live gzipped pipe held its rows back

**Found by** a new test of [checking gzip first](gzip-is-checked-first.md), which timed out.

**How it showed.** A writer flushed one row through gzip and paused. The row was not sent. Under a wall clock it would have been `late`.

**Cause.** The reading ahead was suspected, wrongly. Commons Compress fills the whole buffer that it is given before it returns, so rows lay there until 8 kB of text had come. `Pipe` passes on only those that the parser has.

**Fix.** `LiveGzip` asks the inflater for one byte, and an eighth of what is waiting in the pipe. A busy pipe is read in large pieces, and a quiet one never waits with text in hand.

**Not chosen.** The JDK's inflater, which returns early. It takes a pause between two members for the end.

**Cost.** The last 8 kB of gzip before a pause or the end are inflated a byte at a time.

**Test.** `PipeTest.aGzippedPipeThatGoesOnIsNotHeldForItsChecksum`.

## The last row of each member

An independent test of that fix ran `gzip` anew every 7 s into one pipe. Of 9 fresh rows 3 were `late`: the last of each member.

**Cause.** The read that yields a member's last byte, its line end, also waits for the next member's header.

**Fix.** `LiveGzip` gives each member its own inflater, and opens the next only when more text is asked for. Any byte after a member must begin a whole one, as before.

**Cost.** An inflater and its buffer for each member of a pipe, not measured.

**Tests.** `PipeTest.aMembersLastRowDoesNotWaitForTheNextMember`, and `aLaterMemberThatIsCutOrDamagedIsNotTakenForTheEnd` for what must not change.
