# Two runs of `init` formed two clusters

**Found by** an independent test of the operator's tools.

**How it showed.** Two runs of `surety init`, each naming another node first, both printed "Formed a cluster". The nodes had two cluster ids, and none served.

**Cause.** A founder asked whether the others were free, and the answer promised nothing. The same answer carried the identity of a node that was not free,
so a founder that was refused joined that node's cluster.

**Fix.** `Founding` has messages of its own, which carry no identity. A node promises itself to one founder, for 2 s longer than that founder will wait, and is silent to the others.
Every founder asks the node with the lowest id first. Without that order, two founders would each hold their own node, and both would time out.

**Cost.** One more round trip. After a founder dies, another cannot succeed for up to 7 s.

**Test.** `FoundingTest`.
