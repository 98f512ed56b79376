# The end of a backlog was refused after a pause

**Found by** the audit of graphs, in CI, with `keys: silent`. Three rows of a backlog were `late`, 3.4 s after their second and two minutes before their deadline. The same seed had passed twice, and passed three more times afterwards.

## Cause

The backlog was sent in one batch, to a node that had just woken from a pause of 13 s. For up to 2 s such a node [doubts its clock](../decisions/stale-attempts.md). So it saved the rows up to its old time plus `ahead`, and answered 503 for the rest, which the sender repeated 0.3 s later. In between, live readings came through another node.

The home's keys then had gaps of under 5 s, which owe nothing. The cut fell within a second, so another of its plugs was in that second, which called the home back. The second closed for it.

Nothing here needs a fault. Any backlog in two batches does it, if live readings overtake the second one.

## Wrong guesses

| guess | why not |
| --- | --- |
| The HTTP body was judged in pieces | A batch is one log entry for each partition. |
| The second split of that round set a fence in the hold | It waits for the hold to end. Three real runs and 40 simulated ones showed no fence. |

The simulated fleet could not show it either, until it had two things from the audit: readings at different times within a second, and sends at the second's edge. With those, 7 of 200 seeds failed. After the fix none of 800 did, over pauses, cuts, kills and power loss, with and without `keys: silent`.

## Fix

While a home's backlog has grown within `lateness`, any reading that it lacks keeps the second open for it, however short the gap. That is what the manual says. Only the leader's choice changes, so old logs replay as before.

A home can now fall silent again just after its backlog. It may have been quiet for `lateness` by the time that it is back, and the leader looked only at homes that had *become* quiet since it last looked. So it now also looks at those that it has called back.

**Cost.** A home that really lost one of its last readings before it returned is settled a few seconds later.

## Tests

Ten more runs of the audit did not show it, which proves little for so rare a race. One of them found [another bug](young-fleet-that-lost-a-second.md). `BacklogThroughFaultsTest` has three of those seeds. `EarlyCloseTest.aPartOfABacklogMayBeOvertakenByLiveReadings` failed for a part that is one and two seconds on. `itsHomesAreSettledIfItNeverComes` guards the settling.
