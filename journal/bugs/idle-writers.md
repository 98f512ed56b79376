# An idle writer was stranded when the nodes were replaced

**Found by** an independent test of the Java client and the Kafka plugins under faults.

**How it showed.** Three nodes were added and the first three drained and removed, while a writer had nothing to send. Its next reading got no verdict, though the cluster served.
The Kafka sink, which never gives up, stayed RUNNING.

**Cause.** A writer asked for its route, which lists the nodes, only while it had a batch in flight.

**Fix** (`85b99068`). It asks every second for as long as it is open. That alone was not enough: it always asked the node that had last given verdicts, which for an idle writer never changes,
and a node that has been removed but still runs answers pings and nothing else. So a question that brings no route goes to the next node.

**Test.** `OtherClusterTest.anIdleWriterFollowsItsClusterToNewNodes`.

**Cost.** One small request a second from each idle writer.

**Limit.** A program that is itself stopped or cut off for the whole replacement knows only the addresses that it was given. Those are never forgotten, so a name that follows the cluster works.
