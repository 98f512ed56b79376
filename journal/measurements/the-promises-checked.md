# The promises, checked by someone who wrote none of the code

Consensus, storage, holds and the operator host had all been replaced, so the earlier evidence no longer counted.
Real nodes were loaded and broken again, and what clients sent and got back was checked against the requirements and the manual.
No run lost or doubled a saved reading, or gave a wrong row. Three bugs stopped results or kept nodes from serving. All three are cured.

## What the audit could not see

The main audit's checks of verdicts, results, labels and availability were read, and are sound. But it never declares `outage`, a table or a linked task, and takes no backup.
The random graphs had the first three, and these blind spots:

- Any verdict passed. A backlog that was refused as `late` simply did not count.
- One node failed, or all. Never two, and `survive` never changed.
- Results were only read afterwards, and of a label only `level` and `complete`.
- There was no backup.

`audit.graphs` now covers these, and the new features. The checks of verdicts, labels and deliveries each fail on a doctored record in `audit/tests`.

## The promises

"Faults" is `audit faults` and `audit pairs`, and "graphs" is `audit.graphs`. "By script" was a throwaway program, which is not in the repository.

| promise | how it was checked |
| --- | --- |
| A saved reading counts once, and a refused one never | Faults: each second's count and sum, through cuts, power loss, and old, empty, full and damaged disks. Graphs: every row, and every closed batch is sent again. |
| `late`, `future`, `conflict`, `over_rate` and `invalid` have their causes | Faults. Graphs for `late` under `outage` and in tables. |
| Results are in order, true, and the same everywhere for good | Both. Graphs follows `rows=changes` live, and reads everything again after each fault. |
| A label is true and within the contract | Faults for rank error and coverage. Graphs for withheld rows, `delayed`, and tasks that inherit. |
| A cut-off node stops within 2 s | Faults. By script for the PostgreSQL port, at 2.5 s. |
| One or two losses are survived, disks included | Faults. Graphs kills, pauses or empties as many as `can_lose` says, of 3, 5 and 7, amid splits and changes of `survive`. |
| A backlog is saved, and other homes' rows go on | Graphs. By script: ten streams a run, whose homes fall silent around the fences of one or two splits, through a kill, a pause, or a kill of all. |
| A hold's estimated median is within its label | By an earlier tester's script, twice: once through two splits, an empty disk and a pause. |
| Tables, joins and linked tasks are true | Graphs, against a brute force. |
| A backup has all that was acknowledged, and a restore labels its gap | Graphs takes backups amid faults and restores one. Resends show what it has. A result with no `gap` must be true of the old cluster, and every result of the new. By script for tasks added afterwards. |
| MQTT, kept messages, shares, text keys, manual clocks, changes of terms | `faults --wide`. |
| `ARG_MAX`, `ARG_MIN`, `INCREASE`, `INTEGRAL` | Graphs: over streams, joins and tasks, with filters and nulls. By script with sequences, decimals and keys that come and go. |
| With `retain`, a new task starts at once | By script: an hour of a manual clock with `remember: 2s`, through splits, losses and a restore. |
| Appended columns are null earlier, and old senders go on | Graphs, and that script. |
| SQL clients get the same rows | Graphs compares `psql` with HTTP. By script: 150 random conditions against a full scan, expired ranges, failed slides, and writes. |
| Webhooks come in order and at least once | Graphs, with a receiver that fails 3% of the time. By script for `missed`, `error` and the status. |
| A Kafka topic by row holds each result | By script, once, at `70f91b0f`: graphs with a broker, and a worker killed in each hold. 53,626 records. |

**Not checked here:** TLS and tokens, the Kafka sink, MQTT mappings and crowds, loading files, upgrades, copied directories, zones, priorities under overload, the dashboard, and more than eight nodes.
Nor were network cuts or power loss mixed with holds, tables or the new features. Loads were small, about 20,000 readings a second at most, on a few shared cores.
So this says that a missed ceiling is labelled, and nothing of how often one is missed, as by a backup.

## What was found

Each needed a change to meet a hold or a restore. None was in a new feature.

| what a user saw | cause | cured in |
| --- | --- | --- |
| Under `keys: silent`, a task gave no rows until the hold ended, in 8 streams of 8. Homes had fallen silent just before a fence, and the children were then split too. | Grandchildren counted as caught up with a parent that had itself closed nothing. | `52854643` |
| A restore never finished, and in another run an emptied node stayed at 503. | With a slide of 2 s and a fence at an odd second inside a hold, the parent's rows never reached the fence. | `52854643` |
| After a restore, a new window over a task never gave a result, though the status was 200. | It wanted labels that had expired: of that task's hidden part, or of an input with a short `retain`. Expired ones linger on disk, which hid this until a restore. | `477a4859` |

The first and third were run again after their cures, and passed. For the second, the backup restored once the same change was made, and no later run met it.

[The cure for a silence at two fences](rounds-holds-and-tombstones-tested.md#a-silence-just-before-a-fence) had been tried only by its author. It holds: 60 streams lost no reading of their backlogs.
The build before it lost 90 in one stream of ten, so the script can see that bug.

A home that was silent for only four seconds had that backlog refused, though the seconds were held for others. The rule's thresholds allow it, and the manual now says so.

Four alarms were the tester's own: a backup begun while every node was dead, the documented limit on partitions, a missing null in the brute force, and a task that a script never added.
The runs missed two bugs that were found by following the manual: a join added after a restore lacked its `gap`, and copied directories with a join could not be restored.

## Second readings

| changed test | verdict |
| --- | --- |
| `SmallHeapTest`, with `WindowOperator` (`d92b2496`) | Stricter than the release's. Its lag still depends on when a retry falls. |
| `MqttTest`'s merging (`ce2d1997`) | The same bound. It no longer sends all 200 messages in one burst. |
| `RebuildPlanTest`, `LargeClusterTest` (`a29eefc0`, `22acc6ea`) | As strict. Every part that lost two copies must now move first. |
| `MqttFleetTest`'s keep-alive, `outage.test.js` (`2a1d1524`) | As strict, with the same margin and assertions. |

## The last repeat

It ran once, on `ad157ea5`, with the fresh seed 91427, in 11 minutes on 12 cores. Nodes ran with `-XX:TieredStopAtLevel=1`. Nothing failed.

| run | what it met |
| --- | --- |
| `audit faults --wide --size 3 --seconds 150 --bulk-plugs 10000` | 14 faults, 54 checks, 6,516 results |
| `audit pairs --script pairs-amid-changes --seconds 150 --bulk-plugs 10000` | Seven nodes, 6 faults of two nodes, 42 checks, 2,303 results |
| `audit.graphs --nodes 5` | One node emptied, two paused, two killed and all killed, with three holds. 2,481 results, and 3,518 after the restore. |
| The scripts for `retain`, fences, SQL clients, webhooks, expired labels and gaps | No wrong row, and no refused backlog. In the runs at fences up to three results of a stream under `keys: silent` were `delayed`, around the kill or as backlogs came. That was not traced. |

Kafka by row and a hold's estimated median were not repeated. Fourteen more runs of the graphs had passed on earlier builds, each with the features that it then had.

## After the last fix

Of the 10,000 fresh seeds 8400001 to 8410000, one failed on `ad157ea5`: the cluster [never started again](../decisions/directory-tokens.md#what-i-got-wrong). That was cured in `fc55b84d`, and all 10,000 then passed.

The author of that cure also ran the tester's repeat on it, with the seed 91528. Every check passed. The script for fences first failed to start, as it made a folder that the harness now makes, and passed once that was mended.
