# A subscriber skipped the result that removed its last rows

**Found by** an independent test of the clients.

**How it showed.** With `CHANGES`, `skipEmpty` and a slide longer than `retain`, a subscriber that was away over a window's end kept an alarm that had cleared.

**Cause.** When its last result has expired, the client asks for one result even if empty. It did so only at exactly one step after that result, but a progress line had moved it on by a slide.

**Fix.** It does so from any later position, unless the last line was whole, complete and empty. Without that exception, every idle reconnection would give an empty line.

**Cost.** At most one needless empty line, after a line of changes that removed the last row.

**Test.** `ResultReaderTest.afterALongSlideAnEmptyResultIsSkippedOnlyIfNothingIsHeld`.
