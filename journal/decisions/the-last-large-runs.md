# Skew, a full day and five hundred nodes

## The questions

| question | smallest cluster | disk, worked out beforehand |
| --- | --- | --- |
| With scattered replicas, do 40 million plugs on 30 nodes outlast the loss of two neighbours, and how soon are the copies whole? | 30 nodes and 10 senders, of two cores each | 17 GB a node as measured before, and 20 on the 28 |
| Is the busiest of 12 range owners within 1.1 times the mean, with 70% of the readings in one moving range? | 12 quiet nodes of two cores, and a sender | 2 GB a node |
| Does a full day of 34.6 billion readings expire exactly, through a restart and an empty disk? | 3 nodes and a sender, of eight cores each, to send it in half an hour | Only counts last a day: 90 KB × 86,400 = 7.8 GB, and 4.1 GB for the hour's readings |
| Do 1,000 nodes keep Voltline's ceilings from the first result, through two losses? | 1,000 of one core | under 1 GB |
| What does scattering cost with 500 partitions, where it triples the peers of a node, and why are the first results late there? | the same 12 | under 1 GB |

[Another entry](scattered-replicas.md) answers the first, and has the cost of scattering. The machines, clocks and patches to the benchmark were [as before](the-national-fleet.md#the-machines), and the hosts as crowded. Each figure is from one run.

## Skew

`bench skew --profile hot-range --nodes ... --check-homes 1000 --connections 2`, with the full hour. Nothing was wrong, refused or late.

| after each of four moves of the hot range | boundaries move | fixed |
| --- | --- | --- |
| the busiest node's range work over the mean, 10 to 15 s later | 1.20, 1.22, 1.16, 1.17 | 1.28, 1.40, 1.25, 1.34 |
| 15 to 30 s later | 1.41, 1.22, 1.21, 1.11 | 1.31, 1.31, 1.38, 1.35 |
| the busiest range's share of the counts, over the mean | 1.06, 1.06, 1.05, 1.03 | 3.9, 3.5, 3.6, 3.6 |
| result delay: median, p99, worst ms | 54, 114, 153 | 45, 80, 98 |

**The target of 1.1 is missed.** The counts are even, six slides after each move. But the target is for CPU time, of which a node's ranges take only 6 ms a second.
Most of that is the same for any range, as the fixed column shows, and these machines differed by up to a factor of two. The fixed run came second, on warm JVMs, so its lower delay is no fair comparison.

## A full day

`bench steady --nodes ... --fill 87000 --seconds 420 --check-homes 300 --connections 2` sent 35.6 billion readings, the first day of them in 25 minutes. The day then expired for 42 minutes of event time.
Every global median of 355,796 results was right, and so were the rows of 300 homes. Nothing was refused or late.

| | measured | target |
| --- | --- | --- |
| result delay through both faults: median, p99, worst | 20, 54, 74 ms | 100 ms: met |
| a killed node serves, from its start | 6.7 s | 5 s: missed |
| an emptied one | 170 s | 2 minutes: missed |
| a node's disk; memory | 12.8 GB; 1.6 GB | |

The emptied node spent all that time copying: blocks at about 95 MB a second, and counts at 50 to 85, the last feed alone at the low end. Copies are capped at 125 MiB a second, which would take 98 s, and a feed has one megabyte in flight.
Its windows had loaded within 2 s of the last copy. The restart was not profiled.

## Five hundred partitions

On 12 separate machines the target of 3 cores and 250 ms is [still missed](scattered-replicas.md#what-it-costs) by a factor of two and more. The profile is flat: the compiler has 10%, socket calls 10%, the collector 5%, writes and forces 4%, and the keyed operators only 7%.
The rest is some 3,000 operators' turns and calls, with no method over 3%. Bundling them by peer is no small change, and was not tried.

Leaders were elected within a second or two of the manifest, and the nodes served after 4 to 5 s. Half of a node's CPU in its first 35 s was the compiler's. So the first results are late for cold code, and no one step is worth mending.

## Five hundred nodes

**A thousand were not run**, since no more than 500 machines were to be had. Each node had one core, and six of them shared larger machines with the senders and the checks.
`bench-shard --shards 4 --partitions 500 --window 60 --day 60 --rise 10 --fill 50 --seconds 190 --connections 3`, just before `42e2a3d2`, with milestones logged. Every row was right, and nothing was refused.

| | result delay | |
| --- | --- | --- |
| the first result after the manifest | **22.7 s** | Results were within their ceiling from the 27th on. |
| the load comes on | worst 963 ms | |
| a partition's leader and its next in line, both combiners, stop for good | worst 564 ms in the next 10 s | Their copies were whole after 2 min 11 s. |
| 90 s later, the controller and another control node do too | worst 534 ms | |
| all 190 timed seconds: median, p99, worst | 263, 576, 648 ms | The exact tasks kept their ceilings. `fleet_now` was late throughout, as it is with so short a window. |

**The target of 400 ms is missed**, and the losses are not why. The median partition closed after 9 ms, but the slowest of 500 after 86. Counts were collected at 119, the globals decided at 177, the rows made at 210, and the header decided at 320.
So over half of the time passes at a controller with one core, of whose profile the compiler still had a quarter. Two or three partitions changed leader every second throughout.

In the 20 s after the manifest, there were 965 elections, the controller changed more than once, and nodes found themselves cut off 50 times. Every link is new then, and this network can take seconds over a first packet.
Scattering gives a node 20 partners in place of eight, and may have made that worse. An earlier version, with three replicas, took 8 s on 1,000 nodes.

## The dry run's heap

The estimate charged each plug for what only its home needs, and priced open readings as lists, where a fleet that reports every second is held in tiles. It now gives both parts.
These are a node's charges in MB, against the formulas for its share of the keys, with a `max_rate` of 1.5 times the fleet.

| before; now; measured | 400,000 plugs on 3 nodes | 800,000 on 3 | 40 million on 30 |
| --- | --- | --- | --- |
| tasks | 189; 59; 68 | 362; 102; 103 | 1,740; 444; 341 to 363 |
| open readings and keys | 199; 85; 86 | 398; 140; 143 | 3,310; 963; 700 to 726 |

The first column was taken just after the start. Two hours of readings later, sent flat out, its tasks had 105 MB, which is 1.8 times the estimate. Why was not found.
