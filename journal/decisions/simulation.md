# The simulation, and what it found

## The problem

Five promises must hold under overlapping faults. The parts' own tests inject a fault or two at chosen moments, and all
passed. Whole clusters under random faults then found the bugs below. One lost acknowledged readings, and
showed only after some 75,000 seeds had not. The rest stopped recovery for good, halted a node, broke the 2 s rule, put a false coverage on a label, or showed rows that were withheld.

## Decisions

**The checks see only the clients' record.** That leaves one gap: when `remember` has passed, a sender whose reply was
lost never learns whether its reading counts, so the record alone gives no true answer. A long `remember` would close the
gap, but then blocks are never trimmed. Instead each scenario runs a ledger task, with each plug's count, sum, least and
greatest load for each second. A plug has at most three readings a second, so a row identifies their loads. The first
check looks for a set of readings that both the verdicts and the ledger allow; the others take it as the truth. In 2,000
seeds, 1,648 readings were saved without their sender knowing.

**File sizes are a node's setting** (`FileSizes`). With the real ones, half a minute of a small fleet never rolls a log.
Keys are recycled only 3,600 slides past the floor, so manual clocks jump by that much at times. Counted with print
statements in a scratch copy, 1,200 seeds installed 3,385 snapshots, recycled 15,218 keys and trimmed 33,584 feed files.

**Each seed draws only 2 to 10 of the kinds of fault,** so that those meet each other often.

**The fault schedule has randomness of its own.** At first it shared the clients', so any change in the system's timing
gave a seed other faults. A seed now keeps its faults, but a bug that needs a window of milliseconds can still slip
out of it, as bugs 9 and 10 did. Changing the scenario itself renumbers everything.

**Cost.** 2,500 seeds took 1,213 CPU-seconds on a shared AMD EPYC, 0.49 s each. With splits, moves and overload added,
and the machine busier, 2,000 took 1,645. Plans are cached by their SQL. The profile is flat, but for 15% in the event
queue, so nothing was tuned.

## Bugs

"Found" is the seed as the scenario then was. "Kept" seeds were in `ScenarioTest`, until [directed tests](../measurements/audit-blind-spots.md) replaced them; each was seen to fail without its fix
after the schedule had its own randomness. They have drifted since: with the fixes for bugs 1, 4, 8 and 16 taken out together, their
five kept seeds passed, and 4 of the seeds from 1 to 250 failed.

| | found | kept | symptom | cause | fix |
| --- | --- | --- | --- | --- | --- |
| 1 | 8 | 226, 294 | A verdict came 2.7 s after the node was cut off. | The majority was checked only when a batch arrived, and a slow disk held it. | Check again before replying. A later rewrite of the routing dropped this, and seed 294 caught that. |
| 2 | 77 | 28 | A new node never joined. | A removed controller was in no list of silent peers, so it seemed reachable, and was always asked first. | Keep the peers that answer, not those that do not. |
| 3 | 271 | 398, 494 | With one node lost and one clock wrong, no node could be removed or added. | Every change needed cluster time, which needed a third node. | Joins and removals do without it. |
| 4 | 303 | 303 | A subscription stayed open on a cut-off node. | A majority came and went between two pings. It admitted a subscriber, but no new cut-off followed. | A renewed lease ends the cut-off at once. |
| 5 | 525 | 525 | After a second node was lost, groups had no leader for good. | Every node said that it served while the first lost node still voted, so two of four voters were left. | Such a node does not count as caught up. |
| 6 | 981 | 1131 | The control group never started again. | It waited for word from a node whose old disk did not know that it was a member, and which could learn that only from the group. | A node that has not joined opens its control replica when the group probes it. |
| 7 | 549 | 549 | All three replicas lacked one block, and the task stopped. | It was on the newcomer of a move, which repairs never asked. | Repair from every host. |
| 8 | 1686 | 1686 | Under overload, a subscription outlived the 2 s. | Its error queued on a busy worker. | Fail the waiting reply directly. |
| 9 | 31 | | `coverage` was 1 with a row withheld. | A partition born of a split was taken to have no rows. | Its count is unknown until it says. The fix for bug 8 shifted this seed off the bug. |
| 10 | 500 | | A node halted while serving a subscriber. | A read of result headers ended inside a run, before the run's header. | Read on until the header is there. Other changes shifted this seed off the bug. |
| 11 | 17456, 29645 | | A node waited for ever to copy rows that nobody had. | A task began after the last slide of a partition whose fence the node had not yet heard of. | A partition owes no rows past its fence. |
| 12 | 1863, 12893, 22796, 23433 | 1863 | A second node was lost while the control group had only two members. | A new controller reported no missing replicas until its first survey, so the loss seemed safe. | It says that it does not know yet. |
| 13 | 30260 | 30260 | After a second node was lost, the control group had no leader for good. | The status said that no replica was missing, from a survey taken before the first node was removed. | Count replicas in the current map. |
| 14 | 28611 | 28611 | A node stayed cut off, and the others waited for its word. | Its old disk named only peers that had since been removed, so it had nobody to ask. | A cut-off node asks any unknown node that pings it who the members are. |
| 15 | 112206 | 112206 | A new node was killed just after it became a voter, and no group elected a leader again. | Its disk did not yet say that it held the control group. As in bug 6, but the others asked for its vote and never probed. | A request for a vote opens the replica too. |
| 16 | 112472 | 112472 | A node halted as a subscription began. | The task was deleted between being found and being opened. | Answer 404. |
| 17 | 214426 | 214426 | **Two acknowledged readings were lost.** | An old disk knew only of voters that had since been removed, so [its guard](old-disk-guard.md) asked nobody. | Wait for word from a current replica. |
| 18 | 315974 | 315974 | Two subscribers got different rows for one incomplete result. | By reading the code: the root withheld a partition before it knew that the slide was past its split, and one node then showed the child's rows. | Withholding a parent withholds its children. |
| 19 | 313444 | `RecoveryTest` | A node with an old disk never found the controller again. | It still reached a majority of the nodes that it knew, and its own control replica told it the news. So it never asked who the members were, and could not call the newcomer that led. | Until it has joined, a node learns the members from any control state. |
| 20 | 500079 | `SnapshotTest` | **Blocks were lost with one disk.** | Both other replicas had taken snapshots without the blocks under them. | [A snapshot waits for two copies](snapshots-and-blocks.md). |
| 21 | 1119744 | `PartitionTest` | A late reading was saved, and counted. | A new leader had been cut off since before its stream went live, and still judged by the manual clock. | A leader whose manual clock is behind its log gives no verdict. |
| 22 | 1200870 | `RecoveryTest` | No controller was ever elected. | The deciding voter had been down when a node was removed, and its guard waited for that node. | A node with no controller asks its peers who has been removed. |

