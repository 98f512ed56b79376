# Knowing who is alive without pinging everyone

## The problem

Every node pinged every other each 75 ms: 15,935 messages a second at each of 300 nodes, and a connection for every pair
([scale-limits.md](scale-limits.md)). Those pings did four jobs. They failed a waiting call after 300 ms, held the lease that a node
needs a majority of all nodes for, told the controller and the status who was away, and carried the clocks.

## Options

Only the last was built. The others fell on paper, so they have no numbers.

| option | why not |
| --- | --- |
| Beats down three trees from the control nodes, with bitmaps coming back. This was the first proposal. | Every lease would hang on the control group, whose own election needs leases. It needs repair for inner nodes, and a second path for a node that does not know where the control group is. |
| A majority of a fixed sample of nodes | Near an even split, nodes on the small side would go on serving, and some on the large side would stop. |
| Pinging everyone in turn | A lease needs half the cluster every 1.2 s, which is still linear. |
| **Neighbours pass on ages** | Chosen. |

A node pings six neighbours. Each answer has a byte for every member: how long ago the neighbour heard of it. The asker counts that back from
when it sent the ping, so no clocks are compared, a one-way link carries nothing, and news cannot get fresher by going round. The lease is
then what it always was, the median of those times plus 1.2 s. No node is special, and there is nothing to repair.

For a node that it pings itself, a node believes nobody else. Up to seven nodes are all neighbours, so they send no ages and behave as before.

Neighbours are a node's successors on six randomly ordered rings. Plain random choice would leave one node in 400 with nobody
pinging it, and fixed offsets on one ring reach only 462 nodes in five hops.

## How old the news is

Nodes that only ping, in the simulation (`Mesh` in the `cluster` tests, with the fields read by a throwaway probe), one seed. Figures are the
worst over all nodes, in ms. The lease ends at an age of 1,200.

| nodes | neighbours | age of the lease | oldest news of any member | lease as a third are killed | messages sent a second | KB sent a second |
| --- | --- | --- | --- | --- | --- | --- |
| 7 | 6 | 150 | 75 | 150 | 158 | 5 |
| 100 | 6 | 222 | 203 | 278 | 158 | 15 |
| 1,000 | 3 | 362 | 387 | 641 | 79 | 44 |
| **1,000** | **6** | **268** | **243** | **365** | **171** | **101** |
| 1,000 | 10 | 238 | 195 | 262 | 276 | 159 |
| 1,000, round trips of 20 to 40 ms | 6 | 365 | 408 | 504 | 172 | 102 |

Three would do. Six is what keeps clusters of up to seven direct.

**Spares.** With 450 of 1,000 nodes killed, 4 of the rest lost their lease when neighbours were fixed. With a spare
standing in for each silent one, up to 24 in all, none did, and the oldest lease was 549 ms. With a third killed this seed showed no difference.

**Members that differ.** Ages are in the order of the sender's members. A fingerprint says whether the asker has the same list, and
if not it is sent once. Dropping such answers would have been simpler, but two halves that restart with different lists could then never elect anyone.

## Waiting calls cost more than neighbours

I expected pings to the nodes that a call waits at to be few. But feeds are long polls, so a call is always waiting: at 1,000 nodes they were
4,758 of the controller's 6,927 messages a slide. Such a node is now pinged every 150 ms while it answers promptly, which left 2,206 of 4,169.
It still counts as silent 300 ms after the last ping that it answered, so a stall of 150 ms can now fail a call, where it took 225.
Through the same 40 pauses at 60 nodes, the worst result delay was 333 ms either way.

## What it costs

- Answers grow by a byte a node: 180 KB a second in and out at 1,000 nodes. Their number does not grow.
- Beyond seven nodes, "in touch with a majority" includes through others. Telling otherwise takes a message to half the cluster.
  `CutOffNodesFallSilent` allows for that only where nodes are too many to all be neighbours. The table shows one node of a simulated cluster that
  lost all but a few random links for 8 s. What it delivered was always what another node delivered, but it could stall without ending its subscription.

  | nodes | links left | subscription ended, after | stayed open |
  | --- | --- | --- | --- |
  | 12 | 4 | 5 of 5, 1.5 s at most | |
  | 16 | 6 | 4 of 5, 2.0 s at most | once, with every result |
  | 30 | 10 | 5 of 5, 2.8 s at most | |
  | 60 | 1 | 8 of 8, 2.0 s at most | |
  | 60 | 12 | 2 of 5, 2.2 s | **three times, with no result** |

  So the 24 candidates now serve as a sample. Once two of them answer others and not this node, it pings all, and if most do so it is cut off.
  Waiting for spares to be tried one round after another took over 2 s. `PeersTest` leaves a node of 151 a third, a fifth and a tenth of its links.
  The price: while a split of 151 nodes healed link by link, three nodes of the majority lost their lease for 76 to 150 ms, so their clients sent again.
  A sample can still mislead, when a node keeps just its successors or about half of its links.
- Seed 910190 showed an older gap. A paused node woke behind a one-way cut, and answered pings from before the cut, which gave a node that was
  cut off half a second of lease. I first let only pings from the last 75 ms count after a gap in a node's answers, and seed 1016759 hit those 75 ms.
  Now the node is pinged again at once, and only pings sent after the gap count.

- A paused node that nobody here was waiting for counts as reachable for 1.2 s. The first call to it takes 300 ms to fail.
- Cluster time is the median of seven clocks, and not the same seven everywhere. Nodes differ by as much as the right clocks do.
