# Three splits on a full heap ended a node (B49)

**Found by** an independent test of replicas, which doubled `partitions` three times after senders got 429 for keys.

**Cause.** Each retired generation keeps its keys until the floor passes, but no longer counts against the share for keys, and `Splitter` never asked.

**Fix.** Each replica reports what its keys take, retired or not. `SplitRoom` lets a split begin only if those, the splits under way and the new children fit 70% of each node's budget. The split waits, and is not refused, since derived streams and hot partitions split with no request to refuse. The status has the decision `put off splitting`.

**Cost.** Children are taken to spread evenly, so one small node can put a split off.

**Test.** `TightChangesTest.splitsWaitUntilTheirKeysFit`.
