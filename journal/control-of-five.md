# Five control nodes

## The problem

A cluster of 1,000 nodes stopped when two particular ones were down. The control group had three members at any size, though from seven nodes a majority of nodes outlasts any two.

## Founding five, or growing to five

| option | outcome |
| --- | --- |
| Found large clusters with five | Not built. A group's founders are derived from the stored identity, so old data would need a second rule, and a cluster that grows would still need the third way. |
| **Found with three, and let the controller add two** | Chosen. New, grown and upgraded clusters take one path. It is done in the first surveys. |

Shrinking reuses a move's last step, with no newcomer, so the old copy goes only once the rest agree that it has no vote.

## What assumed three

- A rebuild waited for *all* other replicas, so with two lost neither was replaced. It now needs a majority.
- A move that saw another lost replica turned to that one. With two lost it would have turned back and forth for ever.
- A replica could skip to a snapshot if two peers held the results. That is now a majority.
- Zones were counted. Five replicas in three zones can be 3, 1, 1, so the measure is now pairs that share a zone, which is the same order for three.

## Five are not enough

Two control nodes can also be two replicas of one partition. The first three founders were neighbours in the ring, so they always were.
With seven nodes nothing can be done: if no part has two of the five, the other two nodes hold everything. From 15, each control node can have two partners of its own.
So from 15 the ring spaces the control nodes out, and after growth the control group moves, since it has no hour of history. `ControlGroupTest` kills two of 15, and every result is exact and on time.

On real machines that separation was too eager. Ten nodes joined during a rebuild, and four control replicas moved before any partition had spread. The controller changed with them, and forgot that a
node was lost, which put off the last of the rebuild by 2 minutes. It now waits for a minute with no move and no join. The next run lost 3 minutes in the same way, so a new controller now takes the silence so far from the record.

The guard against old disks still waits for every other voter, which is now four. Hearing three of them would cover forgotten entries, but not a forgotten vote for the silent one.
