# One nearly full disk stopped a third of a stream

**Found by** an independent test of storage. With 200 MB free on one node of three, that node's partitions answered 429 without end, and every status was 200.

**Cause.** A leader refuses readings when its own disk is low, and nothing made it give up the lead. The refusals kept the disk from filling, so the node never exited either.

**Fix.** `DiskWatch` tells consensus that the disk is low, and followers say so in their pulses. A low leader resigns if a majority without it has room, and a low follower is not handed the lead.
If two or three disks are low the leader stays, so tasks and streams can still be deleted. The refusal names the node. Balancing moves nothing to such a node, and a rebuild or drain prefers another.

**Not chosen.** Forbidding a low node to lead would leave no leaders when all are low. Counting a low disk as slowness would have logged a false reason, and hidden real slowness when all are low.

**Test.** The first two cases of `BadDiskTest`, both seen to fail before.

**Cost.** One byte in a pulse. The low node goes on following, so it now fills up and exits where it used to stay nearly full.

Fixed in 7c1c5f8d.
