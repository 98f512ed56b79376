# Two limits that were not limits

## Replies

A compressed request of 121 KB, whose four million rows alternated between two refusals, got a reply of 247 MB. With a 1 GB heap the node died.
The reply was charged to the budget only once it had been built, and the verdicts never.

Cutting the list alone would have left four million runs in memory, twice. So an upload now goes a slice at a time, each slice's verdicts are charged as they come and then
folded into a summary, and the summary lists 100,000 runs. The same request now gets 6.7 MB in 4.8 s, and the node peaks at 288 MB resident.
Reserving the worst case up front was rejected by arithmetic: it would charge a healthy upload of 131,072 rows about five times what it uses.

## Open files

Clients could hold 90% of the limit. Under `ulimit -n 1024` that left 103, and a node with one small stream has 130 to 165 of its own. 1,100 idle connections
took it to 1,024, and it halted at its next file.

A larger fixed reserve only moves the fault, since a node's files grow with its partitions after the connections are in. So the node counts its
open files every 100 ms, less often with many connections, and leaves itself as many again, and at least 256. If its own use up half of that room, it closes the newest connections.
The same 1,100 now stop at 768 files, and the node takes on 24 more partitions. Files that more than double between two counts are [waited for](burst-of-files.md).
