# Retired machines formed a second cluster

**Found by** an independent test of the operator's tools.

**How it showed.** n1 of three broke down. Three new nodes were added, and the first three drained. When the old machines booted again, they served as a cluster of their own,
saved readings that the real one never counted, and gave a second exact result for a slide. No disk had been copied or damaged.

**Cause.** n1's disk still had the founders as the control group. A node that had not joined opened an empty control replica for whoever asked for one, in case its own disk was too old to know that it was a voter.
So n2 and n3, which knew better, helped n1 to a majority. The guard asks the current hosts only while it has heard of no entry at all, and n1's answer ended that.

**Fix.** A node's `identity` now holds the version at which it heard who the controllers are. A node that hears nothing from them already asks its peers for their identities, and now takes a later list.
It opens a control replica only if the latest list names it. Opening on request is gone. A node that learns that it was removed says so in its status.

Keeping the guard waiting for the hosts that the node last heard of would not do: those may have left in turn, and would answer as empty.

**Cost.** A control node whose disk is too old to know that it is one takes over 5 s to find out, if the group cannot elect without it.

**Test.** `LostNodeTest.formerControllersDoNotRaiseASecondClusterWithOneThatMissedTheMove`.
