# The promises of 0.4.0, checked

By someone who wrote none of the code. [An earlier check](the-promises-checked.md) covers 0.3.0's promises, so this one leans on what is new. Its recorder and checker share no code with the project but the Java client, and are not part of it.

## The record

Three real nodes, each with its own network and ext4 disk, ran Voltline's manifest and eight more tasks.

- **Load.** 440,000 plugs in 60,000 homes sent 426,000 to 429,000 readings in every second. One home had 4% of the plugs, and 2% of the plugs sent 4 to 12 readings a second. They came shuffled, with skips, stragglers, copies and churn. Three Java writers sent them, as declared senders. Each had learned over 134,000 key ids, one through handles.
- **Beside it.** 800 MQTT devices, a table that kept changing, and a stream whose manual clock ran through local days and months in three zones.
- **Truth.** Every row was stored with its verdict. All answers were computed from those, for every row of every result.

| | first | second | third |
| --- | --- | --- | --- |
| commit | `a9817733` | `9db16465` | `e0f666f9` |
| seconds, readings | 584, 250 million | 348, 149 million | 277, 119 million |
| during a rolling upgrade to a patched build | a revision of three tasks, a task started in the past, a kill, an empty disk, a cut, a power loss while a gateway was silent | the same without the kill and the empty disk | the same without the kill, and one node went back and forward again |
| outside it | a kill of the controller; a power loss of all nodes | | |

| promise | how it was checked | first | second | third |
| --- | --- | --- | --- | --- |
| A declared sender's readings are saved, backlog included, and none twice | verdicts, by identity | 251 M | 150 M | 119 M |
| Resends, conflicts, late and future rows get those verdicts | probes among the readings | 139,000 | 83,000 | 66,000 |
| Results come in order, and their labels are within the contract | Java subscribers | 4,383 | 2,630 | 2,325 |
| Rows are the true ones, across revisions and a backfill too | brute force | 115 M | 69 M | 55 M |
| Exact quantiles are true | ranks | 2,561 | 1,573 | 1,226 |
| Approximate ones are within their label | ranks | 518 | 306 | 261 |
| Rows are withheld, never guessed | results with such rows | 6 | 1 | 1 |
| Every node gives the same label, and a result never changes | HTTP subscribers; a last reading | 7,971 | 4,818 | 4,065 |
| The past is the saved readings | whole replies | 319 | 156 | 281 |
| One-off queries are exact, also over a revised task and local periods | whole replies | 105 | 51 | 82 |
| An MQTT acknowledgement is true | the stream, read back | 387,000 | 233,000 | 206,000 |
| A node that is cut off stops within 2 s | its subscribers | 1 | 1 | 1 |

**No reading was lost or doubled, and no answer was wrong.** The second record failed on one point: `finalize` got 409 with all members upgraded, because a starved node did not answer just then. So the new level's formats went unused in it. That refusal is safe and says why, and the recorder now asks again.

The checker can fail. Of 17 errors planted in the second record, from one lost reading to a median that is a milliwatt off, it caught each.

## Where features meet

All on small real clusters.

| tried | outcome |
| --- | --- |
| Random tasks over local and plain windows, joins and other tasks, with revisions, one-off queries, `from`, splits and deletions, through kills, pauses and empty disks | Six runs: 15,000 results, 11,000 more of alerts, 470 of queries and 50 switches, all right. Once, after a kill of all nodes, the cluster was not whole within 90 s. It gave every result in the end. |
| 1,200 MQTT devices at nodes that were paused so that they gather, through splits, a new column and kills. One message in seven had a bad row. | 71,416 messages. Each good row was saved once, and each bad one told. |
| Scoped tokens over HTTP, SQL and MQTT; a revocation that a paused node missed; an empty disk; a kill of all nodes | 279 checks passed, among them a revision that regroups under a key's token. In one run on full cores, a node's first SQL query had no answer in 40 s; the cause was not found. |
| A rolling upgrade to a build that counts wrongly | The node stayed at 503, and was right again once put back. Its subscribers got two wrong results first, which is a known issue. |
| The same while a third replica was away | **Wrong rows with no doubt**, once the tie's doubt had ended. Shown in the simulation, and [fixed](../decisions/rows-that-differ.md#the-rows-that-had-already-left). |
| An alert that such rows raised | **It outlasts its doubt.** Shown in the simulation, and open. |

## Also seen

- Under `senders: declared`, a writer that is being slowed keeps open every second that its batches name, even those that it has declared. A first recorder resent a few rows of random old seconds in each batch, and on starved nodes the hold then moved 3 s in a minute. The manual allows that. The probes now use closed or new seconds.
- Twelve tasks over local time in Santiago, some with alerts, reached the 2 MiB for definitions after 13 revisions. Further ones, and one-off queries, got 400. Each plan carries its zone's rules, which is the likely cause.
- The first recorder also enrolled its senders after their first two seconds had closed, and those readings were `late`, as the manual says.

## Not covered

- **Delay.** The machine had up to five runnable threads for each core, and a restarted node took 17 to 90 s to serve. From 13% to 37% of the results were labelled `delayed`, and one that was not came 3.1 s past its ceiling. So nothing here shows that an upgrade misses no ceiling.
- In the large records: pauses, alerts, tokens, TLS, and more than three nodes.
- Two lost machines, backups, Kafka, webhooks, exports, `keys: silent`, and the guessing rule for holds.
- A local day under a wall clock.

## On the final code

A fourth record, at `ef4d404f` with seed 19115, had no breach: 107 million readings in 250 s, through a rolling upgrade, a cut, a silent gateway and a power loss. The machine was crowded, so six of its planned steps were left out for time, and a quarter of its results were `delayed`. One that was not so labelled reached its subscriber 1.3 s past its ceiling.
