# The old-disk guard

> **Overturned in part.** A replica [need not always hear every other voter](restart-beside-a-dead-voter.md).

## The problem

Raft assumes that a disk never forgets. Suppose A and B saved a command while C lagged, A stops, and B comes back from a
backup. B and C then elect a leader without the command. The starting design lost acknowledged entries this way, with
MicroRaft and with Ratis. Nothing on a restored disk shows that it is old, so every start has to be treated as suspect.

## The options

| | result |
| --- | --- |
| no guard | replicas disagreed in `RandomFaultsTest`, in at least 4 of 300 seeds |
| take the first peer's word | the same, in at least 3 of 300 seeds, and in the A, B, C case above |
| rejoin under a new id, as the starting design suggests | not built: it needs a working majority, and a membership change at every restart |
| **ask every other voter, and be bound by the furthest** | no loss in 7,000 seeds, each of 40 overlapping faults and repairs |

I tried the first two by editing the guard's condition. The test checks every applied command against the first replica
to have applied it, and lets one disk at a time be old, empty or damaged. Removing the force also makes it fail.

## The rule, and why it holds

A starting replica ignores Raft traffic until each other voter has answered a probe that carries this run's nonce. It then
takes the highest term reported and never votes at or below it. It votes only for logs that reach the furthest position
reported, and stands only once its own does. Guarded replicas answer probes, so a whole cluster can restart.

- A forgotten vote went to a candidate that had forced its term before asking, so that term is reported.
- A forgotten entry was committed only if the leader had forced it too, so a position at or beyond it is reported. Raft
  would let two followers commit without the leader's disk. We do not: the other follower could answer the probe just
  before it received the entry, and the leader could then lose power. This also makes an acknowledgement from the
  replica's earlier life harmless, however late it arrives.

The cost is one round trip at a healthy restart. A node that restarts while another voter is down waits, even if its disk
is sound, until that voter returns or is declared lost. In a group of five it waits too, though the other three carry on.

## What I got wrong

- **A learner's log bound the voters.** In 2 of the first 600 seeds the furthest log was on a learner, which cannot stand,
  and the group waited for ever. Only voters' logs count now.
- **Emptied founders founded the group again.** After a group moved away from all its founders and then back, they asked
  only each other, agreed that nothing had happened, and started a second history. A replica that has heard of no entry
  at all now also asks the nodes that its caller says hold the group.
- **A restart waited for a member that had left.** A log does not say whether its last membership change was committed.
  Each change now triggers a snapshot, which does.
- **An old disk had nobody to ask, and so lost acknowledged readings.** Both other voters that it knew of had since been declared
  lost, so the guard lifted at once, and it voted for a replica that lagged. One seed in about 80,000 of the
  [simulation](simulation.md) found it. It now waits until a current replica writes to it, and learns the voters from that one.

- **A group of three that was shrinking to two did not ask the voter that it was dropping.** That voter can be elected by one other, and
  commit with it. If that one then forgot, it asked only the old leader, which alone held the change. `MembershipTest` shows the loss.
  A cluster shrinks a group only to drop a node that was declared lost, so no seed met it.

Two more cases were designed for from the start. Answers are refreshed while the bound is unmet, because the furthest
position may be an unforced tail that its holder then loses. And a newcomer needs only a majority to say that it was never
a voter, so a dead member can be replaced without being declared lost.

## A lone founder

MicroRaft made a lone founder with an empty log leader before the guard could ask anyone, which has [since been mended](../bugs/copies-that-were-not-safe.md). A cluster could not meet that: it is formed of three nodes or more,
and founds a group on two at least, since with one node left the control group decides nothing.
