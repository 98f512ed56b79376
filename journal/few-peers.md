# Few peers, and a wide rebuild

## The problem

Since a node speaks to each peer once a tick for all their groups, its cost follows its number of peers. A new stream gave it four. Each loss and each growth then added more, since a replica went to whichever node was lightest.
But the fewer peers, the fewer nodes can share a rebuild.

## Method

`PlannedCluster` runs the controller's planning alone, on 50 nodes with 500 partitions. A copy takes 6 s, and a source shares its time among its copies. So the counts are exact, and the times only compare.

Fixed sets of three would have two peers, but only two sources for a rebuild. I kept the ring, with four of each, by that reasoning alone.

## Rebuilding

A replica goes where it needs fewest new peers, among the nodes that it leaves within some share of the mean.

| share of the mean | one loss: destinations, mean peers, time | five losses: mean and most peers | most held, of 33 |
| --- | --- | --- | --- |
| lightest node, as before | 30, 6.0, 94 s | 15.2, 27 | 34 |
| **1.1** | 11, 4.4, 96 s | 5.4, 9 | 36 |
| 1.2 | 6, 4.0, 96 s | 4.4, 6 | 38 |
| no limit | 10, 4.4, 128 s | 6.8, 11 | 39, and balancing follows |

Thirty destinations were no quicker than six, since the sources set the pace. My first table had five equal rows: the share was read once, into a constant.

Real machines corrected the model twice. The nodes that need no new peer are the lost node's neighbours, which are the sources, and one allowance covers sending and taking in. Sources now take nothing if others
have room, which costs 4.7 peers for 4.4. And an empty newcomer stayed the best choice for part after part, which queued there while nine others were idle. A queue is now three long at most.

## Growing

| 50 nodes double | mean peers | copies that old nodes send, of 700 |
| --- | --- | --- |
| before | 10.3 | 565 |
| fewest new peers first | 5.0 | 635 |
| parts that a new node already holds first | 10.7 | 271 |

Neither wins, so the donor decides: over half busy, it takes the last way. A follower's successor goes last in the list, where history is asked for first. Growth by a fifth gives 7.2 peers, against 8.0.

What failed on the way:

- Preferring peers emptied one donor below the mean, and with 100 partitions 16 of 66 copies then went between old nodes. I first preferred donors that would stay over the mean. That chose weightless value ranges over partitions.
  Now the donor must be within a tenth of the heaviest.
- A node under the mean is the only destination. Its waiting time was then never cleared when it rose over the mean, and a passing burst moved an hour of history. `BalancerTest` caught it.
- In an overload a node with three idle ranges seemed as full as one with three partitions, and the overload never ended. Ranges now weigh nothing then.

## Raft was not the cost

`ScaleBenchmark` gave the median of those 50 nodes 2,800 messages a second, and only 300 were Raft's. Partition i was on nodes i to i + 2, so the 24 partitions of a combiner were on 26 nodes, all of which it called and so pinged.

| | messages | pings | main loop, ms a second |
| --- | --- | --- | --- |
| partitions dealt round the ring | 2,797 | 1,203 | 51 |
| **neighbours on the same nodes** | 2,133 | 855 | 32 |

The rest is mostly 48 range owners that each wait at 21 combiners, and calls that are still made for each partition.

## How many partitions

A stream now starts with one for each 100,000 of its `max_rate`, from 2 to 8 a node. Cores are not consulted: eight a node is already three replicas for each worker of the largest, and a quiet stream on large machines needs none of them.

## A large stream's first results

On 18 two-core machines with an AOT cache, the first four results of a new stream of 500 partitions were decided 3,241, 2,241, 1,338 and 441 ms after their closes: the replicas took 3 s to start.
Its clock now starts 12 ms later for each partition past 24, and `apply` waits for that. They were then 1,108, 423, 194 and 179 ms. So the very first still misses its ceiling, by a tenth. I take that to be code that has never run, and did not confirm it.
