# Notices that nobody heard, and a test of three new mechanisms

Someone who wrote none of it tested [copies that vote early](../decisions/voting-before-filling.md), [revisions](../decisions/revisions.md) and [a writer's word of progress](../decisions/a-stall-that-held-seconds.md), on a busy machine. So there are counts here, and no times.

## Readings refused although their sender was held up

Three real nodes, a stream with `outage` and a lateness of 5 s, and 300 keys whose readings were sent ahead, so that no second was short. Beside them one Java gateway sent four readings a second. Two nodes were paused for 7 s, six times a run. A *trial* is one pause of one stream.

The aim was the new client. **The wrong guess** was that the client of 0.3.1 would lose nothing. Both lost two whole seconds, offered 5 s before their close, within 0.2 s of the nodes' waking.

| cause | fix | trials that lost those seconds afterwards |
| --- | --- | --- |
| | none | 11 of 48 |
| A node with no majority refused notices, and was elected again as the others woke. | It takes them. | 2 of 84 |
| The 600 ms wait for unread notices began only if a leader looked while its node was out of touch. One that had stepped down never looked, and one that was paused may look too late. | The node itself remembers when it last lacked a majority. | 0 of 72 |

A later run added 72 trials with no loss, which is still few beside the second row. `SlowNoticesTest` has a case for each. Only a node that has lacked a majority for 1.2 s pays the new wait.

A third cause was found by reading. Notices went to a partition's replicas, and a filling voter is none. When it led for a moment it closed every awaited second. Now every host hears them.

## A writer overstated its progress

The same runs, after the first fix. The program waits for each verdict, and sends one reading at a time. These are its `late` readings of 435, leaving out those of the causes above.

| the program | first version | client of 0.3.1 | once mended |
| --- | --- | --- | --- |
| nothing odd | 0 | 0 | 0 |
| once sent a reading of the year 2100, which was refused | 25 | 0 | 0 |
| one device of four is 9 s ahead | 5 | 0 | 0 |
| a second thread sends new readings through the same writer | 12 | 0 | 0 |
| the lateness is 500 ms | 127 | 0 | 0 |

The writer took the end of the newest second that it was ever offered for how far its program had got. Three rows of a send guard against a wrong clock only if they come from different devices.
It now [claims no progress while a thread may be waiting](../decisions/a-stall-that-held-seconds.md). The last column is one run of that, in which neither client lost a reading in 72 trials. What it adds to results' delay for a sender of bursts was not measured.

## What held

- **Filling voters, simulated.** Fifty seeds cut links, paused nodes, kept the successor down until it too was replaced, and emptied a disk whenever the status allowed that. Every resend was a `duplicate`, and history and results were whole.
- **Filling voters, on five real nodes.** Just after a rebuild began, the lost node returned, alone or while its successor was emptied or killed. All 33,168 resends were duplicates, and 102 reads and 129 results were right. The copies were small, and the lost node was always back before long.
- **Revisions, on three real nodes.** Two runs of twelve revisions each, with a held second, a killed or paused controller, a restart of all, and a higher revision. The faults came before the switch was fixed in one run, and mostly just after in the other. Past reads from each node, a reading task and the SQL port agreed with a model. In the second run so did the Java subscriber, a webhook, and a backup begun just after a revision was applied.
- **`EXTRACT`** agreed with Python's zones to the millisecond at nine changes, among them Lord Howe's half hour, Apia's lost day and Berlin in 2099.
- The client of 0.3.1 wrote to these nodes throughout.

## Not tried

- Shared commits and filters cut from one pass had only the simulation's usual seeds. The new search for resent rows was read, and met only small blocks.
- `Mending.losesMajority` counts replicas, not voters. If a whole replica is removed during a fill, and the successor then starts empty while the third is behind, it may count the lost node as a holder and give no `gap`. That takes three losses, and was not reproduced.
- Revisions with joins, long slides or a split, and `status --wait` itself. The tests went by `can_lose`.
