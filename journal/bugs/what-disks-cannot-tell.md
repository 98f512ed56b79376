# Open bugs where two histories look alike, and some where they do not

None of these was fixed. No code was tried: the arguments are on paper.

| bug | the two histories | marked test |
| --- | --- | --- |
| J11 | All nodes stop and start. Or they stop, run on, and all disks go back to that stop. Every byte is the same, and refusing would refuse every restart. Only a witness outside the cluster could tell. | `DoubtfulDisksTest` |
| J48 | R crashes beside a dead C. Or R and C acknowledged a reading behind a cut, and R's disk went back. See [the guard](../decisions/restart-beside-a-dead-voter.md). Waiting is the side that is never silently wrong. | `DoubtfulDisksTest` |
| J49 | Two disks go back, and the third is whole. Or it was cut off just before the two acknowledged one more reading. | `DoubtfulDisksTest` |
| J21, and perhaps J72 | Up to the stamp, a commit that takes 2 ms looks like one that takes 12 s. A correcting entry [moves the gap to itself](late-commits.md). J72 was not traced. | `LateCommitTest` |
| J12 | Two control nodes published an approximate result while the third was cut off, or they died first. Only they stored it. On more than three nodes, further copies could narrow this. | `LaggingSurvivorTest` |
| J26 | A node that is cut off refuses ten requests, or gets none, and its disk is then destroyed. No other node has heard of either. A node in touch could wait for a second disk before each refusal, which was [decided against](last-counts.md). | `RecordTest` |

That covers the first case of each. Their other cases, and the bugs below, are not shown to be impossible.

- **B72.** A group that is newer than a clean stop has no farewell. The keeper of the node's farewell for the control group could vouch that it never took part. But that keeper need not hold the new group, and if both peers may vouch, the model elects two leaders. It needs one keeper for each node, and a new model. `RestartBesideADeadNodeTest`.
- **B46.** Holding back new keys in a child that is still importing only moves the threshold, unless it starts at 194,303. Under a manual clock it would also stall the sender that has to move the clock. The [lease](imports-past-the-key-limit.md) is still the way. `ImportedKeysTest`.
- **J26.** Nodes would have to keep a deleted stream's counts until the record has them. `RecordTest`.
- **J45 and J53** got no new attempt, for want of time.

Three of these were fixed later: [the clean stop](group-newer-than-a-clean-stop.md), [a deleted stream's refusals](refusals-of-a-deleted-stream.md) and [the stalled heir](heir-that-never-worked.md).
