# Readers of history delayed live subscribers

**Found by** an independent stress test. On one-core nodes with an hour of results, 100 readers of old results at one node, or 1,000 over three, made a live subscriber up to 6 s late.
Its results were labelled as on time, since a label is the same everywhere.

## Causes

A live result queued behind the readers' work at four places.

1. **The results loop** ran every view's and subscriber's steps in order of arrival.
2. **Workers and the control loop** served reads of old rows and headers as they did new ones.
3. **Each new subscription commits a barrier,** and each commit queued an update at every replica on every node. Hundreds of readers that started together took the time that is kept for ingest.
4. Nothing ended a subscription whose node had no time to write it.

## Fix

- A view or subscriber that is over 16 results behind runs as [upkeep](low-priorities-crowd-out-a-high-one.md), and so do reads that are over 16 slides behind. Live ones run at their task's priority.
  At a worker those reads have a lane of their own, so they cannot hold up the forcing that a survey waits for.
- A replica takes only the newest state. Past 20 barriers in a second, they are shared, 50 ms apart.
- If a results loop has been too busy for a task's priority for over 2 s, its subscriptions end with `unavailable`. One long step does not count, as it may be that subscriber's own first line.

## Tests

`HistoryReadersTest` and `WorkerTest.readersOfHistoryHoldUpNoUpkeep`. An earlier try in the simulation showed nothing, with 1,000 readers: it charged no time for a results loop's steps. It does now.

The first test has 300 readers that keep starting again, at 2 ms a step. Each change left it failing until the last:

| with | the worst live result, after its close |
| --- | --- |
| views and stored reads as upkeep | 2.7 s |
| subscribers' own steps too | 2.6 s |
| a reader that has finished no longer counted as live | 3.0 s |
| reads ahead as history too, in a lane of their own | 3.0 s |
| only the newest state for each replica | 1.4 s |
| barriers shared | 0.35 s |

We guessed wrong three times about that spike. Printing `decided_at` showed that the result was decided late, not written late, and counting steps by their origin found 1,400 updates in a second.

## Cost

Old results are read more slowly on a full node. After 20 subscriptions or manifest reads in a second, each further one waits up to 50 ms.
