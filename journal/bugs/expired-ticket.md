# An expired ticket was told to come again for ever

**Found by** an independent listing of the manual's promises.

**How it showed.** A ticket goes with every attempt, and 503 means "send it again". After 256 later changes the ticket got 503, each time.

**Cause.** The receipts are gone, so the outcome is unknown, and 503 was our only word for that.

| option | why not |
| --- | --- |
| 412 `stale_ticket` | Every released client then takes a new ticket by itself. A deletion that had been made would be made again, to a later stream. |
| A new code | Released clients do not know it. |
| 409 from the controller | A caller with no ticket of its own would lose its 503, though its next attempt can succeed. |

**Fix.** The HTTP port answers 409 if the request brought the ticket, and the detail says to check the outcome. The Java client stops at once, and throws `unavailable` as before.

**Cost.** The client of 0.3.0 throws `conflict` at once, where it threw `unavailable` after its patience. The failure is known by its detail.

**Test.** `ClusterApiTest.anExpiredTicketIsNeitherSentAgainNorRenewed` failed before.
