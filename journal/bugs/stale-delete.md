# A late copy of a deletion deleted a later stream

**Found by** an independent test of the Java client, with a relay that held up one link for 20 s.

**How it showed.** `ClusterApi.deleteStream` gave up on one node after 15 s, and succeeded on the next. The program declared the stream
again and saved 1,000 readings. When the link healed, the first copy arrived and deleted the new stream.

**Cause.** The node that read a request looked up the name, and made the request's id. So two copies at two nodes were two requests.
`deleteTask`, `advanceClock`, `apply` and `drainNode` had the same form, and `{"close": T}` looked up its stream twice.

**Fix.** A call begins by taking a ticket: an id, and the control state's version. Every copy carries it. The controller looks up the name,
answers a repeated id from its receipt, and refuses a name that was created after that version. The receipts already listed what each
manifest changed, and now list deletions too, so no stored format changed.

An id made by the client would not do. If no copy of a call arrives before the caller gives up, there is no receipt, and only the
version tells the late copy from a new call.

**Cost.** One more HTTP call for each change through `ClusterApi`, and one more commit for each `apply`, drain and step of a manual clock.
The map holds up to 256 receipts in place of 64. A program that retries plain HTTP calls must send a ticket to be as safe.
Removing a node takes no ticket, since it must work while there is no controller.

**Tests.** `TicketTest`, whose late-copy cases fail when the controller ignores the ticket, and `ClusterApiTest`, which fails with the released client.

**Commit.** `7e0762c`.
