# Spilling open slides

## The problem

[Held slides](held-seconds.md#the-heap) were packed on the heap, and each snapshot copied them. Ten minutes of Voltline sent newest first did not fit a 2 GB heap. A `lateness` of fifteen minutes passed the limit on open readings.
Spilling had been left out for two reasons: a snapshot must name files that its receiver lacks, and a damaged file would stop a close.

## The design

**Spills are a feed.** The log decides when a slide's [runs](runs.md) go to disk, so spill number N holds the same readings at every replica. Copying, repair, scrubbing and the wait before a snapshot is taken are then those of blocks, and there is no second protocol.
A spill is dropped at the second snapshot after its slide has closed.

**No replicated decision reads a spill.** Applying an entry cannot wait for a repair, and must give the same result everywhere.

- The bitmap of keys stays on the heap, so a key's first reading in a slide needs no file. That is nearly all of a backlog.
- A row that might match a spilled one gets no verdict. The leader searches its own copy, and proposes what is new again, with the number of the last spill that it has searched.
- A replica that has lost a spill at the close leaves a hole in its blocks, which is repaired like any other.

| on paper | why not |
| --- | --- |
| Each replica reads its own spill while judging | One damaged file halts a node, again at each replay. |
| Keep the Raft log until the hold ends | It is in memory, and a restart would replay fifteen minutes. |
| Spill whenever a replica is short of heap | The replicas' files would differ, and could not mend each other. |

The second round has a cost. A key's further reading, out of order, that reaches a spilled slide within a commit's time of its close came back `late`. So slides that are not held spill only
past 4 million readings, or a quarter of the room.

That still broke the promise that a reading within the lateness is never late, and a test that sends one 1 ms before the close showed it. For slides that are due within 2 s, the leader now searches before it proposes,
and the entry names those slides. They are not spilled again, so the search stays good. Searching every slide first would hold the loop for as many files as a backlog has seconds, and keeping
the slide open for the second entry would delay its result; neither was built. A row can still be late if two commits take over 2 s, or if it waits for a loan of `max_rate` across the close.

## A snapshot whose spills are gone

Three of 20,000 seeds at `2007bac9` (8109383, 8104424, 8114727) left a replica waiting for ever for "log entries that another replica holds". That is the old-disk guard's wording, so the guard and the new joint change
were suspected. Neither was at fault. The leader had begun to send a snapshot made during a hold. The hold ended, every peer dropped its spills, the receiver declined the snapshot for want of them, and the leader
sent the same bytes again. Blocks never had this fault, since their floor tells a receiver what it may do without.

A receiver now says that it declines, and the leader takes a new snapshot and sends that. Spills are also kept for one snapshot more: they were dropped before the new one was stored, so a crash could leave a stored snapshot without them.
Letting the receiver do without dropped spills was not built. It would count towards commits while the block might be on one disk.

## On real processes

Three nodes with 2 GB heaps and the sender shared four cores of a busy machine, with Voltline's tasks, at `99edbc7e`. After 70 s live the fleet was silent for 900 s. The backlog came in the order that lets nothing close: a tenth of the plugs
for all 900 seconds, newest first, then the next tenth. No live readings came meanwhile, and `outage.lateness` was 30 minutes so that the oldest second was still open. One run:

| | |
| --- | --- |
| readings | 360 million in 27 s, none refused |
| results of `outliers_1h` | all 900 exact with 400,000 readings each, the last 26 s after the drain. Their rows were not checked. |
| most heap in use after a collection | 590 MB |

In the simulation, each node loses its disk in turn during a hold, and every result is checked. Without the copying of spills that test never gets its results.

Bitmaps take an eighth of a byte for each key and held second, and snapshots have them, though full ones pack to almost nothing. Ten million plugs for fifteen minutes would need 1.1 GB, so such a fleet is still pushed back.
