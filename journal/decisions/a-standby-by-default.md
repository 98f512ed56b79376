# A standby for every live subscriber

## The problem

The published delays were of subscribers with two connections, but the client's default was one. With its node cut off or frozen, such a subscriber was 0.7 to 4.2 s late. A webhook waited until the controller found its node down, which takes seconds.

Noticing sooner is not enough. A node that has no subscribers must first load the task's rows, and that took 2 s for 300,000 of them. So whatever stands by must have the rows loaded.

## The client

| option | outcome |
| --- | --- |
| Two full connections | Doubles the bytes of `rows=all`, and the work of every read of the past. |
| Open a second when a result is overdue | The client cannot know when one is due, and the second node would be cold. Not built. |
| A second with `rows=none`, as a witness | It costs almost nothing, but keeps no rows loaded. Not built. |
| **A second with `rows=changes`, while results are waited for** | Chosen. |

Where the program wants changes, both connections deliver. Where it wants all rows, the standby only shows that a result exists. If the main connection then brings no byte for 100 ms, and 1 ms more for each 100 kB of the last result, they change places.

The standby opens once the main connection has waited 300 ms for a line, and closes after 30 lines with no wait, since it cannot hasten a backlog. A read whose `until` has passed never has one. Its failures end nothing.

`bench events`, on four busy cores that all processes shared, one run each:

| worst delay, ms | one connection, 20,000 plugs | standby, 100,000 plugs |
| --- | --- | --- |
| `cut_off` | 1,778 | 316 |
| `freeze` | 1,748 | 307 |

**Cost.** A second node holds and updates the rows. Subscribers at one node share that copy. `connections(1)` spares it.
With `rows=all` and 30,000 homes, the nodes' `results` threads took 0.023 cores with one connection, 0.038 with the standby and 0.041 with two full connections, out of about 0.8 in all.
Those are single samples of 18 s on busy cores, from runs that were stopped before their check. So the standby adds about 2% to the nodes' work, but saves little against two connections: updating the rows costs more than sending them.

Nodes name their zone in progress lines, and a standby in the main connection's zone tries up to three other nodes.

**Left.** A subscription's first result has no standby.

## Webhooks

The node whose turn is next runs the same sender. Before each post it asks the present sender how far that has got: it skips what was sent, waits for what is being sent, and posts only if two questions go unanswered for 120 ms each. So it needs no buffer, and no committed state changed.

A sender that is only slow, or is cut from its standby alone, causes repeats, which receivers must already expect. Each node posts a result only once the one before is known to be taken, so changes still build on each other.
