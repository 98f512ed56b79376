# Rows that differ

## The problem

Readers take successive slides from whichever replica answers, so replicas must write the same bytes. Nothing checked that in production, and a rolling upgrade puts two binaries side by side.

## What was chosen

Each replica keeps the CRC-32C of its last 16 values of each feed of rows or of a vertex. Once a second, away from the close, it asks each peer for theirs in one call, and judges only itself. The cost is one checksum of the output, and nothing for a reading. It was not measured apart.

| what it finds | what it does |
| --- | --- |
| Two peers agree on another value | It cuts its feed back, drops its checkpoint, and copies theirs until it is restarted. Its status is 503, which stops a rolling restart. |
| One peer differs, and another agrees with it | Nothing. That peer finds itself outvoted. |
| One peer differs, and no third has the slide | It stops computing, and keeps its state and its files. So does the peer. A third replica's digest ends that, and so does the peer's restart. The peer's silence does not. |

A copied slide is no vote, or a replica that only stores would side with whichever it had copied. But a copy can be outvoted, and is then fetched again.

## What lost

- *Digests in the survey, and a decision by the controller.* It needs a digest for each slide of each feed in every survey, which is the message that grows most with a cluster, and new state in the map.
- *Cutting both feeds in a tie.* The safe mark may already have passed those slides. They would then be on no disk, and nothing computes a safe slide again.
- *Going on with the older release's rows in a tie.* That is a guess. The two may run one release.
- *Outvoting a replica that differs from two peers.* If all three differ, as an unordered map would make them, all would cut their feeds. The two peers must be seen to agree.
- *Halting the node.* It would take its votes and its other tasks along.

## How it was tried

`CrossCheckTest` has each row of that table. In the simulation a difference halts the node, and 150 seeds and 382 tests of splits, removals, restores, graphs and overloads found none.

On real nodes, a build that left out the rows of every tenth slide was started on one of three. It named the slide and both peers 0.7 s after that slide's close.

## What stands

- It detects, and does not prevent. The odd replica's rows can reach subscribers, labelled exact, in the second or so before it stops, and a node's shared view may keep them after that. Preventing it means waiting for two replicas, which gives up the spare that hides a fault. A doubt on those results would be the next step.
- A vertex's wrong rows may already have been saved in a derived stream.
- Counts and blocks are not compared. A partition's `Agreement` covers its saved rows and keys.
- In a backfill, replicas that are over 16 values apart are not compared until they meet.
- A tie whose slide is already safe cannot be broken by a third that was down, since that one copies the slide.
