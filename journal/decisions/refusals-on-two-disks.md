# Counts of refusals go to a neighbour

## The problem

A node forced its counts to its own disk before it answered, and the controller collected them every 2 s. A lost disk took the last ones with it.

## The rule

A node also sends its counts to two neighbours, and answers once one has forced them. Neighbours report those copies in each survey. Counts are totals for one run of one node, so a copy and the original never add up.

| option | why not |
| --- | --- |
| Commit each count in the control group | That log decides results. One sender with a wrong clock would put a commit there for each batch. |
| Keep the copy in memory | A power cut that kills one disk is one ordinary event. |
| One neighbour | Each refusal would wait 250 ms just after it died. |

An answer still waits for at most 250 ms, since a verdict matters more than its count. So a count can be lost if no neighbour can write then. So can that of a run which no survey ever saw, if its node never starts again.
