# After an upgrade, one old disk kept the cluster down

**Found by** an independent test of upgrades.

**How it showed.** The control group had moved to n4, all nodes stopped for the upgrade, and n4 started on a copy from before the move. The other two control nodes waited for its word for ever, although it was running.

**Cause.** A node opens a control replica only if [the newest list that it has heard of](retired-controllers.md) names it. Earlier releases stored no version with that list, so all were equally old, and only a controller could write a newer one.

**Fix.** An identity in the old format is marked as undated. Until it joins, such a node adds the control nodes of any committed state that it hears of, which a peer has from its snapshot. It adds and does not replace, as that state may be older than its own list.
The mark also says that the control group has a past, so that [empty control nodes](empty-replicas.md) do not found it again during an upgrade.

**Test.** `EarlierIdentityTest`. Both cases failed before.

**Cost.** None.
