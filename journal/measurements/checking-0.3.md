# Checking 0.3 from outside: upgrades, old bugs, fuzzing and a new user

Consensus, storage and holds had all been replaced, so earlier evidence no longer counted. Everything here ran once, on one or two cores of a busy machine.

## What it found

| found by | fault | cure |
| --- | --- | --- |
| a model of mixed-up files | With `--repeated-hour`, a reversed or shuffled file had rows saved an hour off. | [That hour is refused](../decisions/doubts-in-text.md#text-that-goes-against-its-order). |
| damaging a replay's notes | They had no checksum. One flipped bit made a resumed load report saved rows as `late`. | The head has a CRC of itself and the batches. Damaged notes count as absent. |
| fuzzing | A block's directory, or a count of keys, that was damaged behind a sound checksum could take up to gigabytes of heap. A tally overflowed. | Each must fit the bytes that are there. The first cure missed a negative length, which a later seed found. |
| adding QoS 2 to the fuzzer's samples | The MQTT target could go blind. Each connection's loop ended with it, so steps that connections share were stranded, and later inputs got no CONNACK. | Loops outlive their connections, and the last sample must get its reply. |
| pasting the README's steps | On two cores `apply` gave up before the cluster served. | The steps wait with `status --wait`. |

For the notes, a checksum in each batch would spare one reading of the file, but the last release's batches would then need a second reader.

**Two false alarms.** Netty's embedded channel runs tasks inside a flush, which re-entered `Inbox` as a real loop cannot. And a valid request once passed the limit on allocation after 7,000 calls to one simulated cluster, probably as its files grew. That target now renews its cluster.

## Upgrades

The audit's upgrade has no stream with `outage`, so a separate script covered that. 2,000 plugs reported each second to three nodes, a tenth of them through the old release's Java writer, which stayed open, as did its subscriber.
A third of the other homes fell silent, and two partitions were split into six. The backlog came after the upgrade. Every result of four tasks was compared with a brute force over the acknowledged readings; for approximate ones, only the median's rank was.

| from | at the stop | acknowledged | refused | results checked | wrong |
| --- | --- | --- | --- | --- | --- |
| `72fe113e` | held, children preparing | 226,000 | 0 | 495 | 0 |
| `72fe113e`, killed | held across the handover | 200,000 | 0 | 430 | 0 |
| `72fe113e`, killed; a column appended in the hold | held, children preparing | 226,000 | 0 | 495 | 0 |
| `72fe113e`; a column appended | held across the handover | 200,000 | 0 | 430 | 0 |
| `657357e` | held, split begun | 230,000 | 0 | 505 | 0 |
| `7152a46`, which has no `outage` | split begun | 158,485 | 3,515 `late` | 335 | 0 |

The audit's own stopped upgrade from `72fe113e` passed its 42 checks, through six faults.

## Scripts of earlier bugs

Of 105, 87 were run and 84 passed. One asks for a file layout that is not read, a day in each row. One loses two control nodes of a cluster that survives one. One expects a second `remove` to succeed, which is now refused with its reason.
Most ran on one core, with only the quick compiler and no vector instructions. Five first failed to start their clusters there, and were run again. The other 18, the random drivers and those that need eight cores were not run.

## Fuzzing

| new or changed since `72fe113e` | target | had one |
| --- | --- | --- |
| Tiled blocks, counts, thresholds' checkpoints | `FILE_CONTENTS` | yes |
| The Raft log, sessions, a backup's index, client frames, mapped arrays, PostgreSQL's frames | their own | yes |
| Snapshots, log entries and peers' calls with holds, silent homes, tables, joins and webhooks | `SNAPSHOTS`, `PEER_MESSAGES` | no such state in the samples |
| `identity`, `lineage`, `map` and a node's other files | `SNAPSHOTS` | no |
| The readers of the last release's snapshots | `RELEASED_SNAPSHOTS` | no |
| Result headers, early globals, parcels, rows with silent homes | `FEED_VALUES` | no |
| A backup's steps; the file of receivers | `BACKUP_STEPS`, `RECEIVERS` | no |
| Tickets, seals, `survive`, QoS 2, tables' rows, columns that may be null, joins, `retain`, the functions of a series | new samples in the older targets | no |

Jazzer then ran each of the 20 targets for 100 or 120 s, and its last runs found nothing. That is millions of inputs for the small decoders, but only 3,600 to 7,000 for each client port.
Not fuzzed: a restore's steps, the contents of spills and of the value index's runs, and what passes between a node and its SQL process.

## A new user on two cores

From a fresh clone of `de8961de`, `./surety test` ran 3,384 tests in 35 minutes, of which two were skipped and none failed. The 29 browser tests passed in four more.
`deploy/release` took 84 s once compiled, and the demo and the README's steps worked from its archive. The systemd steps of the manual were not run.
