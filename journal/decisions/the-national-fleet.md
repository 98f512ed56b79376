# The national fleet on thirty machines

## The questions

Three two-core nodes now hold [ten million plugs](ten-million-plugs.md) on one machine. These need more cores, memory or disk than that machine has.

| question | smallest cluster | disk, worked out beforehand |
| --- | --- | --- |
| Do 40 million plugs fit on 30 two-core nodes, with a window of 15 minutes, through a restart and two losses at once? Does a push past capacity end by itself? | 30 nodes and 10 senders, of two cores each | 36 billion readings × (3 computing copies × up to 4.5 bytes + 2 storing × 2) ÷ 30 = 21 GB a node |
| With the true hour of 4 million plugs, far past the page cache, what do a restart, two losses and a doubling cost, and how long do they take? | 12 nodes of two cores, 12 more for the doubling, and a sender | 14.4 billion readings: 21 GB on each of 12, and 25 GB on each of 10 |
| Does a reading cost as much on 18 one-core nodes as on three? | 18 quiet cores, and senders | under 2 GB |
| Do 12 nodes carry Voltline's load in 500 partitions on 3 cores, within 250 ms, with one always paused? | 24 quiet cores, and a sender | under 5 GB in all |

## The answers

Each is a single run, but for the flat-out pair, which ran twice. No checked answer was wrong. Later entries take up [the two losses](scattered-replicas.md), and [what was not run](the-last-large-runs.md).

| | target | measured | |
| --- | --- | --- | --- |
| 40 million plugs on 30 nodes, healthy | p99 150 ms | 467 ms | missed |
| the same, through a restart; two lost | 500 ms | 419 ms; **38 s**, with readings refused | met; missed |
| the same, pushed past capacity | recovers by itself | in 44 s | met |
| 4 million plugs and the true hour on 12 nodes: a restart; two lost; 12 more | 400 ms, none refused | 448; 273; 236 ms, none refused | missed; met; met |
| the same: copies whole; new nodes at their share | 10; 15 minutes | 10 min 21 s; eleven of the twelve | both narrowly missed |
| 18 one-core nodes' readings per CPU-second, over three nodes' | 80% | 55%, 53% | missed |
| 500 partitions on 12 nodes, one always paused | 3 cores, 250 ms | 6.3 cores, 714 ms | missed |
| Three nodes, pinned to a core each on one host, take 18 streams | | accepted; with no tasks, idle at 10 to 14% of a core | met |
| 1,000 nodes; 70% skew; a full day; doubling at 40 million | | | not run |

## The machines

Nodes were virtual machines of two AMD EPYC cores and 8 GB, about 2 ms apart. Their network runs through tunnels, which took 0.3 to 0.45 of a core, and which the nodes' figures leave out.
**Their hosts were crowded.** The mean node had 0.13 of a core stolen, and at any time several had 0.5 to 1.1. That explains much of the tails below, but a real fleet has such machines too.

Clocks began up to 45 ms apart. Each was compared with one machine's every 20 s, by the quickest of 40 round trips, and corrected. The error left was 0.2 ms at the median, and 1.2 at most.

Every run used `moving`, a trained cache (but for one of the 30, where training failed), the default of two losses survived unless it says otherwise, and a new seed. The benchmark was patched to print each result's arrival, to go on metering past a lost node, and to take a number of partitions.
On separate machines the milestones were logged, two nodes ran a profiler, and each subscriber listened to three nodes. A lost pair was two neighbours, which share most of their partitions. It was cut off at one moment, and then destroyed.

## Forty million plugs

`bench-shard --plugs 40000000 --shards 10 --window 900 --day 1800 --rise 60 --fill 900 --connections 3 --check-every 200`, with 60 partitions and `-Xmx5500m`.

### The first run never caught up

At `1a67d72c`, results fell behind during the rise, while the JVMs were cold. Eight minutes later ingest was current at 40 million a second, but results were still **two minutes late**. The run was stopped unchecked.

I took it for a plain lack of CPU, and was about to ask for larger machines. The profile said otherwise: keyed operators, the work that was wanted, had 2% of it.

| share of two nodes' CPU | behind, before | healthy, after | behind, after (one node) |
| --- | --- | --- | --- |
| estimates | 20% | 7% | 11% |
| subscribers' views | 18% | 1% | 10% |
| the collector | 15% | 6% | 10% |
| operators | 2% | 11% | 15% |
| judging, blocks and the log | 14% | 30% | 18% |

The milestones showed one slide of counts coming every 1.3 s. Three things kept it so.

