# Tickets for calls that hash alike

**Found** by an independent test of names and bounds. With one ticket, deleting `feeder_an` and then `feeder_c0` gave 200 twice, and left the second.

**Cause.** A request's id was its ticket's plus the `String.hashCode` of the call.

**Fix.** The id is 64 bits of the SHA-256 of both. A call that is repeated across the upgrade counts as a new one.

**Still open.** A repeated delete of a task lacks `gives_up`, which is made from the present manifest. It belongs in the receipt.

**Test.** `ClusterApiTest.aTicketTellsApartCallsThatHashAlike`.
