# Who votes while a replica moves

> **Overturned.** A move is now [one swap under joint consensus](own-raft-core.md), which has no gap.

## The problem

The audit cut one zone of three while a cluster was growing, and no exact result came for the 49 s of the cut. With three zones a replica can move only within
its zone. The newcomer voted as soon as it had the log, and the old replica until the newcomer had its history and operators too. For all that time one zone had two votes of four.
`ScalingTest` loses the zone 0 to 7 s into a drain, and all eight cases stopped.

## Options

| option | why not |
| --- | --- |
| Take the old vote first, and then give the new one. | With two voters, the loss of either other zone stops the group. |
| Joint consensus. | The only one with no gap. MicroRaft changes one member at a time. |
| **Fill as a learner, then promote and remove back to back.** | Chosen. |

A leader never removes itself, so one that is leaving hands over first, and its heir makes both changes.

## Two mistakes

- The heir had to be warm, and a node is warm only once it votes in all its groups. Two moves then waited for each other: one seed in 201. A leaving leader now takes a cold heir if it must.
- I thought the gap too short to meet, and the test met it. A newcomer counted as responsive for 120 ms after it had died, and was promoted 35 ms into that. The removal also waited 40 ms for the
  next beat. Now a promotion follows the newcomer's own message, and the removal follows the commit.

What is left is those two commits, once for each move.
