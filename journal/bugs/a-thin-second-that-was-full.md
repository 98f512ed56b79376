# A check wanted a full second held

**Found** by seed 370 of the simulation, once a fix elsewhere had changed every history. `ThinSecondsAreHeld` saw a `late` reading in a second with 568 readings at its partition, where 707 were usual.

**Cause.** The check was wrong. That partition had already refused a reading of that second as `over_rate`, with the stream at 912 of 1,069. Such a second takes no more, and no second is held for readings that it would refuse. `ShortSecondsAreHeld` knew that, and this check did not. My first guess was the young fleet whose fall shows only over all partitions. But the leader's roll had no counts at all, which only a full second gives.

**Fix.** The check passes over a second only at a partition where a sender was told `over_rate` for it. That is narrower than its sibling's excuse, which covers the seconds around it and every partition. The product, the seed and the workload are unchanged.

**A second reader** found the old check wrong, and the new one as strict for what is promised. It ignores whether the `late` came before the second was full, as its sibling does. An `over_rate` whose reply was lost could still fail it falsely.