1. **A reply held one slide.** A partition stops counting at half a million readings, and these had 667,000 a second. Each slide then took a round trip to the slowest of 60 partitions.
2. **The root estimated slides that had closed minutes before.** Input counted as catching up only if it had moved in the last 100 ms. Each estimate had the partitions count blocks for five combiners, in the way of the exact counts.
3. **It also withheld rows** of results that were two minutes late already. A view that drops a partition must replay it from the last base, up to 300 slides back.

So being late made every slide dearer. Now input that is working off a backlog is given as long as that backlog, up to 5 s, before anything is estimated or withheld. A reply holds four times as much (`d4d2563b`). And two of a branch's combiners work, where all five did (`10da38de`).

The same machines then ran the same command. The rise peaked at 5.1 s, and a minute after its end results were on time. **The changes went in together, so their shares are not known**, and the build had a quarter of an hour of other work in it too.

| considered | |
| --- | --- |
| Give a partition's rows the same patience | No. One that limps would never be withheld again. Rows wait only while the globals are behind too. |
| Count the backlog from the close | That is what the second run had. But a task that is kept on time by estimates would then wait past its ceiling, so it now counts from the deadline. |
| A test on a simulated cluster | Two attempts gave the same labels with and without the change, or nearly. A small backlog comes in one reply there. `DeadlinesTest` covers the rule alone. |

### The second run

| | median, p99, worst ms | |
| --- | --- | --- |
| healthy for 12 minutes, while the window filled | 224, 467, 1,022 | 0.53 cores and 3.3 GB a node; 0.38 cores a sender |
| healthy for a minute, with it full | 202, 328, 397 | A node reads 35 MB a second, and writes 39. |
| a node is killed and restarted | 198, 310, 419 | It served 46 s after the kill. |
| two are lost | 12,887, 36,921, 38,172 | On time again after 2 min 51 s. 57,839 readings were refused as `late`. |
| on the 28 left, all senders stop for 15 s, and then send 600 million readings as fast as they can | worst 23,863 | On time 44 s after they went on. None was refused. |
| on those 28, rebuilding | 203, 652, 916 | |

One fault was not planned. A sender had half its CPU stolen for two minutes, and fell 7 s or more behind. Its seconds were held, results were up to 29 s late, and 816 readings were refused. That ended by itself too.
Of 73 billion readings, every global median and the rows of 30,004 homes were checked. `fleet_now` was on its fallback throughout, as it must be with this window.

| done, median ms after the close, at the slowest partition or range | |
| --- | --- |
| slide closed | 39, and 10 at the median partition |
| counts combined, then collected | 71, 83 |
| medians ranked | 119 |
| globals decided | 125, 129 |
| rows made | 154, 174 |
| the root knows that they are | 179, 210 |
| header decided, and lines written | 214, 232 |

No step stands out, so 150 ms needs fewer of them. Two ideas were not tried. A combiner usually has a slide's counts already, from the estimate, and could be told at the close that they stand.
And 60 partitions make three branches of 20, where eight of eight would merge less each.

**Two losses leave no slack.** The close in which they were lost took 437 ms. But eight partitions now needed all three of their remaining voters, and one of those had half of its CPU stolen.
Replicas lie on neighbours, so the same two or three nodes also took over as leaders and combiners, and 30 s later began to compute four more partitions each. That node fell behind, and its partitions' seconds were held.
Scattering the replicas would share that out. One close, 10 s after the loss, waited a second for a branch's counts though its partitions had all closed. The cause was not found.

**The rebuild barely moved.** Background work gets only 5% of a machine that is 60% busy, and with the tunnels most were near that. After 12 minutes, 3 of the 20 copies had been replaced.

## Four million plugs and the true hour

`bench steady --nodes ... --plugs 4000000 --seconds 1800 --connections 3 --check-homes 2000`, at `1a67d72c`. The hour filled under a manual clock in 12 minutes, at about 25 million readings a second.

| | median, p99, worst ms | |
| --- | --- | --- |
| healthy | 68, 128, 163 | 0.30 cores, 1.7 GB of memory and 13 GB of disk a node |
| a control node is killed and restarted | 69, 225, 448 | It served 16 s after the kill. The 448 came 4 s later, when another node, with much of its CPU stolen, fell silent. |
| two control nodes are lost, and rebuilt with no operator | 74, 167, 273 | The loss itself cost 110. |
| twelve nodes join the ten | 72, 144, 236 | |

Every timed result kept its contract, those of `fleet_now` included. The rebuild's 10 min 21 s include the wait of 2 minutes. A partition that has lost two copies gets them back one after the other, and the last began its second after nine minutes.