Bugs 4 and 5 appeared only once the schedule struck a node again during its repair, and lost a second node: 2,500
seeds of the gentler one had shown neither.

## Checks that were wrong

- `slide_readings` was compared with one second, but a task with a 2 s slide counts two.
- "Cut off" first meant having no majority at any one instant. A node that hears from some peers and then from others
  does hold a lease, and cannot tell the difference. It now means that the nodes in touch at any time in the last 2 s
  are no majority. For a cut that lasts, that is the promise exactly. It excuses only a node whose peers come and go so
  that it has heard from a majority within those 2 s.
- That check was too lenient in three other ways. It gave a node 2 s more after a pause, a restart or a stalled worker; it counted a paused
  peer as in touch; and it left nodes that had joined out of the majority. A node now has 0.5 s once it runs again, and none for a stalled
  worker. The system passed the stricter check unchanged.
- It also looked at who was in touch only every 50 ms. In seeds 920069, 1008799 and 1013953 a node woke a few milliseconds before a cut or
  another's pause, and rightly renewed its lease. The check now also looks as each fault begins. In the same 20,400 seeds it found two real faults: verdicts that
  waited for a stalled worker after the majority had been checked (1004414), and [answers to old pings](hearsay.md) (1016759).
- A row that was refused as `future` could count through an earlier attempt of the same send. The refusal now covers those
  ([stale attempts](stale-attempts.md)).
- A 410 was judged against a task's first result even where the reply that named it had been lost.

## The last four batches

Each had 20,400 fresh seeds, with the batch before's fixes in.

| seeds from | failed | what they were |
| --- | --- | --- |
| 1,000,000 | 4 | Two faults of the cut-off rule, and two contacts that the check had missed (above). |
| 1,100,000 | 1 | Bug 21. |
| 1,200,000 | 1 | Bug 22. |
| 1,300,000 | 1 | Seed 1302166 (below). |

In 1302166 a new root withheld two partitions from slide 5, and worked out `coverage` from row counts that the last root had heard for slide 8. Those
are the last known counts, as promised, but `LabelsKeepTheContract` allows only counts from up to the result's own slide. No row was wrong.
The check stayed as it was. A header now keeps each partition's count as of its own result, which satisfies both, and `RowCountsTest` holds it to that.

## A wrong guess

Bug 7 looked like a lost block. A replica installs a snapshot before it has copied the blocks that the snapshot stands
on, and can then pass it on, replacing the log that those blocks could be made from. I made installation wait for the
blocks, and the seed still failed, which showed the real cause. The wait was dropped: it keeps an emptied node from
voting until it has copied its whole history, and no seed needed it.

The hazard was real all the same, and needed a fault of its own to show: it is bug 20.

## Removing the safeguards

Failed seeds of 200, by `simulation/remove-safeguards`:

| removed | by the expected check | by others |
| --- | --- | --- |
| the write-ahead log's fsync | 30 | 67 |
| the duplicate check | 200 | 0 |
| the majority check | 71 | 0 |
| the old-disk guard | 15 | 10 |
| the once-only rule | 69 | 0 |
