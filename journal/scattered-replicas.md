# Scattered replicas, and a share for restoring them

## The problem

With [40 million plugs on 30 nodes](the-national-fleet.md#the-second-run), losing two neighbours cost 38 s and 57,839 readings, and only 3 of their 20 copies were rebuilt in 12 minutes.
Replicas lay on consecutive nodes, so two or three survivors got all the leading, combining and computing. And background work got 5% of a machine that was 60% busy.

## Scattering

| option | verdict |
| --- | --- |
| Fixed offsets for each lap round the ring | Not built. They balance whole laps only: with 500 partitions on 1,000 nodes, even offsets would leave half of the nodes empty. |
| Choose each replica greedily | Not built. The last parts are left with nodes that they already have, and zones would need their rules again. |
| **Start from the ring, and trade** | Chosen. Two parts swap their second replicas, or their third, and so on. Every node keeps its count of each role, and no trade bunches a zone. |

| 60 partitions on 30 nodes | ring | scattered |
| --- | --- | --- |
| partitions that two nodes share, at most | 8 | 2 |
| nodes that take over two lost neighbours' 12 computing roles | 4 | 9 or more |
| nodes that do the 12 combiners' jobs | 9, of which 3 are control nodes | 12, of which 3 are |
| triples of nodes whose loss stops a partition | 4% | up to 15% |

The last row is the price, and is past what the cluster promises. Up to twice as many nodes as voters keep the ring. Existing partitions are not moved.

Combiners are the leaders of evenly spaced partitions. With two laps of leaders, those fell on the same nodes twice. Each lap now starts one node further on.

## A share for restoring

A node that hosts a part which is making up for a lost replica may fill its machine to 80%, and gets up to 15% even near a ceiling. Each node sees that in the control state, so nothing new is sent.
At first the 15% was given even on a full machine, which made an indispensable voter fall behind. Such nodes are now the last to get new copies.

## Questions for separate machines

| question | smallest cluster | disk, worked out beforehand |
| --- | --- | --- |
| With scattered replicas, do 40 million plugs on 30 nodes outlast the loss of two neighbours, and how soon are the copies whole? | 30 nodes and 10 senders, of two cores each | 17 GB a node as measured before, and 20 on the 28 |
| Is the busiest of 12 range owners within 1.1 times the mean, with 70% of the readings in one moving range? | 12 quiet nodes of two cores, and a sender | 2 GB a node |
| Does a full day of 34.6 billion readings expire exactly, through a restart and an empty disk? | 3 nodes and a sender, of eight cores each, to send it in half an hour | Only counts last a day: 90 KB × 86,400 = 7.8 GB, and 4.1 GB for the hour's readings |
| Do 1,000 nodes keep Voltline's ceilings from the first result, through two losses? | 1,000 of one core | under 1 GB |
| What does scattering cost with 500 partitions, where it triples the peers of a node, and why are the first results late there? | the same 12 | under 1 GB |
