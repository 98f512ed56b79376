# One stream's waiting bodies got another's readings refused

**Found by** an independent test of [the fix for saving past capacity](saving-past-capacity.md).

**How it showed.** A stream with a long lateness filled the heap, and its 1,200 senders kept retrying large bodies. A quiet stream beside it got 429 until 30,000 of its readings were late.

**Causes.** Bodies waited their turn for a quarter of their stream's lateness, holding the budget that all requests share, and nothing bounded the line.
The quarter for small bodies was taken of the budget's nominal size, though a full heap leaves less than three quarters of that.

**Fix.** A line holds at most twice what may be begun, and the quarter is taken of the room that there is.

**Cost.** A burst of more than 24 MiB of one stream's large bodies at one node gets 429 for the rest.

**Tests.** `LargeBodiesTest.aLineThatIsFullRefusesAtOnce` and `BodyTest.theyDoSoWhenReadingsHaveFilledTheHeapToo` failed before.
