# The national fleet on thirty machines

## The questions

Three two-core nodes now hold [ten million plugs](ten-million-plugs.md) on one machine. These need more cores, memory or disk than that machine has.

| question | smallest cluster | disk, worked out beforehand |
| --- | --- | --- |
| Do 40 million plugs fit on 30 two-core nodes, with a window of 15 minutes, through a restart and two losses at once? Does a push past capacity end by itself? | 30 nodes and 10 senders, of two cores each | 36 billion readings × (3 computing copies × up to 4.5 bytes + 2 storing × 2) ÷ 30 = 21 GB a node |
| With the true hour of 4 million plugs, far past the page cache, what do a restart, two losses and a doubling cost, and how long do they take? | 12 nodes of two cores, 12 more for the doubling, and a sender | 14.4 billion readings: 21 GB on each of 12, and 25 GB on each of 10 |
| Does a reading cost as much on 18 one-core nodes as on three? | 18 quiet cores, and senders | under 2 GB |
