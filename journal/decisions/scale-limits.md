# What grows with the cluster

## The problem

At 1,000 nodes, no node's messages a slide may grow faster than log N. The starting design sends everything through a
combining tree. We built direct calls first, because on three nodes they are the same thing. This measures what that
cost, and what is left since limits 1 to 7 below were dealt with.

**In the simulation the target is met.** From 10 nodes to 1,000 the busiest node's messages double, where log N triples. Part of that is
owed to the fixed ceilings of item 8.

## Method

`ScaleBenchmark`, in the `simulation` tests, runs real nodes with Voltline's four tasks and 20,000 plugs of the `moving`
profile. Each partition gets one batch a second, and one subscriber follows `outliers_1h`. After 9 slides it counts 6, with no faults.
The nodes' code was that of `f5ae454` before, and `e46a673` after. At every size all readings were saved and all 6 results arrived; their content was not checked.

```sh
mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/test-classpath -pl simulation -am
java -Xmx8g -cp "simulation/target/test-classes:simulation/target/classes:$(cat simulation/target/test-classpath)" \
  io.surety.simulation.ScaleBenchmark examples/voltline.yaml 3 10 30 100
```

Those four sizes take under a minute, and 1,000 nodes about two. Before, 300 took 7 minutes, so 1,000 were not tried. Messages cost no time in the
simulation, so it shows what grows, and not where a real node gives out. Calls within a node are not counted.

## Messages a slide

Sent plus received, at the busiest node, with the median node in brackets. Each line has its own busiest node.

### After

| nodes | 3 | 10 | 30 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| partitions | 6 | 20 | 60 | 200 | 500 | 500 |
| pings | 107 (107) | 413 (400) | 801 (467) | 1,560 (548) | 2,520 (533) | 2,206 (400) |
| survey | 2 (1) | 6 (1) | 6 (1) | 7 (1) | 7 (1) | 7 (1) |
| control state | 2 (2) | 9 (3) | 18 (3) | 21 (3) | 21 (3) | 21 (3) |
| **all messages** | 449 (398) | 2,088 (1,345) | 2,584 (903) | 3,716 (952) | 4,887 (954) | 4,169 (612) |
| **all KB** | 72 (69) | 170 (124) | 232 (85) | 276 (78) | 393 (105) | 485 (192) |

