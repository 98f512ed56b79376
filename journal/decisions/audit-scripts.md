# Steering real nodes into every path, on any machine

## The problem

Random faults passed every check, and that showed little about contracts. A check of labels passes if no result is ever degraded, and
nothing required one to be. The load never overloaded a node, and no node had a zone. CI rejects a change on any failure, so a test
that needs a fast or quiet machine was no answer.

## How a script steers

| option | why not |
| --- | --- |
| A timetable: so much load for so long, then a fault | The times that it would have to guess vary too much. The first held median came from 50 to 104 s after warm-up in eight runs, and the end of the overload from 53 to 120 s after the load fell. |
| Run at random, and report which paths came | A path that stops occurring fails nothing. |
| **Wait for each state as clients see it, and fail the record if a promised path is missing** | Chosen. A slow machine makes the run longer, up to 300 s a state. |

The first two were weighed by argument, and not built. Four things needed more than waiting:

- **Overload is a feedback loop.** Every 2 s the fleet grows by a tenth if the tolerant task lags by under 2.5 s, and shrinks if by over 8 s.
- **A straggler is judged by labels, with retries.** "On time through a pause" is a claim about time, which a busy machine can break.
  But a node that is waited for makes every one of its 2 s pauses miss a ceiling of 1 s. So each node must have one clean pause in eight.
  The price is that a fault which shows only in some pauses passes. The count of `noticed` pauses is printed for that reason.
- **An unanswered `apply` ends its series.** It may take effect at any later time, and then nobody knows which contract or `max_rate` a
  slide had. So the script waits for one change of each before its first fault.
- **A zone is lost just after a move begins.** That finds new replicas filling, and keeps away from the few commits in which a group has
  four voters, which a lost zone still stops.

## Whether it is dependable

All runs were on cores of a 32-core virtual machine, mostly three clusters at a time on eight of them, mostly with new seeds, and on many commits.

| run | passed | minutes, with checking | what the failures were |
| --- | --- | --- | --- |
| `overload` | 13 of 13 | 4.1 to 7.7 | |
| `scaling` | 7 of 8 | 3.6 to 7.1 | a starved machine, below |
| `growth` | 7 of 9 | 2.1 to 3.1 | the lost zone, and the audit's own check of zones |
| wide faults | 14 of 15 | 1.9 to 6.8 | the deleted task |
| other faults | 6 of 6 | 2.9 to 4.9 | |
| rolling upgrade from 017963c | 6 of 6 | 3.5 to 7.2 | |
| upgrade by a full stop | 1 of 2 | 3.5 to 3.6 | `SIGHUP`, below |

The times leave out the stage run described next, and `growth`'s are of passes in which it was timed alone. `overload` and `scaling` each
passed once on two cores that other runs were using too.

CI's last stage, all five clusters of it, was also run on eight cores, which were saturated for the first minutes. It passed, in 13.6 minutes. `overload` waited
over four minutes for a warm cluster, near its limit, and one pause of six was noticed.

## What it found

| fault | how it showed | cause |
| --- | --- | --- |
| A lost zone stopped results for all 49 s of the cut. | The first run of `growth`. The two partitions with no leader were the two that were moving within that zone. | A new replica voted while it filled, so the zone held two votes of four. It now fills as a learner. In the next run the worst delay was 0.9 s. |
| A node that had just rejoined served a deleted task. | One wide run, for 0.4 s. The results were true ones from before the deletion. | A node asked the controller only about names that it did not know. It now asks for every subscription. |
| One hung disk delayed results by up to 9.6 s. | No check failed, since they allow 45 s. The table of delays had 6.9 s where 0.3 s is usual. With only that fault, the slow hangs of `outliers` all spanned a split's fence. | Healthy replicas refuse a question that they cannot answer in 2 s. The hung one answered pings but not the call, which then waited for its 10 s limit. Those that refused are now asked again. In 28 hangs since, 6 of them across a fence, the worst delay was 0.5 s. |

For the deleted task it was tempting to widen the check, since no page promised when a deletion is seen. But a name can be used again for
another query, and two nodes would then differ on one slide. The fix was a few lines.

Starvation was ruled out for the first by the cores, which were a third idle, and for the last by the global tasks, which stayed on time.

## Where the audit was wrong

- **It wanted three zones in every status.** Value ranges that were added during a zone's pause avoided it, as they should, and began to move
  within a second of its return. The check now requires that no part narrows, and that all spread in the end.
- **It reported three halts with status 129.** Each node was paused at the moment when the shell that had started the audit in the background
  exited, and 129 is `SIGHUP`. It did not recur once runs had a session of their own. Use `setsid` for a run that outlives its shell.
- **It excused too much.** An MQTT row could be a duplicate of itself near an election. Nodes no longer do that, so only an upgrade's
  record has the excuse.
- **It still fails on a machine that starves for two minutes.** At a load average of 67 on 32 cores, one `scaling` cluster gave a batch no
  verdicts for 127 s, which is past the `remember` of `named`. The node rightly said `late`, and that an earlier send may have counted. The
  checks took those readings for refused, and so found results too large. In each of the six seconds, the surplus was no more than the readings
  of unknown fate. Starting the senders slowly, or reporting such windows as unjudged, would mend this. Neither is built.

## On separate machines

The wide audit drove five four-core machines at 400,000 readings/s, through 11 faults: pauses, cuts of one node and of two, kills, and power loss on one and on all.
It passed all 43 checks on `e4dd4fc` and on `8cf2f1a`. It does not add a machine, or steer into an overload. A run before those failed `bulk_readings_count_once`, rightly: the generator had not been built there, and never started.
