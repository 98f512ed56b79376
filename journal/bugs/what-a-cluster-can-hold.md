# Manifests within the stated limits ended nodes

**Found by** an independent test of load and short memory, on 1 GB heaps.

**How it showed.** Sixteen empty streams of 500 partitions ran the nodes out of heap, again at each restart, and no `DELETE` got through. A manifest of 64 kB,
whose columns doubled through ten `WITH` steps, ended the node that got it.

**Cause.** Each limit was on one thing: a stream's partitions, an expression's terms. Nothing limited their products. A replica's log takes 160 kB before it has any readings,
and a node cannot refuse a replica. A plan shares its terms in memory, and its JSON repeats them.

**Fix.** The compiler counts a manifest's streams and tasks before it compiles any. It measures each plan as it is made, by writing it to a counter that gives up at the limit.
The controller works out each node's share of partitions, feeds and heap before it places anything (`Capacity`), and then measures the catalog. Nodes report their heaps in the survey, and the smallest counts.
Only growth is refused, so a cluster that is past a limit can still change and shrink.

**The numbers.** Live heap on one of three real nodes, with 1,500 readings a step:

| added | heap | files |
| --- | --- | --- |
| 100 partitions | 20 MB | 104 |
| 10 keyed tasks on them | 45 MB | 1,021 |
| 120 value ranges over them | 38 MB | 124 |

How a range's cost divides between itself and its partitions is a guess. With 1,006 partitions on each of three nodes, every node lived and served.
I first allowed a catalog 4 MiB. Near that, 72 tasks with long `IN` lists kept the nodes' health flapping on a busy machine, mostly in hashing the plans' filters at each change of state. So it is 2 MiB.

**Drains.** The first fix checked only manifests, so a drain could leave the rest with more than the limits allow. It is now refused by the same sums, with one node fewer.
`CapacityTest.aDrainThatWouldLeaveTheOthersTooManyPartitionsIsRefused` failed before. That check first took its limit from the smallest heap of all, so an independent test could not drain a small node. Only the nodes that stay count now (`aSmallNodeCanBeDrainedAndThenSetsNoLimit`).
A `remove` is not checked: its node is gone already, and leaving parts with two copies would be worse.

**Cost.** Some manifests that were accepted, and may have run on large machines, are now refused. What is stored already runs on.

**Tests.** `CapacityTest`. Five of its six cases failed before. The sixth is the manifest that exhausts a heap, and was not run on the old code.

**Commit.** `d6e8f1f`.
