# Tickets for calls that hash alike

**Found** by an independent test of names and bounds. With one ticket, deleting `feeder_an` and then `feeder_c0` gave 200 twice, and left the second.

**Cause.** A request's id was its ticket's plus the `String.hashCode` of the call.

**Fix.** The id is 64 bits of the SHA-256 of both. A call that is repeated across the upgrade counts as a new one.

**A repeat got another reply.** An independent test of everyday use saw a repeated delete lose its `gives_up`. The HTTP layer made that from the present manifest, which no longer had the task. The controller now makes it as it deletes, and keeps it in the receipt. Older receipts have none.

**Test.** `ClusterApiTest.aTicketTellsApartCallsThatHashAlike`, and `ChangingStreamsTest.aRepeatedDeleteGetsTheSameReply`, which was marked as failing.
