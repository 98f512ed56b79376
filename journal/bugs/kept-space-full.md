# One client could block every device for a day

**Found by** a review of [how messages are kept](../decisions/kept-messages.md).

**How it showed.** Once any client had filled the space for refused messages, every 3.1.1 device got no PUBACK for its next late reading. When its window was full of those, it sent no more.

**Cause.** The space was first come, first served.

**Fix.** It has a reserve of 64 MiB more, of which a client may take 64 KiB an hour at a node. A batch already names the size of its space, so the reserve is
only a higher mark, and no format changed.

A client that is refused faster than that still waits, as does a fleet that fills the reserve. That is the promise: a message is kept, or not acknowledged.

**Cost.** Up to 64 MiB more on three disks.

**Test.** `KeptMessagesTest.aClientThatHasFilledTheSpaceBlocksNoOther` failed before.
