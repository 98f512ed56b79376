# One tick, and batches that are earned

## The problem

Live, the cost follows entries and not readings. At 400,000 readings a second three nodes slept 4,650 times a second. Each partition's batch left the client on its own timer,
and so had its own wake-ups, envelopes, forces and commit notice. Flat out, the client's cap of 16,384 rows a batch (`3173bad9`) had cost a seventh to a fifth.

## What changed

| change | why in this form |
| --- | --- |
| A batch may grow to 65,536 rows, once its partition has answered sixteen times as many with no resend. | A plain revert would bring back the [cold start](cold-start-and-many-partitions.md) that the cap mended. A cold or struggling cluster never earns more than the old cap, and one resend goes back to it. |
| The log is forced on the thread that wrote it. | That thread starts no write until the force ends anyway. |
| A client's lanes tick together. | The [redesign](the-redesign.md) made every batch wait for the node's tick, which doubled the acknowledgement's delay until the client aimed at it. A lone sender's batches hardly ever linger at the leader, so its own tick lines the partitions up, and the protocol is unchanged. Many senders gain nothing. |

## What lost

Leaders that linger until a tick of the wall clock (the commit "Send and propose all partitions' batches on one tick") would line up many senders too. But `CrowdingTest.savingGoesOnWithinCapacity` then saved 388 batches a second of 400.
A linger that starts at the last entry stretches when the worker is busy, and a fixed tick does not, so a nearly full worker paid for more entries.

Entries that only add readings need no commit notice, since the next append or beat says as much (`c3457280`). With that, the low task in `LoadingSourceTest.replicasThatHaveLoadedGoOnComputing` stood still for 20 s, so it was taken out again. The cause is not known yet.
