# Senders declare their progress

**Problem.** `outage` guesses from rhythms and counts whether readings are missing. Eight known cases of refused backlogs each have [a twin history](../bugs/holds-that-guess.md) in which the readings never existed, so no threshold can mend them. Only the sender can tell.

**Rule.** A sender enrols and says "all my readings before T have verdicts". A second stays open while any enrolled sender is behind it, up to `outage.lateness`. This is Flink's least watermark. With `senders: declared` nothing else holds a second.

## Where the progress lives

The options were weighed on paper, and only the last was built.

| option | cost |
| --- | --- |
| Log it at each partition | A new format, and an entry at every partition for each call: 4,096 senders and 100 partitions make 400,000 a second. |
| Commit it in the control state | The state travels whole to every node, about every 2 s. That is too slow for a lateness of 1 s, and 300 KB each time at 4,096 senders. |
| Each node tells every replica | No dependence on the controller, but messages grow with nodes times partitions, and every replica keeps every sender. |
| **The controller keeps it in memory, and each leader waits there for the slowest** | One call for each declaration, and two or three a second for each partition. A new controller must hear from every sender again. |

Leaders keep the least that they were told, so that gap uses up slack before it delays anything. In the simulation, with a lateness of 3 s and two calls a second, killing any of three nodes delayed no result by 1 s.

## Details that decide

- **An enrolment is answered only once every reachable node has it.** The node that answers may not be the one that made it, so each announces once for itself.
- **A dropped sender stays in the roster until its held seconds reach their deadlines.** Otherwise one that returns a second too late would lose 15 minutes of backlog, and not a second of it. A leader takes the controller's word only once its own map is as new, or it would see the sender gone before it saw those seconds.
- **Silence is committed in eighths.** Counting afresh at each new controller would let a dead sender hold for ever in a cluster whose controller changes often.
- **Not knowing is not a hold to be waited out.** After a hold, a new leader waits a whole `lateness` for backlog. If lacking word counted as one, every failover would cost that. So only a sender that is behind by its own word starts that wait.

**Left out.** A sender cannot list its homes. So under `keys: silent`, no second closes early while any sender is behind it.

## Two limits that declaring does not lift

| limit | one history | its twin | what is done |
| --- | --- | --- | --- |
| The backlog for a restore's gap | Devices still have it. | The old cluster acknowledged it, and nobody will send it. | It is `late`, and results have a `gap`. A sender's progress would speak of verdicts that were lost. `OwedSecondsTest` |
| The coverage of a filtered task that is added in a hold | The silent homes would pass its filter. | They would not. | They count as missing, so `coverage` is too low and never too high. `CoverageOfRowsTest` |
