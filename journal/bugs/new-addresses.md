# Nodes at new addresses never found each other

**Found by** an independent test of the operator's tools. It also suspected that a restored copy would disturb the live cluster.

**How it showed.** Three nodes started on their own directories at new addresses, with the right `--seeds`, and kept calling the old ones.
The suspicion was right too: in the simulation, a copy took a live node's id as soon as that node paused, and the live one halted.

**Cause.** Seeds were used only by a node with no identity. All others trusted the addresses on their disks.

**Fix.** A node that has not joined asks its seeds: at once if it has moved, and otherwise after 5 s. The answer says where the seed has heard each node.

A directory at a new address may be a copy, so it marks every member's listed address as unconfirmed. It does not call those, or give them to clients.
A mark goes only when the node has heard that member at that address, or a node that it deals with trusts that address. So, starting from the seeds, trust never leaves the copy.
Members that it learns of meanwhile are marked too, and it goes on asking its seeds and controllers while any mark is left.
The marks are stored in `identity`. Kept in memory they would not do: a copy of four nodes out of five joins, is no longer "moved" at its next start, and still lists a live address.

Giving the copy a new cluster id would be cleaner, but a node cannot tell a rehearsal from a restore, and the copies would have to agree on the id first.

**Cost.** A single node that moves now needs a seed that is running. Before, it found the others without one.
A copy that lacks some nodes asks its seeds every 5 s until those are removed.

**The first fix leaked.** It took a member whose entry had changed for one that had joined this cluster since, and cleared all marks once a seed had heard any marked member at its listed address.
An independent test restored copies that were made during a rolling restart, or while a node was down, with seeds that named only the copy. Live nodes were displaced in 6 runs of 6,
and 4 readings that were sent to the copy counted in the live result. A member that merely restarted between two nodes' copies differs too, and at its live address.

The cure that was first proposed, to confirm a member once its address changes, would have leaked as well: a live node can move, or be added, between two copies. The test has both cases.
Comparing generations with the time of the move would have rested on clocks.

**The same mistake elsewhere.** A copy's routes and status listed the live addresses of the nodes that it lacked. Both clusters have one id, so a Java client of the copy could fail over to a live node and save there.
Routes now leave such nodes out, and the status gives them an empty `url`.

**Two nodes that swap hosts** each found the other still listed on its host, and neither could join. The controller now goes by where a member last asked to join from.

**A copy on the very address that its directory remembers**, after its node had moved away, looked like a plain restart, and displaced the live node. An independent test showed it.
Doubting whenever no seed is a listed address would catch it, but seeds are often other names for the same nodes, or long retired, and such a cluster would then not come back from a full stop.
The live nodes do know, though. A process that relies on its directory's address says which generation that lists (029b62c7). A node that knows a later one elsewhere never lets it take over, and tells it so.
It then lists itself as moved, and goes by its seeds like any other. Until it has joined, it also vouches only for addresses that it has heard from, or the rest of the copy would learn the live ones from it.
So a node that returns to a machine that it has left now needs a running seed. `aCopyOnTheMachineThatItsNodeHasLeftStaysApart` failed before.

**What is left.** A copy whose seeds name live nodes is a second process with a live id. So is one at the address where the live cluster still lists its node: that is a restart, in every byte.

**Test.** `NewAddressesTest`. Its cases of a rolling restart, of a node that was down, and of a swap failed before the fix.
