# A writer's notices waited behind its large send

**Found by** a tester, with no fault. On a 4 Mbit/s uplink, a send of 150,000 rows took 3.8 s, and readings that the writer had taken 2.5 s before their close were all `late`.

**Cause.** Notices shared the batches' sockets, and a large send fills the one to every node. A node answers a half-read frame with pongs, so it looked alive, and it gives no notice for a batch that it has yet to read.

**Fix.** `NoticeLinks` keeps sockets to two nodes for notices alone. They are opened with the first route, since a notice has no time for a handshake. One is replaced only when it breaks: closing a slow one would discard its notices.

The tester's trial opened one to each node, when first needed. That doubles a client's sockets and threads in a large cluster, and puts the handshake on a link that is full.

**Test.** `NoticesTest.aLargeSendOnASlowUplinkHidesNoNotice` loses 11 sends without those sockets. It plays a real writer against a model of the nodes, so the released client was not run under it: each part of the change was taken out in turn.

[On real nodes](../measurements/the-writers-scripts-again.md), the tester's script and its control pass.

**Cost.** Two sockets, four threads and two pings a second for each client. No format changed.
