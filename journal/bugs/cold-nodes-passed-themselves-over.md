# Cold nodes waited for a paused one, for what they had themselves

**Found by** [timing the new engine against the release](../measurements/the-first-slices-together.md). The worst delay after a pause had gone from 117-124 ms to 279-308.

**Cause.** Since `93482d8f` every race asks [cold nodes last](../decisions/storing-replicas.md#cold-nodes), and a cold node counted itself among those. So it read the globals from a warm node, and not from its own
replica of the control group. Such a read turns to another only when its node is unreachable, after 300 ms. The benchmark restarts each node and then pauses the first, which is by then the only warm one.
Both others replaced it within 60 ms, and then made no rows until they gave up on it. A rolling restart leaves a cluster in just that state.

**Wrong guesses.** The Raft core, the rules for a busy leader, the operator host's pulls and the roll call's 250 ms. Bisecting could not show it, since its runs had three pauses and no restart.
It was found by listing every wait that ends only when a node is unreachable.

**Fix.** A node keeps its own place in its races.

**Test.** `TakeoverTest.coldNodesDoNotWaitForTheOnlyWarmOneWhileItIsPaused` allows 100 ms. It measured 119, 248 and 316 ms before.
