# Webhooks

> **Overturned in part.** [A second node now stands by](a-standby-by-default.md) for each webhook.

An alert is a task that is usually empty, and to get it into a pager an operator had to write and run a subscriber. The aim: a task's changes in order and at least once,
through the loss of any node, at no cost to anything else. Only the chosen options were built, so the others' figures are arithmetic.

## Where the URL lives

A webhook's URL is often its secret. The catalog is on every disk, in every backup, and readable with the read token.

| option | why not |
| --- | --- |
| In the manifest, and blanked when shown | `GET /v1/manifest` would no longer apply back. Backups would hold secrets, and a copy restored on a laptop would page the real operator. Whoever may apply could aim a node at any address that it reaches, and a deny-list must then beat DNS rebinding. |
| In the manifest with placeholders, and an allow-list on each node | Two settings on each node, and a pasted secret still leaks. |
| **A name in the manifest, and the rest in a file on each node** | Chosen. With no file a node sends nowhere, and there is nothing to blank. It costs one file to hand out, beside the node's keys. |

Causes are fixed sentences, since the JDK's and the YAML parser's messages quote their input. `apply` checks the name at the node that takes it, so a typo is refused at once.

## Where the cursor lives

| option | cost |
| --- | --- |
| In the cluster's map | Each move writes the whole map, up to 2 MiB, and wakes every node's placement. |
| In a Raft group of its own | It must be placed, moved, repaired and backed up, for a few numbers. |
| **Beside the clocks and marks** | About 200 bytes for each webhook in every update of the control state, which is why there are at most 32. With none, the bytes are as before. |

A node commits all its cursors together, every 5 s if any moved: 0.2 commits a second, beside the survey's 0.5. A commit for each delivery would put a forced write between deliveries,
and a loss would still repeat one.

Results are never revised, so an id is only the webhook's id and the `window_end`. A new sender reads the cursor's own result and drops it, and so has the same changes as the old one.

## Who sends

Not the controller, by choice: a large result's rows should not sit beside the roots. The sender follows from the committed state: the node that last reported, or if that is down or draining, the next. So it needs no lease, and a node that
comes back takes nothing over. After six failures a node hands on, whatever they were. That one rule covers a missing file, a firewall, and a node with no heap for the rows.

A paused node may wake and post once more, which no lease could prevent. But every sender goes in order from a committed cursor, so each result's first arrival is in order, and anything else is a repeat.

## Falling behind

Holding results for a dead receiver would fill the disks, so `retain` wins. The sender goes on from the oldest result, sends it whole, and names what it missed, as the status does.
The oldest may expire while it loads, so each further try starts 1, 3, 7 ... seconds later. A sender is an ordinary subscriber: its lines are charged to the heap, and let go when the node needs it.

Leaving out every result with no changed row would have been wrong. A withheld row that never returns is settled only by the next complete result, so a change of `complete` or `level` is sent too.

## Measured

One run: three nodes and a Python receiver on loopback, sharing two cores of a busy machine.

| | |
| --- | --- |
| From `decided_at` to the receiver, for 86 changed rows | median 24 ms, worst 62 ms of 42 |
| A backlog of 2,000 results of 10 rows | 1.6 ms each |
| A backlog of 10 results of 60,000 changed rows, 818 kB | 52 ms each |
| `kill -9` of the sender, which was not the controller | 2.0 s with no delivery, then 4 repeats. A survey must notice, so expect up to about 5 s. |
| A receiver that hangs and one that answers 500, beside the first row's | Every result kept its contract. |

One request is under way at a time, so the limit is a result for each round trip: a receiver must answer within the task's slide to keep up. Batches would lift that, but the same result would then come under different ids.

That run found one bug: a webhook with no result to read kept showing an old failure to read them, since only a result cleared it.

A second run, with TLS, had a fifth of the homes fall silent, paused the sender for 12 s, and then killed every node at once. The rows that the receiver built up equalled all 203 results of two tasks,
with slides of 1 s and 3 s. Of 181 deliveries, 52 were incomplete and 7 were repeats.
