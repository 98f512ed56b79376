# What grows with the cluster

## The problem

At 1,000 nodes, no node's messages a slide may grow faster than log N. The starting design sends everything through a
combining tree. We built direct calls first, because on three nodes they are the same thing. This measures what that
costs, before any of it is changed.

**The target is not met.** Every node's messages grow linearly, and the controller's faster still.

## Method

`ScaleBenchmark`, in the `simulation` tests, runs real nodes with Voltline's four tasks and 20,000 plugs of the `moving`
profile. Each partition gets one batch a second, and one subscriber follows `outliers_1h`. After 9 slides it counts 6, with no faults.
The nodes' code was that of `f5ae454`. At every size all readings were saved and all 6 results arrived; their content was not checked.

```sh
mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/test-classpath -pl simulation -am
java -Xmx8g -cp "simulation/target/test-classes:simulation/target/classes:$(cat simulation/target/test-classpath)" \
  io.surety.simulation.ScaleBenchmark examples/voltline.yaml 3 10 30 100
```

Those four sizes take under two minutes. 300 nodes took 7 minutes, so 1,000 were not tried. Messages cost no time in the
simulation, so it shows what grows, and not where a real node gives out. Calls within a node are not counted.

## Messages a slide

Sent plus received, at the busiest node, with the median node in brackets. Each line has its own busiest node.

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

## On real machines

42 two-core machines with 84 partitions (`5dc6659`) took Voltline's load with every result right, pauses included. They used 11 to 13 cores for
work that three nodes do on 0.8, which is the cost of these messages and of small batches. Healthy p99 was 188 ms, against 41 on three nodes of one machine.

## The limits, in the order that they bite

The designs are proposals. None has been built.

### 1. Everyone pings everyone

`Peers` costs each node 53 messages a second for every other. That is the largest cause from 30 nodes, 95% of a median node's
messages at 300, and would be 53,000 a second at 1,000. Each tick also sorts all peers.

Pings do three jobs, which can be parted:

- **Is this peer alive?** Ping only those with which the node shares a group or has a call waiting. Any message from a peer that
  answers one of ours can stand in for a ping.
- **Do I reach a majority?** Each control node sends a numbered beat down its own tree, and gets back a bitmap of who answered.
  A later beat says that a majority answered beat n. A node's lease runs from when it answered beat n, by its own clock. Three
  trees with different inner nodes ride out a pause, and a node whose parent is silent turns to its grandparent.
- **What time is it?** The same beats carry the three control nodes' clocks.

Do this first: it is also what makes 1,000 nodes too slow to simulate.

### 2. Every range owner pulled from every partition

That took 2 messages for each partition at each of 48 range replicas, and three to six times as many again for open slides. Owners now pull from at most
24 [combiners](combining-tree.md), which merge the counts of up to 24 partitions each. At 500 partitions the busiest node went from 9,000 messages a slide to under 800.

### 3. The root asked every partition for its row progress

That was 12 messages a partition, all at the controller, between globals and header. The root now asks two combiners of each branch: 164 messages
at 500 partitions, against 5,727.

### 4. Every keyed operator read the globals for itself

That was 4 messages a partition at each control node. A node's operators now share one read, from their branch's combiner, which shares one from a
control node: 60 messages there at 500 partitions, against 1,999.

### 5. The map travels whole

`ControlState.since` sends the entire `ClusterMap` to every node at every change. Applying the manifest cost the busiest control node:

| nodes | 3 | 10 | 30 | 100 | 300 |
| --- | --- | --- | --- | --- | --- |
| MB | 0.04 | 0.16 | 0.70 | 4.9 | 16.2 |

A median node got 163 KB at 300. Each step of a replica's move changes the map too, so this bites during
faults and growth, which this run does not have. Send the changed entries, and serve `control.watch` from the parent in the tree.

### 6. The survey

Every 2 s the controller makes two calls to each node, and hears of every feed. It is off the result's path, but at 300 nodes
it is a fifth of the controller's bytes. It also waits up to 3 s for the slowest, and in a large cluster some node is always paused.
Have each combiner report its partitions' safe marks, and send loads up the tree only when they change.

### 7. A subscriber's node gathered every partition's rows

That was 2 messages a partition for each subscription. Rows now come through the combiners, in 40 messages at 500 partitions. At 40 million plugs the rows
matter more than the messages, so subscribers can [share them out](../docs/http.md#sharing-out-rows).

### 8. Fixed ceilings

- A stream has at most 500 partitions, so from 1,500 nodes some hold none, and from 250 they lead fewer than two each.
- A measure has at most 16 ranges, so 48 replicas hold all its history, whatever the cluster's size.
- Past `max_rate`, every partition asks every other for allowance: see [rate-limit.md](rate-limit.md). This run stayed far below it.
- Each sender splits every batch 500 ways, and Raft costs by the entry. This run sent one batch a second to each partition.
