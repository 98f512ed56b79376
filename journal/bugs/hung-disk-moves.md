# A move to a node whose disk hangs was never given up

**Found by** an independent test of the operator's tools. A newcomer's disk was frozen, and a drain never ended, with every status 200.

**Cause.** The controller took a node for lost only by its pings, which need no disk. The status leaves out copies in transit, and the newcomer had no others.
For the same reason, the replicas of an old member whose disk hung were never rebuilt.

**Fix.** `DiskWatch` writes an empty file every 10 s. If that takes 10 s, the node's status and its report say so, and it is given no new replicas.
After 2 more minutes it counts as lost: moves to it are given up, and its replicas are rebuilt.

**Not chosen.** Late reports alone cannot tell a hung disk from an overload, and a node that holds nothing reports on time, so it would be chosen again.

**Test.** The last two cases of `BadDiskTest`, both seen to fail before.

**Cost.** One small forced write every 10 s.

Fixed in 7c1c5f8d.
