# What the control plane does at a thousand nodes

## The question

Reading the code had found work that grows with nodes times partitions: the survey, lookups in the map, and the progress of rows. [Patches](map-patches.md) had cured the map. Which of the rest matter?

## Counts

`ScaleBenchmark` with 1,000 nodes, 500 partitions, five replicas and Voltline's tasks, under a profiler, before the changes below. All 240,000 readings were saved and all six results arrived. Their content was not checked.

| a slide | messages in all | KB at the median node | KB at the busiest |
| --- | --- | --- | --- |
| pings | 249,707 | 191 | 238 |
| Raft | 136,205 | 20 | 78 |
| estimates | 13,669 | 1 | 42 |
| the progress of rows | 7,965 | 0.6 | 43 |
| the control state | 2,985 | 15 | 103 |
| the survey | 999 | 0.2 | 154 |
| all | 425,369 | 232 | 619 |

**I had expected the survey and the rows to be the cost. They are 2% of the messages**, and the controller's whole work was 0.3% of the profile. Nine messages in ten only say that a node is alive.
What did show was work that every node repeats.

| share of the profile | what | now |
| --- | --- | --- |
| 15% while forming, 1.5% afterwards | Encoding JSON, in part the same change once for each of 18 followers | A change is encoded once, and its bytes are passed on. |
| 3.4% | A node that had long joined searched the members for its own address, several times a second. | It no longer does. |
| 1.7% | A patch hashed every entry of every list. | A list that is as it was is seen to be so. |
| 6% of the controller's | The progress of rows went over all partitions at each branch's answer. | It does so once for each result, but for two plain scans. |
| not timed | The controller read 1,000 reports on its main loop. | It reads them on the documents' loop. |

The profile was not taken again, so these are the most that each can gain. `ControlTrafficTest` bounds the counts for each node and partition, on 24 nodes.

## Left

| option | why |
| --- | --- |
| A survey of changes only | Every live feed's reach changes between two surveys, and so does every load. Little would be left out, and a relay that keeps nothing would have to remember. |
| Combiners send a minimum of their rows' progress | It would save 43 KB a second at one node. A header that may withhold rows needs every count. |
| Index the map by node | The survey's square was gone already. No other lookup is in a loop over nodes, but for a removal's plan. |
| Fewer ages in pings | Not built, and the largest that is left: a byte for each member, 80 times a second at each node. |
| Keep the ranges' boundaries out of the map | Each move is a new map, which every node scans and stores. That was about 4% of the profile. |
