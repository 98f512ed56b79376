# A second waits for readings that are known to be held up

> **Overturned in part.** A Java writer's notice [now ends with its progress](a-stall-that-held-seconds.md), and not only after 2 s.

## The problem

[A cold start](../bugs/cold-start-and-many-partitions.md) got on-time readings refused, even under `outage`. The hold rule infers a backlog from rhythms and counts, and a new stream has neither. Nor do keys that have just joined an old one.
Yet nothing needs inferring: the sender knows what it has queued, and a node knows what it has pushed back.

## The rule

Under `outage`, a second stays open while a notice about it is under 2 s old. A node sends one four times a second for each batch that it has pushed back or had for 0.75 s, and passes on those of the Java client, which speaks once it is 0.5 s behind.

Three cold nodes shared one core of a busy machine, and got 20 s of 400,000 plugs from their first moment. One run each:

| | saved | late |
| --- | --- | --- |
| before | 4,171,420 | 3,828,580 |
| after | 8,000,000 | 0 |

`CrowdingTest.aColdStartRefusesNoReading` covers the nodes' half, and refuses 720 readings without it.
That test had been marked as expected to fail, but declared no `outage`, so the promise about lateness required its refusals. It also ran healthy for 15 s first, after which rhythms would have saved it. It now declares `outage`, is slow from the first reading, and checks the results too.

## What was weighed

These were reasoned, and not built.

| option | why not |
| --- | --- |
| Hold a young stream's second if it is still gaining readings | Another guess, for one more special case. It misses new keys in an old stream. |
| Hold every second while any batch is pushed back | One 429 at peak load would cost 2 s of delay. A notice names its seconds, so with a lateness of 5 s a sender that is under 3 s behind delays nothing. |
| Count any failed batch, or measure its wait by the clock | A paused node wakes up with old batches that were saved elsewhere long ago, and would hold their seconds. So the wait is counted in the node's own rounds. `aPausedNodeHoldsNoSecond` guards the delay. |
| Tell only the leader | A new leader closes at once, and overloads are when leaders change. Every replica is told, on its main loop, since its worker may be the hold-up. |
| Log the notices | The log is what is slow. The leader logs each close, so replicas need not agree on its reasons. |

## Limits

What a port refuses unread [holds every second](../bugs/unread-readings.md). What an MQTT device or an older Java client has yet to send names none. That depends on the batches that a node does see, and on rhythms once there are any.

## A check that was wrong

Seed 621 failed `OnlyShortSecondsAreHeld` before this change. The check took a leader that had saved a reading to have worked for another 500 ms. That one was killed 100 ms after its election, while it waited 250 ms for peers that had no leader.
The check now drops such a witness if a fault struck in those 500 ms.

Two of 700 later seeds failed it for holds that the manual describes. In 3778 a notice held the second, which the check knew nothing of. In 3689 a second that began during a hold waited for its own backlog, after the short one had passed its deadline.
The check now allows both. Neither lost or miscounted a reading.
