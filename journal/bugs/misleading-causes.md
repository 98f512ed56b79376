# Labels that blamed the wrong thing

**Found by** independent tests of contracts, of the record and of the dashboard.

| how it showed | cause | fix |
| --- | --- | --- |
| A backfill's 601 results said `delayed` when its stream went live at once. By the code they could be withheld or approximated too. | The root asked for the stream's clock now, not at the slide. | The map keeps the slide and time of going live. Earlier slides have no ceiling, fallback or part in an overload. |
| The slides between a backfill and the wall blamed a change of controller. | Any slide that ended before the controller took office was put down to that. | They say that their window had ended before the stream went live. |
| After a pause of two nodes, five complete seconds blamed an outage of the meters. | Any hold, of any slide, explained every result. | A hold explains only slides from its first on, and a run of headers ends there. |
| After the controller and another node were paused, the cause named the third as silent. | The controller took its own pause for the others' silence, and for a wait on whatever it had last asked. | `Interruptions` notes the controller's stalls, lost majorities and slow commits. One that covers half of a result's delay is its cause. For 1.5 s after a stall, no node is named. |
| The status said "the rows of partition  on ". | No partition lagged: the header was on its way. | It says so. |

The simulation would not blame the healthy node in 24 tries, since its answer to a ping always came first. It gave "waited for the counts of value range 0" there, which is as false,
so the test demands the true cause.

**Cost.** A stream's `start` in the map has a new field. A stream that went live under an earlier release has none, and its results are decided already.

**Tests.** `TrueLabelsTest`: `aBackfillHasNoCeilingsHoweverSoonItsStreamGoesLive`, `secondsThatWereCompleteAreNotPutDownToAnOutage` and `aControllerThatWasPausedBlamesNothingElse`. All failed before.

**Commit.** `9d43271`.

## Three more

| how it showed | cause | fix |
| --- | --- | --- |
| Two pauses within a minute were one incident, with the second's time. | The record merges causes that agree up to a semicolon, and the time came after it. | An interruption's start, and a takeover's time, come before it. Each is worked out once, since a time that wavered by a millisecond could split an incident. |
| A task shown as `delayed` gave the reason for a later degraded result. | The status took the newest cause of either kind. | A delayed result's cause goes first. |
| After a lost majority, the hold was worded as an outage of the meters. | A second is short either way, and the controller that saw the fault may be gone. | Every node keeps its `Absences`. One that covers half of the first held second's open time is named. The cause still starts with `outage`. |

Changing how the record merges would have made old entries replay differently, so the causes changed instead. `Interruptions` also kept only the last, so a slow commit while catching up hid the pause before it. It keeps 64.

For the hold, I first meant to read the record's node events. They come seconds late, and a cluster that was stopped whole leaves no "lost the majority". But when a majority is lost, every node was down, paused or cut off, and knows it.
A node that was merely restarted during a real outage must not claim it, so a start counts only if the node took over within 10 s of finding a majority. A later change of controller falls back to the plain words.

**Cost.** Each node lists its unreachable peers four times a second.
**Tests.** `RecordTest.twoInterruptionsWithinAMinute…`, and `TrueLabelsTest.aHoldAfterALostMajority…` and `.aTaskThatIsDelayedAndThenDegraded…`.
