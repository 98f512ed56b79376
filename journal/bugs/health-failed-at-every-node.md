# A revision, a new task or a replay made `/health` 503 at every node

**Found** by two testers of 0.4.0. The nodes were well, but a load balancer would have had none left for 11 to 40 s.

**Cause.** `/health` excused only shortages of heap. Any operator that had yet to reach the end of its input counted, though all replicas load at once.

**Fix.** Operators count against `/health` only for a node's start. Once the node has caught up, their loading and copying, derived streams, a busy worker and a controller that is slow to report do not. I had left the controller in at first, and on crowded cores the tester's script then still saw all three nodes fail. Before that, a part is excused if its task has no result or is warming up, or once it has loaded and reached its feed's safe mark. Logs, blocks, the disk, the majority and rows that differ always count. `serving` is as strict as before.

**Rejected.** Comparing each part with the safe mark at all times. In a backlog each node is the slowest at something, so all would fail again.

**Left.** After all nodes start at once, each is 503 until it has loaded its windows. A node cannot tell that from a mark which is merely old.

**Tests.** `HealthTest`, which slows the simulated workers, and so is no race.
