# `apply` accepted more partitions than the cores could keep up

**Found by** a reading of our own notes. Applying 500 partitions to three one-core nodes ended in 503, since the node that was asked lost touch with the others.

**Cause.** Each replica polls, probes and closes slides several times a second with no readings at all, and `Capacity` weighed only heap and files.

| partitions on three one-core nodes, 2,000 readings a second, one run each | `apply` took | slowest answer | a core's use when idle |
| --- | --- | --- | --- |
| 128 | 4.6 s | 1.2 s | 30% |
| 256 | 9.2 s | 4.2 s, with 503s, at a lateness of 5 s | 47% |

**Fix.** A node may hold 128 partitions for each core of the smallest node (`f6c3071a`). Surveys carried the cores already. Only growth is refused, so a cluster that is past the limit opens and runs as before.

Nodes on one host each count all its cores, so they are taken to share them. That is too strict for nodes that are pinned apart, which cannot be told from here. The limit is never under 64.

**The fix's own bug.** It also applied to drains, and shared a host's cores among all members. An independent test found that a node on one machine could not be replaced: each node that was added, as the refusal advised, lowered the limit.
Sharing among those that stay would still have kept a cluster that is past the limit from swapping a machine. So a drain is not held to this limit (`e74a2700`), and can leave a cluster past it.

**Tests.** In `CrowdingTest`, `partitionsThatTheCoresCannotKeepUpAreRefusedAtApply` was the test that showed the bug, and now expects the refusal. Two more run a stream at the limit, and restart nodes that are past it.
The one at the limit charges 0.5 ms a step, where the first charged 5 ms and a real one takes under 0.1. A second reader saw it refuse nothing at 1 ms, 156 readings at 2 ms and 712 at 5 ms: the limit does not protect cores that much slower.
`CapacityTest` and `NodeSizeTest` have the rules. The simulated nodes of `CapacityTest` now have 16 cores, so that they still reach the other limits.

**Cost.** Some manifests that worked are refused, such as 43 streams of six partitions on three two-core nodes. The limit was not measured on more than one core, and a node's main loop is one thread however many it has.
