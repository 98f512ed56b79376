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

## The rows that had already left

Stopping the replica was not enough. Feeds hold changes, so an odd row stayed in a node's view until it changed again or the next base came, up to five minutes later. It stayed in a subscriber's or a webhook's own copy for good. Nothing told anyone.

Now a replica tells the controller when it has cut its feed, and when a tie begins or ends. That lists the doubt `differed` for the task, and for each stream that is made from it or from the vertex. One fact then does three things:

- **Views go.** Nodes end that task's subscriptions and drop its views. The merges at the control nodes and the inlets of readers load their rows again, as after a gap. The SQL port subscribes, so it needed nothing.
- **Results say so,** from the last slide that was agreed until 3 s after the report, and at least in the task's next result. Readers inherit it.
- **Copies are replaced.** The Java client already asks for all rows when its last result comes back with another label, so each report lengthens the doubt. A webhook now does the same.

| option | outcome |
| --- | --- |
| Waiting for two replicas before a result is sent | Not built. With one node lost or slow, every result would wait for the slower of the other two. |
| The doubt in headers alone, [as the others are](labelling-doubts.md) | The results that matter are decided by then. So this is the one doubt that changes a label, which is true to the case: the rows changed too. |
| Reloading the views, and sending subscribers the changes | Enough for one who stays on that view. One who moves to another, or comes back, builds on a result that was not the one it had. |
| Carrying it in the survey | Up to 2 s later, and it needs a rule for what has been heard. A call that is repeated until it commits needs none. |
| Working out each reader's last affected result | Needless. Every stream downstream is in doubt up to the present, and later headers inherit from there. |

That was too short after a tie. Nobody cuts a feed then, and a third replica that returns copies either side's changes. So once the odd node had been emptied, as the manual says, a sound one served the odd rows as exact, with no doubt, until the next base. A tie's doubt now reaches that base, up to five minutes on. A tie that a vote soon ends pays that too, since its start cannot know.

A replica's preview of a base slide was a second copy of its rows, which the cut had left. An outvoted replica no longer answers from it.

`OddReplicaTest` changes a constant in the plan on its way to one simulated node. Subscribers got the odd rows, and then the error, the doubt and the right rows.

## What stands

- It detects, and does not prevent. The odd rows can reach subscribers with no doubt in the second or two before that (`noSubscriberGetsThemWithoutADoubt`). A subscription that has ended by then, or an SQL query, is not told.
- Digests and unsent reports are on the heap. If the odd node stops before it is found out, nobody learns.
- In a tie nobody knows which rows are odd, so either may be served, with the doubt.
- A derived stream keeps the wrong rows that it has saved. Its tasks have the doubt for as long. An alert that those rows raised or cleared stays so after its doubt has ended.
- Counts and blocks are not compared. A partition's `Agreement` covers its saved rows and keys.
- In a backfill, replicas that are over 16 values apart are not compared until they meet.
- A tie whose slide is already safe cannot be broken by a third that was down, since that one copies the slide.
