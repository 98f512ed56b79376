# A subscriber waited without end for results that were decided

**Found by** an independent test that checked a record of clients' requests under network cuts.

**How it showed.** Of five nodes, a control node lost its links to the other two control nodes, and kept a majority through the rest. Its subscriber got empty lines for the 30 s of the cut,
while other nodes' got results. The Java client leaves such a node by its own timer; any other client could not tell this from a quiet task.

**Cause.** The node gave up only when it could reach no copy of a feed. It always reached its own, which was stale.

**Fix** (`27302594`). It now judges by what happens. When the control state says that a result is decided, and reads for it have failed for 5 s in all, the subscription ends with `unavailable`.
The same limit ends one that waits for the node to learn whether its catalog is current, which also had none.

What counts is failed reads, and not time since the last line: a large result can take longer than that to load at every node, and ending it would mean that it never came.
No single read counts for more than a third of the limit, so a pause of the node itself does not end its subscriptions. The quicker rule, for a node that reaches no copy at all, stays.

**Test.** `CutOffTest.aSubscriptionEndsAtAControlNodeThatIsCutFromTheOtherTwo`. The limit on waiting for the catalog has no test of its own.

**Cost.** If no node can read a decided result's rows for 5 s, as while they are computed again, a plain HTTP subscriber must now ask again where it used to wait.

**Limit.** A node that hears of no decisions at all cannot know that it is behind.
