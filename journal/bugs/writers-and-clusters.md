# A writer saved into another cluster

**Found by** an independent test of the Java client and the Kafka plugins under faults.

**How it showed.** A node was drained and removed, and its address given to a node of another cluster with the same manifest. At the first cluster's next failover, a writer
that had been open all along was told `SAVED` by the second, in every run; in most, the first lost those readings. And a writer that outlived its cluster saved `power`
readings into `water`, in a new cluster on the same ports that had declared the two in the other order. The Kafka sink committed its offsets in both cases.

**Cause.** A batch named its stream by id, and every cluster counts ids from 1. Nothing in the protocol named the cluster. The client never forgot an address, and it took
a route from whoever answered, so one stranger's reply taught it all the other cluster's nodes.

**Fix** (`85b99068`). The id that a route gives now has random bits of the cluster's id above the stream's own (`ScopedId`). The node checks them on every batch, and answers
`misdirected`. The client passes over such a node for as long as the connection lasts, takes no route from it, and forgets addresses that have left the cluster and no longer work.
When every address is foreign, sends fail with `NOT_FOUND`. While even one is merely dead it goes on trying, since its cluster may yet come back there.

**Why in the id.** The first plan was a new field, and so a new version of the frames. But a sender only ever repeats the id that it was given, so marking the id protects
released clients and other people's senders too, with no change of format. A released client takes `misdirected` for a bug and fails the send, which loses nothing.
An id with no mark is still taken, so that a writer that is open across the upgrade goes on; it is protected once it is opened again.

**Tests.** `OtherClusterTest`, whose relays pass addresses from one fake cluster to another. With the node's check and the mark taken out, both writers' tests fail.

**Cost.** Eight more bytes for each batch.

**The same mistake elsewhere.** Subscribers named no cluster either: see [resuming subscriptions](resuming-subscriptions.md). A request over HTTP or MQTT names its stream
by name at an address that the user gave, and holds no id to go stale.

A cluster that is restored from a backup keeps its id, which [needed a fix of its own](restored-ids.md).
