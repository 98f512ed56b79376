# Losing two of thirty nodes

> **Overturned in part.** A rebuilt copy now [votes before it is whole](voting-before-filling.md), and is [filled faster](rebuilding-fast.md).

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

### What it costs

Raft's messages are bundled by peer, and a node now has more peers. This is the worst case: Voltline's load in 500 partitions on 12 two-core machines, with a window of 50 s.
Each node in turn was paused for 2 s, through 48 of the 72 timed seconds. The builds alternated, and differed only in scattering. No answer was wrong.

| | ring | scattered |
| --- | --- | --- |
| cores | 5.36, 5.53, 5.67 | 6.04, 6.46, 6.23 |
| median delay, ms | 213, 196, 198 | 212, 270, 255 |
| worst | 643, 991, 648 | 778, 858, 982 |
| worst as the load came on, with cold JVMs | 1,856; 2,465; 1,405 | 2,627; 3,838; 5,086 |

So it costs 10 to 17% there. With 40 million plugs in 60 partitions a node took about 0.5 cores either way, though those runs did not alternate.

## Rebuilding, in three tries

Each is one run of the [same command](the-national-fleet.md#forty-million-plugs) on a new seed, on mostly the same machines. The lost pair were neighbours and both combiners, and shared two partitions, which is the most.

### First: a guaranteed share

Nodes that made up for a lost replica could fill their machine to 80%, and always got 15%. The loss cost 338 ms. Twelve different nodes took over the computing, nine of them within 24 s, which cost 373.
**Then the rebuild began, and results were up to 129 s late**, for eight minutes. It refused nothing, and 19 of the 20 copies were back 11 minutes after the loss.

One machine was slower than the rest. It was a combiner, served a subscriber, and was 90% busy. It was also one of the three voters left to a partition, and the controller gave it a new copy.
With 15% taken for background work it fell behind, so that partition stopped. Being late then kept it late: the collector had 17% of its profile, and replaying a subscriber's view 13%.

**So a guaranteed share was the wrong guess.** A full machine has none to give. I took it back there, and made full machines and indispensable voters the last choice for new work.
A rebuilt copy also no longer waits for its vote until every other replica has loaded its windows, which the slow node took nine minutes to do.

Before the loss, a two-core sender with half of its CPU stolen had fallen up to 29 s behind, and 25,452 of its readings were refused as `late`. Senders had four cores from then on.

### Second: spare the indispensable

A restart cost 274 ms, the loss 268, and the taking over 461. **The rebuild again made results 98 s late**, and 39,166 readings were refused. The run was stopped unchecked.

The same slow voter had been given a copy again, while an idle node got none. Among heaps that are over half full, the emptiest won by any margin, and that came before the new rule. My test had used empty heaps.
The milestones showed a second cause. Eighteen copies began in one survey, each with a snapshot of 667,000 keys. Within 12 s nearly every machine was half a core busier, and a partition with all five voters closed 600 ms late.

### Third: one after another

- Heaps within a tenth of each other count as equally roomy.
- Partitions with no voter to spare are rebuilt first, and other large ones wait for them. Those then begin a survey apart. Small ones still begin together.
- Restoring may fill a machine to 75%, where other background work stops at 60. It gets 5% of a full one, or near a ceiling, as before.

| just before `42e2a3d2` | median, p99, worst ms |
| --- | --- |
| the load rises for a minute, on cold nodes | worst 15,260, where the first two tries had 11,682 and 1,941 |
| healthy for 14 minutes | 202, 413, 535 |
| the loss and the taking over | worst 521 |
| the first two rebuilds begin; the other 18 do | worst 732; 725 |
| all 11 minutes | 228, 523, 732 |

Nothing was refused, and every timed result of the exact tasks was exact and within its ceiling. Of 64 billion readings, every global median and the rows of 30,004 homes were right.
The three changes went in together, so their shares are not known. The slow machine was also less busy than in the first two tries, at about 65% while it was indispensable.

**The targets of 150 ms at p99 and 500 at worst are missed.** Healthy results are [a chain of steps](the-national-fleet.md#the-second-run), each at the slowest of many machines. A node's profile is flat too: the log has 14%,
judging and blocks 12%, socket calls 11% and keyed operators 9%. Both peaks came as copies began, and so probably from their snapshots.

**So is that of whole copies in 10 minutes.** Every partition had four voters 5 min 50 s after the loss. But a copy takes three to five minutes, and only 9 of the 20 were back when the load ended, five minutes later. All the rest were under way.
The first try was quicker, and I chose the results over it.

What is not cured: a needed voter that is overloaded for any other reason still stops its partition, and the leaders then resign in turn because they hear no majority. Nothing moves a combiner or a subscriber off such a node.
