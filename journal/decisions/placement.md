# Moving replicas without losing a copy or a ceiling

> **Overturned in part.** Parts are now [weighed by their readings](harmless-controller.md), and not by measured CPU.

## The problem

The first controller replaced a replica by rewriting its list of nodes. That is fine for a dead node. For a live one it
deletes a good copy, and a vote, before the new one exists. Reading the code showed three more hazards:

- A reader asks one replica for the next slide, and waits 1.3 s before asking another. A copy that is still filling, or
  that has left its group, would hold a result up by 0.3 s.
- The `safe` mark says that slides are on two disks, and inputs are dropped on its word. One of those could be the disk
  that is about to be emptied.
- A node finds the controller from a list on its disk. Once the control group can move, that list can be wholly stale.

## Options

These were weighed by argument. Only the last was built.

| | why not |
| --- | --- |
| List four replicas during a move | Every reader, and the `safe` mark, would need to know which of the four to leave out. |
| Swap the list, and let the old node delete its copy when its group drops it | The group drops it once the new one votes, which is long before that has the history or the operators. |
| **Three serving replicas, plus a move that names one extra host** | Readers and marks are unchanged. Only hosting and group membership see the fourth node. |

Each step is a committed change to the map, so a new controller carries on from it. Giving a move up is the same last step
with its two nodes exchanged. A node's word that it is ready counts only if it knew the marks of the survey before, and has
forced its feeds since it said so. A node whose controllers stay silent asks any node for its copy of the state.

## Balancing

A node's measured CPU is a bad thing to balance. It rises on the node that is loading a new replica, which invites moving
that replica away again. So a part has one weight, the smoothed mean over its ready replicas, and a node's load is a sum of
weights. A move needs a gap of 1.5 times the part, so it always narrows the gap.

## What was measured

`ScalingTest`, in the simulation, with every row checked. Growing from 3 nodes to 6 leaves replica counts within one of
each other, and nothing moves in the 90 s that follow. Draining and removing all three founders, the control group with
them, misses no ceiling. Drains also survive pauses and power cuts followed by a lost disk.

On real processes, in `surety bench ramp` at 120,000 readings a second with a 60 s window, three new nodes took nine
partition replicas in 25 s. The strict task was never late. With Voltline's manifest at 20,000 readings a second and
only seconds of history, `surety drain` emptied one node of four in 12 s. None of the 22 results of `outliers_1h` that
spanned the drain, the stop and the removal was late; the slowest took 523 ms.

## What went wrong

- **Workers were handed out in turn.** After some parts had come and gone, a node could have its partitions on one worker
  and its idle ranges on the other. A new part now takes the worker with the fewest of its like. Parts still never change worker.
- **A move counted against a node's health.** A node would have answered 503 while a copy that nothing relied on was filling.
- **One move took 50 s where the others took under 20**, in a ramp that had gone far past capacity. It finished once the
  old nodes had CPU again. Which of the three replicas was not ready is not known.
