# A new cluster's control nodes ignored zones (B73)

**Found by** an independent test of recovery. Five nodes in zones a, a, b, b and c stopped when zone a was lost just after `status --wait`.

**Cause.** The first three nodes listed became the control nodes. The controller moved one only later.

**Fix.** `init` and `restore` put the founders in an order that takes one of each zone in turn. Changing `firstControllers` instead would have been shorter, but a stored identity works out its first voters from that order, so old clusters would have got other founders.

**Test.** `IdentityTest`.