Still linear: the bytes of a ping's answer and of the survey, the splitter's look at each partition (166 messages a slide at 500), and forming, which asks every node.
Applying a manifest also called every partition, until [the later changes](#the-control-paths-with-slow-links).

### Before

| nodes | 3 | 10 | 30 | 100 | 300 | KB at 300 |
| --- | --- | --- | --- | --- | --- | --- |
| partitions | 6 | 20 | 60 | 200 | 500 | |
| pings | 107 (107) | 480 (480) | 1,547 (1,547) | 5,278 (5,278) | 15,935 (15,935) | 645 (645) |
| counts of open slides | 0 | 512 (448) | 1,344 (1,312) | 2,693 (384) | 6,620 (337) | 344 (17) |
| counts of closed slides | 0 | 192 (168) | 392 (384) | 576 (192) | 1,146 (160) | 68 (9) |
| row progress | 48 (24) | 216 (24) | 696 (24) | 2,376 (24) | 5,980 (20) | 302 (1) |
| feed reads: globals and rows | 4 (2) | 80 (28) | 224 (28) | 800 (28) | 2,174 (28) | 107 (1) |
| survey | 4 (2) | 18 (2) | 58 (2) | 198 (2) | 598 (2) | 315 (1) |
| control state | 2 (2) | 9 (3) | 27 (3) | 99 (3) | 297 (3) | 111 (1) |
| totals, ranks, overlays, range loads | 37 | 495 | 836 | 748 | 793 | 50 |
| Raft | 248 (240) | 261 (234) | 256 (235) | 257 (234) | 356 (289) | 24 (19) |
| **all messages** | 448 (397) | 2,268 (1,447) | 5,355 (3,584) | 13,056 (6,152) | 26,445 (16,780) | |
| **all KB** | 221 (217) | 224 (169) | 336 (205) | 746 (264) | 1,534 (692) | |

The busiest node overall is always the controller. Raft stays flat, since a node shares groups with few others, and so do
the root's questions, since ranges stop at 16. Messages average about 50 bytes at 300 nodes: their number is the cost.

## The control paths, with slow links

The runs above gave CPU no cost, never asked for the status, and had every link open. A real link that has been idle needs a connection and a handshake first.
So the benchmark (`5cfe8d7`) now times the main and log loops in real CPU, has every node scraped each 5 s, and loses an idle link's messages for up to a second. That showed three things, all mended in `03bf8c2`.

- **A link that was slow to open looked like a silent node**, and each fallback opened more: the relay recut its tree, and askers went past their combiners. Calls now wait for a link
  to open, the links that a failover needs are kept open, and the trees keep their shape when a node is silent.
- **Every node called the controller** for its join and its status, and the node that applied a manifest called every partition. These now go up the state tree, or by relay.
- **Plans and maps were made on the log loop**, and a leader whose log stalls hands over. From 24 nodes they are made on a worker.

Each figure is one run, with `-Dscale.opening=1000 -Dscale.scrapes=true -Dscale.pauses=4`, on one core of a busy 32-core machine. Counts and delays are simulated, and repeat exactly. CPU times do not, and
the worker's are not measured. "Busiest" is for each line alone. Every run saved all its readings in the six counted slides.

| before → after | 10 nodes | 100 | 1,000 |
| --- | --- | --- | --- |
| applying the manifest takes | 121 → 120 ms | 2,346 → 1,084 ms | 2,471 → 1,158 ms |
| messages meanwhile, busiest node | 481 → 481 | 12,177 → 3,049 | 64,037 → 4,506 |
| idle links used meanwhile, busiest node | 0 | 41 → 41 | 897 → 129 |
| longest task on a log loop meanwhile | 64 → 35 ms | 12 → 4 ms | 195 → 28 ms |
| messages a slide, busiest node | 2,197 → 2,189 | 3,234 → 2,971 | 5,075 → 2,088 |
| the same, median node | 1,366 → 1,368 | 953 → 952 | 614 → 605 |
| KB a slide, busiest node | 189 → 189 | 304 → 287 | 3,319 → 656 |
| the controller's log loop, CPU a slide | 10 → 11 ms | 19 → 12 ms | 86 → 24 ms |
| worst result delay through four pauses | 305 → 305 ms | 322 → 276 ms | 123 → 132 ms |
| worst result delay when a zone is lost | 24 → 23 ms | 887 → 34 ms | 1,828 → 48 ms |
| idle links used then, busiest node | 0 | 43 → 5 | 431 → 11 |

Ten nodes gain nothing, as they should. The busiest of 1,000 now has fewer messages than the busiest of 100, where the control nodes still hold partitions: from 128 nodes they are given none.
The changes went in together, so their shares are not known. A lost zone's delay depends on who led at that moment, and this is one seed.

The scrapes also found a wrong answer. The status named whichever control node had forwarded its request as the controller: at 100 nodes, 120 statuses gave three names between them. The report now names it.

## On real machines

42 two-core machines with 84 partitions (`5dc6659`) took Voltline's load with every result right, pauses included. They used 11 to 13 cores for
work that three nodes do on 0.8, which is the cost of these messages and of small batches. Healthy p99 was 188 ms, against 41 on three nodes of one machine.
The later runs, on up to 100 machines, are in [large-runs.md](../measurements/large-runs.md).

## The limits, in the order that they bite

### 1. Everyone pinged everyone

That was 53 messages a second for every other node. A node now pings six neighbours and those that it waits for, and has the rest by
[hearsay](hearsay.md). The median node went from 15,935 messages a slide at 300 nodes to 533, and has 400 at 1,000.

### 2. Every range owner pulled from every partition

That took 2 messages for each partition at each of 48 range replicas, and three to six times as many again for open slides. Owners now pull from at most
24 [combiners](combining-tree.md), which merge the counts of up to 24 partitions each. At 500 partitions the busiest node went from 9,000 messages a slide to under 800.

### 3. The root asked every partition for its row progress

That was 12 messages a partition, all at the controller, between globals and header. The root now asks two combiners of each branch: 164 messages
at 500 partitions, against 5,727.

### 4. Every keyed operator read the globals for itself

That was 4 messages a partition at each control node. A node's operators now share one read, from their branch's combiner, which shares one from a
control node: 60 messages there at 500 partitions, against 1,999.

### 5. The map travelled whole

Applying the manifest cost the busiest control node 16 MB at 300 nodes. [Nodes now follow each other](state-and-survey.md), and get only the entries that
changed: under 1 MB at 1,000.

### 6. The survey called every node

It is now [relayed](state-and-survey.md#the-survey): 7 messages a slide at the busiest node, against 598 at 300 nodes.

### 7. A subscriber's node gathered every partition's rows

That was 2 messages a partition for each subscription. Rows now come through the combiners, in 40 messages at 500 partitions. At 40 million plugs the rows
matter more than the messages, so subscribers can [share them out](../../docs/http.md#sharing-out-rows).

### 8. Fixed ceilings

- A stream has at most 500 partitions, so from 1,500 nodes some hold none, and from 250 they lead fewer than two each.
- A measure has at most 16 ranges, so 48 replicas hold all its history, whatever the cluster's size.
- Past `max_rate`, every partition asks every other for allowance: see [rate-limit.md](rate-limit.md). This run stayed far below it.
- A sender with every kind of key splits each batch 500 ways: see [sharded-benchmark.md](sharded-benchmark.md). This run sent one batch a second to each partition.
