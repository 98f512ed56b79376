# A writer's route after going back

A Java writer stayed open while every directory was put back to before a split from 2 partitions to 6, and the stream was then split into 4. Its valid rows were refused as `invalid`, for good.
It ignored any route with fewer partitions than its own, as that of a node that is behind, and the new split had given the old numbers to other keys.

| option | verdict |
| --- | --- |
| Put a version in the route | Versions go back with the directories. |
| Follow every route | It mends this writer within a second, but rows sent in that second are still refused. With one batch in flight it also lets a later send overtake a waiting one. |
| Have the node send on the rows that a partition calls not its own | Chosen. A route is then only a hint, whatever the client. The batch is read only if it has an `invalid` row. |

The writer now also follows a smaller route, unless order is promised and sends are waiting. Otherwise all its rows would take the slow way for ever. With a route of 6 against 4 partitions, 8 of 40 homes were lost each second in the simulation, and now none.
