# Result delay, healthy and through faults

## The problem

The [baseline](baseline.md) had a healthy p99 of 88 ms against a target of 50. Its worst delay through 24 faults was
792 ms against 600, and 1,276 ms in a burst against 1,000. All figures here are single runs at 400,000 readings/s on three
two-core nodes, on virtual machines whose speed differs by a quarter or more.

## Healthy

A CPU profile could not explain the delay, since the nodes are idle 85% of the time. Timestamps along one slide's way did:

| stage done | ms after the close |
| --- | --- |
| block sealed | 16 |
| counts merged at the range owners | 25 |
| global medians found | 31 |
| result header decided | 44 |
| last byte written | 57 |

Every stage waited for the one before, and the first was the longest. Three changes followed (4049861, aa3bd16):

- **Seal and count before the close** (`HeadStart`). With a lateness of 5 s a slide is nearly always complete seconds early. One more
  reading undoes the work, so it is done only for a slide that has been quiet. Traffic that is late right up to the bound gains nothing.
- **Subscribers read rows ahead of the header** that releases them.
- **Subscribers have loops of their own.** They had shared the partitions'.

That gave p50 20, p99 48 and worst 69 ms. The margin on p99 is within the noise between machines.

## Through faults

The worst delays did not come when a node failed. They had three other causes:

| cause | change |
| --- | --- |
| A restarted node was given leadership while its code was still interpreted and it was reloading the window. | For 25 s a node says that it is cold. It is not handed leadership, and waits two more turns in an election. |
| Subscribers of a killed node moved to another, and rebuilt all rows on a loop that a partition needed. | The loops of their own, above. |
| A kill was noticed only after the same 180 ms of silence as a pause. | A refused connection starts the election at once (34019c0). |

With the first two, a 400 s window gave worst delays of 338, 454, 509 and 535 ms, and the full hour 310 and 663 ms. The
663 was a kill, which prompted the third. [Past runs](past-runs.md#three-nodes) has the runs since.

Restarts also took 45 s, in which the cluster could not afford another fault. [Checkpoints](../decisions/keyed-threshold.md) cut that to under 10.

## A hundred subscribers

Each subscriber kept its own copy of the 60,000 rows. With 100 for each task the nodes grew to 18 GB and p99 was 27.7 s.
Subscribers at the same slide now share one maker of lines (e07d1d4): 3.1 GB, 1.05 cores and 94 ms. One that
filters by key or asks for a step still has its own copy.
