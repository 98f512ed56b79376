# Upgrading clusters that have the faults of 0.3.0

The upgrade's audit ages a cluster under random faults, which hit none of the bugs that were fixed since. Their upgrades had each been tried once, by hand. `audit/leftovers` has the released build make each fault, checks that it did, and then upgrades.

| case | what 0.3.0 leaves | what must then hold |
| --- | --- | --- |
| `spills` | [One replica's spills differ](replicas-that-part.md) | Every node counts every plug rightly, and results go on without a peer of the odd one. |
| `halts` | [A log that halts the nodes](imports-past-the-key-limit.md), twice | All serve, and count 4,000,010 readings. |
| `plans` | [Three wrong plans](wrong-plans-of-0.3.0.md), and a hidden failure | Each fails aloud, and is right once added again. A sound task goes on. |
| `index` | [A shared index](filters-that-print-alike.md) | Every later result is right at every node. |

Stored directories would have been quicker, but that of `halts` has millions of keys. The clock is manual, so only the limits on waiting depend on the machine.

**A surprise.** `index` first upgraded after the window had begun to slide. 0.3.0 then did not answer wrongly, but stopped the task with "a group has lost a reading that it never had". The case now upgrades before that.

## With a fix taken out

Without the review of stored plans, `plans` failed on a wrong row. Without `Closes.catchUp`, `spills` passed unless the odd replica came to lead: as a follower it voted, though it had closed nothing. The case now ends with a restart of that node, and then failed as it should. With the fix it passed ten runs on crowded cores.
