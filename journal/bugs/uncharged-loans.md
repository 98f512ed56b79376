# Loans of `max_rate` filled the heap

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** One day of three sensors, sent in one request under `max_rate: 3` and `ahead: 1d`, got 503 at every try, and so did `/health` at every node. Of 467 MB in use, 63 were charged.

**Cause.** The borrower and every partition that it asked kept an account of about 750 bytes for each second, and nothing charged those. One round asked for all of a batch's seconds, which kept the loops until leaders resigned.

**Fix.** Accounts are charged, and take room as open readings do. With no room, a row that needs a loan gets 429, and a lender opens no account past its first 1,024, which held seconds may need.
A lender with nothing to give keeps none, and tallies are plain arrays, so an account takes about 250 bytes. A batch borrows for 1,024 seconds at a time, and the leader's notes of gifts are bounded.

**Cost.** A backfill that borrows for tens of thousands of seconds can outlast a node's 2 s of patience. It then gets 503, and each resend gets further.

**Test.** `RateLimitTest.aBackfillBorrowsInPartsAndItsAccountsTakeRoom`.