The first move to a new node began after 100 s. After 15 minutes, 21 nodes held five or six replicas each. The other held three, and had half of its CPU stolen. Nothing had been split yet.

## What grows with the cluster

`ScaleBenchmark` had stopped running, since its subscriber's `until` was no longer valid. These are its counts for one slide, summed over the nodes.

| one loss survived, 2,000 plugs a node | 3 nodes | 9 | 18 |
| --- | --- | --- | --- |
| messages | 554 | 5,960 | 9,407 |
| of those, pings | 159 | 1,615 | 3,800 |
| steps on main loops and workers, for each node | 1,322 | 2,996 | 1,697 |
| steps on control loops | 362 | 774 | 1,156 |

Nine nodes are the worst, since up to 24 partitions every owner of every range asks each of them. Three need no message for their counts at all.

| 12 nodes, 500 partitions: messages | before | after `10da38de` |
| --- | --- | --- |
| how far the rows are | 18,423 | 6,352 |
| counts of open slides | 13,785 | 9,291 |
| counts of closed slides | 2,932 | 2,932 |
| reads of feeds, mostly by replicas that only store | 5,604 | 5,087 |
| Raft | 4,794 | 4,938 |

Two combiners had asked all five replicas how far their rows were. They now ask two, and the rest when those fail or are overdue. **What that saves in CPU was not measured.** Calls are still not bundled by peer, and an idle partition still commits every second.

My first version also asked a three-node cluster's replicas in another order, and two cases of `OverloadTest` failed. One had a late result whose cause did not name the overload. Three nodes' calls are as they were, but those cases are near an edge.

### Flat out

`bench flat-out --node-cores 1 --survive 1 --window 300 --seconds 600`, with 200,000 plugs a node, at `da58cd9f`. All nodes were on one virtual machine of 32 cores, of which the host stole one to four.

| | 3 nodes | 9 | 18 |
| --- | --- | --- | --- |
| million readings per CPU-second | 3.54, 3.99 | 2.53 | 1.97, 2.12 |
| million a second | 10.5, 11.9 | 16.6 | 13.4, 15.1 |
| cores that the nodes used; the sender | 3.0; 1.6 | 6.6; 2.2 | 7.0; 2.1 |

**Only the three were flat out.** One sender with one manual clock left 18 nodes 60% idle, and an idle node wakes for each small batch. So this does not say what 18 could take. That needs a sharded sender under a manual clock.

| ns a reading, over all nodes | calls | judging, blocks and keyed | log and Raft | compiler | counts | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 38 | 107 | 15 | 25 | 37 | 28 |
| 18 nodes | 144 | 171 | 36 | 50 | 27 | 45 |

Calls are half of the difference, and their dearest parts are sending, receiving and waiting on sockets. The sender splits each batch 36 ways in place of six, which probably explains the second column too.

### The straggler

Voltline's load in 500 partitions, on twelve nodes of two pinned cores each, on the same machine. The window of 600 s was still filling. Each node in turn was paused for 2 s, 36 times with no gap.

| losses survived | cores | healthy: median, worst ms | with pauses |
| --- | --- | --- | --- |
| 2 | 6.3 | 144, 279 | 122, 714 |
| 1 | 6.1 | 142, 338 | 129, 340 |

The exact tasks kept their ceilings while timed, and nothing was refused. Half of `fleet_now`'s results were late, and the first results after the manifest were up to 16 s late.
Two more copies cost next to nothing, so the cost is in the 3,000 keyed operators and their calls. From the nodes' start, workers had 30% of the CPU, main loops 28%, compilers 22%, the collector 6% and forced writes 6%.
Trimming calls will not halve that. A node's small partitions would have to share one turn and one answer for each slide.

## The dry run

For one whole copy, with a `max_rate` of 1.5 times the fleet. The estimates for 40 million, and the new ones for counts, are worked out from its formulas.

| estimated, measured | 4 million plugs, an hour | 40 million, 15 minutes |
| --- | --- | --- |
| readings on disk | 35, 26 GB | 86, 88 GB |
| the value index | 8.1, 6.6 GB | 20, 20 GB |
| a second's counts, before | 1,320, 260 KB | 13,200, 680 KB |
| the same, now | 274, 260 KB | 722, 680 KB |
| heap for one task's groups | 880, at most 410 MB | 8.8, at most 1.7 GB |

Counts were estimated in proportion to the rate, but grow as its 0.42nd power. That was fitted to the sizes of earlier runs, and these two agree with it.
**The heap for groups is still two to five times too high.** The line for open readings is an upper bound, and with keys came to four times what 4 million plugs held.
