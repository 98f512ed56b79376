# Testing two faults at once

## The problem

The random simulation destroyed data on one node at a time, and the audit stopped at six nodes. So neither could fail a cluster that promised to survive two losses and did not.

| option | outcome |
| --- | --- |
| Let today's seeds damage two nodes | Every seed would get other faults. And among so many overlapping ones, nothing could be required to go on. |
| Strike once every node has caught up, as those seeds do | It would never meet a move, a split or a raised setting half done. |
| **Strike as soon as any one status says `can_lose: 2`** | Chosen, as a mode of its own. It tests the very claim that an operator acts on. |

A seed has three rounds. Two nodes are held down, or one restarts beside a dead one, or two disks forget while two other nodes lag. The last leaves one copy, which may be away too: results may stop then, but nothing may be lost. A seed takes about 14 CPU-seconds.

## What the checks catch

`simulation/remove-safeguards 12 'in pairs'`:

| taken out | seeds that fail, of 12 |
| --- | --- |
| the third safe copy | 2, by `EverythingRecovers` |
| an honest `can_lose`: it always gives the setting | 1 by `TwoFaultsStopNothing`, 2 by `RestartsNeedNoDeadNode` |
| recovery on a quorum's word | 5 by `RestartsNeedNoDeadNode`, and 3 others |
| that this quorum works and has a leader | 1 by `AcknowledgedReadingsCountOnce`, and 3 others |

The races that [generations](restart-beside-a-dead-voter.md) guard against are left to the model.

## What they found

Nothing in replication: of the first 70 seeds, one failed, and twice, for reasons that need no second fault.

- `ThinSecondsAreHeld` judged each partition alone. After splits one had 3% of the stream, whose second was not short without it. The check was wrong.
- A stream that was 22 s old lost three quarters of its readings for some seconds, and two partitions closed them and refused the backlog. Only 89% of keys had shown a rhythm yet, so the count had to decide. But the stream's first seconds had four readings each,
  and those passed for falls that were usual. An ordinary seed met it at the same time, and [they no longer do](keys-that-owe.md). I first suspected roll calls to the dead nodes, but all nine peers had answered.

On seven real nodes that shared four busy cores, `audit pairs` passed all 42 checks through the 21 pairs. The longest delay was 0.5 s for a pause, 0.8 s for a cut, 1.8 s for a kill and 4.2 s for emptied disks, with two JVMs starting on those same cores.
`pairs-amid-changes` passed there too, and then failed on a quicker machine: it ended before its bulk load did, which was killed before it gave its count. Both scripts now go on striking until the load ends.
