# A new copy votes before it is whole

## The problem

At 40 million plugs, a lost node's partitions had their voters back [after six minutes](scattered-replicas.md). A copy got its vote only once it had all its history and had loaded its windows, though a vote needs neither.
All that time one more loss, or one slow voter, stopped the partition.

## Options

| option | verdict |
| --- | --- |
| Make it a replica early | Not built. Readers, marks, roles and the node's health all take a replica for whole, so each would need an exception. Its node would also answer 503 while it filled. |
| Seat it once a survey says that it follows the log | Not built. It costs two surveys and a field, to repeat a check that the leader makes before any promotion. |
| **Leave the replicas as they are, and change only who is to vote** | Chosen. A move that makes up for a lost copy is *seated* from its start. The copy stays in transit, so nothing reads or counts it, it loads at the background's pace, and the lost node's copy is kept. |

A copy that is added to an odd number is not seated, since it would only raise the majority.

## What that needed

- **It may have the longest log.** If it never stood, the whole replica beside it could not win. So it stands when a candidate is behind it, or 3 s after its turn, and hands over to the first voter that has its log.
  It takes readings until then. Refusing them would gain nothing: an emptied node can lead with holes too, and whatever needs an old block is told to ask again.
- **The lost node may return.** It has no vote then, so it cannot catch up. The move is called off, since it lacks only what it missed.
- **The new node may be lost too.** A placement names one extra host. Whichever of the two still has the vote stays a replica, and a third node replaces it.
- Large partitions used to wait until the most endangered were whole. Now they wait only until those have their voters.

## Checked

`FillingVoterTest` has the network withhold the history. It then takes a second replica, leaves the new copy with the longest log, brings the lost node back, removes it, loses the new one, backs up and reads the past.
Forty seeds of restarts, emptied disks, pauses and splits lost nothing. There the copy has its vote 4 s after the decision. That is the simulation's time, with a small snapshot: **it has not been timed at 40 million plugs.**

## What is left

A partition still has one move at a time. One that has lost two copies gets its fourth voter at once, and its fifth only when the fourth is whole.
A node also fills four copies at once, and a fifth waits for its vote. Value ranges have no votes, and the control group's copies still vote only once they are whole.

## The first second of a rebuild

Four nodes and their sender shared three busy cores, with 60,000 plugs and no AOT cache, and one node was frozen. All 24 copies voted within 4 s of the decision, and were whole within 6. No answer was wrong.
But the close after the decision took 1,801 and 779 ms in two runs, and 568 in one run of the build before. The simulation shows no wait there, so it is probably cold code and snapshots on full cores. It was not traced.
