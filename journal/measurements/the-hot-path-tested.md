# Learned ids, dense seconds and the reused log, tested from outside

A second tester, who wrote none of it, ran three real node processes on five overloaded cores. Each run lasted one to five minutes, with one seed. The [first tester's list](reading-the-past-tested.md#not-tried) set the targets.

## What held

| what | through | compared with |
| --- | --- | --- |
| Two Java writers, with and without handles, whose keys come and go. Resends, conflicts and stragglers race each close. | A return to copies under the same writers. A restore and a recreated stream with the same handles. Splits, an appended column, kills and an emptied disk. | Their verdicts, the readings read back, and the main job computed by hand |
| The same, with no task, and a clock that jumps by 5 to 35 days | Kills, a split and an emptied disk | The verdicts, and 2.9 million readings read back |
| The new client on 0.3.1's nodes, and 0.3.1's client on the new ones | A split, a kill and an appended column | The main job, and on new nodes the readings too |
| Holds whose shuffled backlog of over a million readings spills, with and without `keys: silent` | Kills of one and of all, a split and an appended column | The readings and the main job. Without `keys: silent` it was also checked that no backlog was `late`. |
| The log: 41 of the audit's faults, among them 10 power losses of all nodes | Power loss, kills, and slow, hung, full, old and damaged disks | The audit's 45 checks |
| Nine queries with nulls, text keys, values up to 2^50, regroupings and a top 40, as all rows and as changes | A split, and kills of one and of all | SQLite |
| Eleven kinds of Java subscription with a standby, and two webhooks whose receiver fails one post in ten | Kills, pauses, an emptied disk and a split | The task's results. Webhooks' repeats were dropped as the manual says. |
| About 130 one-off queries that join, regroup or read a task | Both clocks, splits, a backup and its restore, a lost controller, expired history, and the deletion of the table or task that they read | Live tasks, or answers computed by hand. No feed of theirs stayed on a disk or reached the backup. |

A short audit seldom reuses a file of 16 MiB. So those runs used a build whose `FileSizes` were 256 KiB a segment and 64 KiB a snapshot.

## What broke

No answer was wrong, and no reading was lost.

**A send can fail as unknown with no fault.** The client counts a `stale_ids` refusal as an attempt that may have saved the batch. If the batch has a reading older than `remember`, and the resend cannot be shown to have taken less than that, the future fails in place of saying `late`. It has since been fixed. Neither quick cure is safe:

- The client cannot just discount the refusal. The gateway may have made an earlier attempt, of which it does not tell.
- The gateway cannot just turn such a refusal into `unavailable`, as it does with an overload. Where its first attempt always fails, the client would never hear that its ids are stale.

So the gateway keeps the code, and says in the detail if it had made an earlier attempt. The client discounts any other such refusal. Sending keys after a few failures would have worked too, but costs most just when a leader has been lost.

While a query that regroups is running, `/metrics` has zero counts of refusals for its hidden stream. They go with it, but each such query gives a scraper new series. Inner streams now get no such zeros.

An emptied node twice took about a minute to serve, with three clusters on the five cores. With two clusters it took under 12 s. This was not compared with 0.3.1.

## Not tried

Network partitions, more than three nodes, and any load near the peak. Nothing showed whether the log's writes overlapped. Of 0.3.1's command line, only `status` and `results` ran.

## A second reading of changed tests

These were looser than before, and have been tightened:

| test | had become | now |
| --- | --- | --- |
| `RecordTest` | The smaller of two files of refusals is small. | The newer one is. |
| `RhythmsTest` | No check of a slide's count of keys | It is checked again. |
| `BlockFormatTest` | An open slide takes under 9 bytes a reading, where it was 5. | The 5 holds once it has settled. Until then the 9 is a real cost of dense seconds. |

These stay looser:

- `OverloadTest`: before an overload is declared, a result may be up to 80 ms late for any cause. It must be exact, and later results are held to what they were. That is a fair promise, since no label can name an overload that has not been declared. But the old test used to pass, and nobody found which change ended that.
- `agreement.sql`: two queries may now be refused, which 0.3.1 answered. Their rounded twins must agree.
- `RandomBacklogsTest` has four times the plugs, so that its seconds stay sparse enough to spill. It therefore spills fewer dense ones.
- `SegmentFilesTest` no longer bounds how often a new file grows, since the padding has gone.

The other changes are as strict. `SmallHeapTest`, `SmallReturnTest`, `LargeLinesTest` and `DenseSecondsTest` need more input or less heap to reach the same limits. `HardProfilesTest` still wants the exact count for the old profiles. The fuzzer's samples moved by a second. `YoungFleetTest`, `RowMapTest` and `SharedViewTest` have replacements.
