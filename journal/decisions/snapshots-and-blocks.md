# A snapshot stands on blocks

## The problem

A partition's snapshot holds its keys and open slides. Closed slides are in the blocks feed, which a replica copies by itself.
The control group's globals and results are the same. A replica used to take a snapshot at once and copy afterwards, and in
between it counted towards commits as if it had everything. That loses readings with one disk:

1. A is away. B saves some entries but has not applied them, so it has no blocks for them, and it loses power.
2. A returns and takes C's snapshot, and is slow to copy. C and A commit more.
3. C's disk is destroyed. A leads, and sends B its snapshot, which replaces the only log that those blocks could be made from.

This was found by reasoning. Some 300,000 seeds had not reached it, because it needs two absences of over 10 s in a row.
`SnapshotTest` plays it out. Before the fix, all three replicas waited for a block for ever.

## Options

Only the last was built in full. The second was a patch during the hunt for [bug 7](simulation.md).

| option | why not |
| --- | --- |
| The leader keeps its log until two replicas hold the blocks. | The log is on the heap, so commits would stop for as long as a copy takes, and a new leader may have no log to keep. |
| Copy everything before taking a snapshot. | Safe. But an emptied node copies a day's blocks before it follows the log, and needs another snapshot by then. |
| Copy only what is past a mark that the controller commits. | The control group can need this very replica to commit anything. A mark is also shared by all partitions of a stream, and would be false for the child of a split. |
| **Take it once both other replicas hold the skipped slides, forced, or this one does.** | Chosen. |

The rule keeps this true: every slide under a replica's snapshot is on its own disk, or on both others. A commit puts an entry in two
logs, and each of those replicas then has it in its log or under its snapshot. Nothing is held back at the leader, so its log is
bounded as before. With both peers healthy the cost is a round trip and a force.

## Details that matter

- The replica forces its own feed too. The snapshot replaces the log that its unforced blocks came from.
- A replica whose log already holds the snapshot's entry only commits up to it. It used to save the snapshot first, which let go of the log
  before the entries were applied.
- The floor comes from the peers, since a snapshot on disk can be minutes old. A control replica that has restarted knows no floor
  until the group commits. That case is [below](#a-hole-with-no-floor).
- If a needed block is lost on every disk, no replica can take a snapshot past it until the floor passes it.

## A hole with no floor

When the sender knows no floor, a hole in its results is either slides that were rightly deleted, or damage. At first all such holes were skipped, since
waiting for deleted slides would stop the control group for good. `SnapshotTest` shows the price. The sender's newest results are cut off, and the third replica has them only in its log and
cannot take part yet. The laggard skips the hole, the two commit on, and the third's log is later replaced by a snapshot. The headers were lost, and the sender never served again.

| option | why not |
| --- | --- |
| Store the floor beside each feed, before deleting. | One more forced file, and when that is damaged the question returns. Earlier releases have none. |
| Take a hole at the feed's start for deleted, and any other for damage. | A feed of one lost segment looks deleted. |
| Skip once everyone has answered and nothing has committed for some seconds. | A cut between the sender and the third looks the same. |
| **Skip only if the third was removed, or has been offered the snapshot too.** | Chosen. |

The snapshot's last entry is in two logs, so one of the other replicas can follow the sender, and their first commit gives the floor. If neither can, a second disk has been lost.
The cost is that results wait for a third node that fails just after a restart, which the restart itself already needs.

## The simulation

`EMPTY_DISK_BEHIND_LAGGARDS` is the story above among the other faults. Struck in every scenario, it lost blocks in 1 of 258. Most groups
are too quiet to take two snapshots in time, so it now strikes only where snapshots are frequent.
