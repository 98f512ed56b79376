# One old row failed a whole send after any resend

**Found by** an independent test of the ways in which readings come in (B66).

**How it showed.** One meter's clock was an hour slow, and a node paused for 2 s. `surety ingest` ended, and 40,800 of 78,000 readings counted.

**Cause.** A partition cannot say whether a row older than `remember` is saved. After an unanswered attempt, the client took every such row to be in doubt.

**Fix.** A row is remembered for `remember` from when it was saved, at least. So the client asks for the stream's clock after such a verdict. If less than that has passed since its first attempt's sighting, none of its attempts saved the row, and `late` stands.

Judging by the row's age at the first attempt needs the stream's `outage`, which a client does not know. Its own clock says nothing of a manual one.

**Cost.** A round trip for such a batch. A send still fails if its resends outlast `remember`.

**Test.** `StreamWriterTest.anOldRowIsLateIfTheResendTookLessThanTheStreamRemembers` failed before. Two tests of the doubt now move the clock. The first script counts 78,000.
