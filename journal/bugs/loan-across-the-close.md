# A row that came on time was late, because it waited for a loan

**Found by** reading the code during the redesign, which did not mend it.

**Cause.** A row past its partition's share of `max_rate` goes through the log a second time, after a loan. If the slide closed in between, the row was `late`. Its lenders had closed too, and so had nothing to lend.

**Fix.** A slide in which a row was deferred stays open until the leader has answered every batch that arrived by then. Each entry says how far that is, so a new leader frees the slide with its first.
Rows that come after the slide's time are handed back until it has closed: one of them may be a copy of a row that is still waiting. A partition lends from its last three closed slides.

Answering 503 in place of `late` would have been simpler, but the resend is late, so the reading is lost all the same. The leader cannot keep the slide open by itself, since the entry that closes it may be proposed before the deferral is applied.

The first version let a stream with `outage` take late rows for a slide that only a loan kept open. A directed test showed that, after `OnlyShortSecondsAreHeld` had failed one seed with loans. That seed ran on an uncommitted tree, and was not replayed.

**Cost.** A result waits for loans that cross its close: a round trip, or about 2 s if lenders do not answer. Each entry is 8 bytes longer.

**Test.** `ChangingTermsTest.aRowThatComesOnTimeIsSavedThoughItsLoanComesAfterTheClose`.
