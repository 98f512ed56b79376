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
