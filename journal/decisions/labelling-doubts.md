# Labelling every doubt

## The problem

Five known wrong answers had one form: two histories leave the same bytes, and the code took the silent side.

| one history | its twin | now |
| --- | --- | --- |
| A table changes after the backup. | It never changes. | `restored_table`, until `confirm` |
| All nodes stop for an hour. | They run for that hour, and all disks go back. | `stop` |
| Two control nodes publish a result, and die. | They die first. | `decided_again` |
| 0.3.0 wrapped a partial sum. | The readings had that sum. | `miscounted` |
| 0.3.0 read a deleted task's index. | There was no such task. | `miscounted` |

A plain stop was wrong too. In `examples/grid.yaml` the readings had `outage` and the meters did not, so after an upgrade a feeder's loss was -25 kW for +7 kW, and `exact`. The example now holds both.

`gap` cannot carry these: [that was tried](../bugs/doubt-after-a-restore.md), and a program that bills by it would never bill again. So the label has a new field.

## Where a doubt is kept

| option | outcome |
| --- | --- |
| In the map alone, and looked up when a result is read, as gaps are | Not built. A label must never change, so each entry would need every task's last decided slide at its start and at its end, and could never be dropped. |
| **Listed in the map, and written into each header that is decided meanwhile** | Chosen. `confirm` and a filled hold just change the list. Readers inherit by the path that failures and gaps take. A header grows by about 30 bytes for each doubt. |

## A stop

**The first version took every resumption for a stop.** `DoubtsTest` then showed doubts after a plain kill of the controller: a restarted node can win the election before it has joined, and makes a resumption. Control nodes already compare directories at their start, so that exchange now says whether the other had joined.

**Its end is not the restart.** Partitions elect leaders some seconds later, and refuse readings until then. The first commit may also lack an agreed clock. So the stop stays open until a survey sees the stream keep up, and then reaches `ahead` further, as a gap does.

**Filled seconds.** Partitions do not log why they closed a second. But one that closed before its deadline, while `outage` was declared, has not run out. The controller knows both. A root hides the doubt only while its oldest unclosed second is before that deadline.
That alone was not enough: a stream with little history holds nothing, and closes empty seconds well before any deadline. Leaders announce such a second `lateness` before they close it, and that now makes the doubt final. After a stop of under twice the `lateness` they may not, and such a stream then has no label.

**A sender's word is no filling.** Under `senders: declared` a second closed as soon as its senders had passed it, and so counted as filled. But they may have had their verdicts from disks that then went back. Three mends were weighed:

| option | outcome |
| --- | --- |
| Never await a stop under `declared` | Every restart would leave a day of doubt, though the backlog came. |
| Hold a stop's seconds by the ordinary rule too | An idle sender would delay results by all of `outage.lateness`, which `declared` promises not to. |
| **Judge them by that rule for the label alone** | Chosen. A leader that finds one short, or empty everywhere, says so, and closes it once its own map shows the doubt as final. Waiting for the map, and not for the notice's answer, outlasts a change of controller. It costs one survey, once. |

A confirmation that was made before a doubt arose is refused. The ticket alone would not do that: it stops a second copy, but not a first one that was held up.

## Removals

Three finds of independent tests:

- **A snapshot, or a copy from a clean stop, hid a loss.** The removal counted a log as lost only if its directory looked like a copy of a running one. Now any replica that has not caught up since its start counts. The price is a gap, and a `confirm`, when a node crashes beside a dead one that is then removed.
- **A table's gap began at the floor,** after its lost change. A stream needs nothing below its floor, but a table's rows there still count. The controller now asks where the log ends. A start of all control nodes forgets what was closed, so the removal puts the floor back as a bound.
- **Replicas of a value range differed.** The first guess was the lowered safe mark, which is shared by all ranges. But the mark trails the counts by some seconds anyway, so a replica that lags or restarts counts those again without any lowering. Cutting every ring back would give up true counts, and needs blocks that may be gone. Instead a replica asks all its peers before it counts a lost slide, and copies it if one has it. That range waits while one of them is down.

## Limits

**A result that is held up at its commit says `delayed: false`.** In one history the last write takes 2 ms, and in the other 12 s. The label is in that write, so [nothing can tell](../bugs/late-commits.md). It stays true to `decided_at`, which `LateCommitTest` asserts.

**An undeclared return of all disks.** A table that lost a change then, and one that took none in a stop, are the same. Keeping every table in doubt after every restart would hide the real cases, so that needs `seal.broken`. Under a manual clock no time passes in a stop, so there is none to name.

**A cluster that went from 0.3.0 through 0.3.1** no longer shows which rows 0.3.0 made, and gets no `miscounted`.
