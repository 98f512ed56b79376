# A second lagging survivor's lost seconds had no `gap`

**Found by** an independent test of the operator's tools, first by reading and then on real nodes.

**How it showed.** Two partitions of one stream were each left with a copy that lagged. The one that had lagged longer came back last. Ten results had 48 of their 60 rows, as `exact` and with no `gap`.

**Cause.** A partition that lacks closed slides waits until the controller has labelled them. The first one's gap ended that wait for the whole stream, so the second closed its missing seconds as empty, and was never looked at.

**Fix.** Such a gap names the partition that it lets go on. Mending a stream's partitions only together would have needed no new field, but one node that stays down would then hold up all of them.

**Test.** `TwoLaggingSurvivorsTest`, on the control state alone.

**Cost.** A partition that returns later waits some 6 s for its own gap.
