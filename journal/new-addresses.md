# Nodes at new addresses never found each other

**Found by** an independent test of the operator's tools. It also suspected that a restored copy would disturb the live cluster.

**How it showed.** Three nodes started on their own directories at new addresses, with the right `--seeds`, and kept calling the old ones.
The suspicion was right too: in the simulation, a copy took a live node's id as soon as that node paused, and the live one halted.

**Cause.** Seeds were used only by a node with no identity. All others trusted the addresses on their disks.

**Fix.** A node that has not joined asks its seeds: at once if it has moved, and otherwise after 5 s. The answer says where the seed has heard each node.

A directory at a new address may be a copy, so it marks every other member's listed address as unconfirmed, and does not call those.
The marks go when a seed has heard some member at its listed address, which shows that this is the cluster itself. One also goes when its member joins again.
They are stored in `identity`. Kept in memory they would not do: a copy of three nodes out of five joins, is no longer "moved" at its next start, and still lists two live addresses.

Giving the copy a new cluster id would be cleaner, but a node cannot tell a rehearsal from a restore, and the copies would have to agree on the id first.

**Cost.** A single node that moves now needs a seed that is running. Before, it found the others without one.

**What is left.** A copy whose seeds name live nodes is a second process with a live id. By the code, two nodes that swap hosts refuse each other's join; that was not tried.

**Test.** `NewAddressesTest`.

**Still open.** An independent test of this fix restored copies that were made during a rolling restart, with seeds that named only the copy. Live nodes were displaced in 6 runs of 6, and 4 readings that were sent to the copy counted in the live result.
`Identity.with` takes a member whose generation has changed for one that has joined this cluster since. But a member that merely restarted between two nodes' copies differs too, and at its live address. A member should be confirmed only once its address changes or it is heard; that has not been tried. `NewAddressesTest.soDoesOneThatWasCopiedDuringARollingRestart` is expected to fail.
