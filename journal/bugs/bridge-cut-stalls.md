# Results stopped in a bridge cut

**Found by** the audit, and again by an independent check of clients' records: with two pairs of five nodes cut from each other, results stalled in 6 of 6 cuts.

**Cause.** Calls to a leader could go through another node, but reads from any replica could not. A node that reaches one replica of three may reach only one that is as cut off as itself, and stale for as long as the cut lasts.

**Fix.** When most of a part's replicas are out of reach, `Rpc` asks them all at once, and the hidden ones through `Detours`. That tries up to three neighbours, and remembers the one that got through.

**Test.** `BridgeTest` puts a subscriber at one end of eight such cuts, and needs every result within 2 s of its close.
With the changes to `Rpc` and `Detours` reverted, six of the eight fail, each with no result at all.

**A mistake on the way.** A node that answered again just after the direct call was chosen as the way to itself, and halted on the encoded request. Simulation seed 25 found it.

**Cost.** While two replicas of a part are really down, each read of it makes up to six small calls in vain.

**Left.** A node that reaches two replicas, of which its own is stale, still asks that one first, and its results come up to 1.4 s later.

Fixed in 1ba6f638 and cb9c2c3f.
