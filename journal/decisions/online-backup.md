# A backup of a running cluster

## The problem

The only backup was to stop every node and copy its directory. A stop longer than `lateness` loses readings, so operators copied running nodes, or one after another, and the nodes then had to guess
which history a directory was of. A restore left no trace either: windows that lacked the readings given up were labelled `exact`, and under `outage` every task waited 15 minutes for a backlog that nobody had,
while `status --wait` succeeded.

## What must agree

Closed slides are immutable, so nearly all of a backup can be copied at leisure from any replica, provided that the floors stand still. Only the groups' snapshots must agree. Taking the control group's first gives every decided
result its input. The first sketch stopped there. Reading the machines showed four more ways to disagree:

| between two snapshots | after the restore |
| --- | --- |
| A manual clock moves | One partition has closed a second that another still lacks readings of. No gap is declared, and the replay cannot be resumed. |
| Terms change | A partition has more terms than the controller, and ignores its next change. |
| A child imports a slide | Its parent closes that slide with fewer readings, so counts and rows differ. |
| A loan of `max_rate` | Both lender and borrower have the allowance, so a second can pass the limit on which rank bounds rest. |

## Options

| option | verdict |
| --- | --- |
| Pause moves, splits, changes and loans by a flag in the map | Not built. A leader with an old map still lends, so the flag must first be announced, which takes 1.3 s beside a dead node. If the node that set it dies, loans stop until it lapses, and rows that wait for them become `late`. A backup must not cost readings. |
| Mend loans at the restore, by raising the lender's gifts to what borrowers have received | Wrong. The lender may have borrowed that amount from a third after its own snapshot. |
| Take the snapshots freely, then check, and take them again if need be | Chosen. The streams and clocks are compared before and after, net loans must sum to at most 0 for each open slide, and children go before parents. |

Safety rests on the check alone. Two short waits only keep it from failing for ever: a manual clock waits up to 3 s, and a partition lends nothing for 150 ms after its snapshot. Moves need no pause, since each read goes by the present map.

A snapshot waits in a file at its leader, and not on the heap, where all of them together could double a full hold. That node is the only one that a backup ever depends on, so those are fetched first, and if it is lost the backup begins again.
The pin is in the map, so it outlives a controller. It lapses after a minute without a renewal.

## The restore

| option | verdict |
| --- | --- |
| Form an empty cluster, then import through the groups' logs | Not built. Every machine would need new commands, and a half-restored cluster a state of its own in which it must not serve. |
| Send one copy of each part, and let repair make the others | A third of the bytes from the operator's machine. But one full disk beside two empty ones is just what the guard against old disks refuses. |
| Send all three copies to a folder named for the new id, then form the cluster | Chosen. The cluster starts as a stopped one does, by code that is well tested. A failure at any point leaves nodes that are as good as empty. |

The command writes the same slide logs that a node would, so a restore only sends files.

## The gap

It is fixed before the cluster is formed, from the median of the nodes' clocks, and stands in the first map with each task's last decided slide. So a label is a pure function of things that never change, and the header's format stays.
Having the first controller end the gap would have made every partition and root wait for that commit.

It begins at the oldest open second, and not at the backup's time: readings for those seconds may have been acknowledged later.

Its seconds are not held. Devices may well have a backlog for the time since the old cluster failed, but never for the time between the backup and that failure, and nothing says where one ends and the other begins.
Holding the first part delays everything after it by `outage.lateness`. Closing only the gap was not enough either: the fleet is pointed at the new cluster some time after the restore, and that silence was held in its turn. So keys owe nothing until they report again.

## Measured

Voltline's manifest without `outage`, with a full hour backfilled and then live traffic. Three nodes, the sender and the command shared three cores and one disk of a busy machine.
Each size was run once, so the times are rough. `surety generate --accelerated` filled it, and `surety cluster up --restore` restored it.

| plugs | size | backup | `outliers_1h` decided after, median and worst: before; during | restore: formed; serving |
| --- | --- | --- | --- | --- |
| 100,000 | 798 MiB | 36 s | 5.039 and 5.092 s; 5.040 and 5.123 s | 30 s; 73 s |
| 400,000 | 2,601 MiB | 109 s | 5.049 and 5.074 s; 5.053 and 5.141 s | 45 s; 88 s |

No result of the four tasks was delayed. The results of the nine slides before the backup, three of which were still open then, were the same in both clusters.
Both backups ran at about 23 MiB a second. That is near the pace that busy nodes allow for copying history, a twentieth of their cores, which was left as it is.

## What it costs

- Disks grow by what arrives during a backup.
- A restore sends three times the backup's size.
- A backlog for the gap is refused as `late`.
