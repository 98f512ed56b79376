# Scattered replicas, and a share for restoring them

## Questions for separate machines

| question | smallest cluster | disk, worked out beforehand |
| --- | --- | --- |
| With scattered replicas, do 40 million plugs on 30 nodes outlast the loss of two neighbours, and how soon are the copies whole? | 30 nodes and 10 senders, of two cores each | 17 GB a node as measured before, and 20 on the 28 |
| Is the busiest of 12 range owners within 1.1 times the mean, with 70% of the readings in one moving range? | 12 quiet nodes of two cores, and a sender | 2 GB a node |
| Does a full day of 34.6 billion readings expire exactly, through a restart and an empty disk? | 3 nodes and a sender, of eight cores each, to send it in half an hour | Only counts last a day: 90 KB × 86,400 = 7.8 GB, and 4.1 GB for the hour's readings |
| Do 1,000 nodes keep Voltline's ceilings from the first result, through two losses? | 1,000 of one core | under 1 GB |
| What does scattering cost with 500 partitions, where it triples the peers of a node, and why are the first results late there? | the same 12 | under 1 GB |
