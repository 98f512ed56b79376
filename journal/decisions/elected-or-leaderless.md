# Closing a slide: an elected leader, or none

## The problem

A partition's Raft leader closes its slides, so its failure holds a close for an election: a third of the 600 ms that a
result may be late. The starting design asked whether any two replicas could fence the third and close without a leader.

**They can, and it closes eight times sooner through a fault, for the same bytes and about the same forces. We still keep the leader.**
Verdicts get much harder, and the controller's election would stay in the worst result delay.

## The prototype

It is the package `ingest.leaderless` in the `ingest` tests, at `a1e317e`, deleted in `421ed93`.

- A sender writes each batch to all three replicas. Each forces it, and votes for the first version of it that it saw.
- At the close a replica stops voting, and merges its votes with one other's. Any two hold every saved batch.
- Different pairs give different unions, since a batch may be on one disk only. So the merge alone is not enough, and each
  slide is one instance of Paxos, whose promise is the fence and carries the votes. Only missing batches are sent.
- The replicas try in turn, 15 ms apart. A needless try deposes nobody, which is why that can be so much shorter than an
  election's 180 ms.

It judges whole batches, not rows. It builds no blocks, trims no log, and has no `max_rate`, membership changes, splits, or
guard against old disks.

## Two disks are not enough to say "saved"

Let two senders give one identity different values. Replica b holds X, c holds Y, and a is down. Either X was saved at a and b, or
Y at a and c, and the two that close the slide cannot tell which. So a version wins only with **all three votes**, or with two
votes and then a second forced round that **confirms** it at two replicas. The sender starts that round 5 ms after the second vote.

Each of 1,000 seeds ran 16 overlapping pauses, kills, power losses and cuts, with skewed clocks, on a network that loses,
repeats and reorders. A tenth of the batches had a rival, and a fifth were sent within 40 ms of their close.

| a version wins with | verdicts | false, by the closed slide | slides with two values |
| --- | --- | --- | --- |
| two votes | 329,691 | 9,171, in 990 seeds | 0 |
| three votes, or two confirmations | 329,691 | **0** | 0 |

Every batch got a verdict, and every replica every slide. A proposer that ignored accepted values was caught at the second seed.

| verdict | with a leader | with none |
| --- | --- | --- |
| `saved` | one round | One round; two while any replica is slow or down. |
| `conflict` | one round | The same, unless the two live replicas disagree: then it waits for the close. With one down and rivals sent at the same moment, 614 of 1,200 verdicts waited, for up to 6.05 s. |
| `late` | one round | Only once the slide is decided, since the absent replica may hold the reading. |
| `duplicate` | exact | Two senders of the same reading may both hear `saved`, though it counts once. Voting on attempts would fix that, and make every resend a possible wait for the close. Not built. |
| `over_rate` | a counter in the log | Replicas fill up with different readings, so their votes split. Neither "never above `max_rate`" nor "never refused below 80%" follows from local counts. We found no answer short of one replica ordering the readings, which is a leader. |

The spec also says that the first reading saved wins, and that holds. But votes would be for each row, and either every client
or a gateway would have to count them.

## Measurements

`ClosingBenchmark delay 100`. Both ran in the simulation, with hops of 0.05 to 0.5 ms and forces of 0.2 to 3 ms; computing
takes no time there. The elected side is the real `Partition` on the real `consensus`. One partition takes 30 batches a second of
the `moving` profile, and senders resend after 50 ms. A close counts when the first replica knows the slide's value.

| 66,667 plugs, 60 s | elected | leaderless | elected, one down | leaderless, one down |
| --- | --- | --- | --- | --- |
| close, ms: median, worst | 2, 3 | 4, 7 | 3, 4 | 20, 24 |
| verdict, ms: median, p99 | 2, 4 | 3, 3 | 3, 5 | 10, 12 |
| KB a second from the sender | 481 | 1,445 | 481 | 1,446 |
| KB a second from the replicas | 971 | 2 | 486 | 2 |
| messages a second | 345 | 192 | 227 | 308 |
| forces a second, all replicas | 93 | 95 | 62 | 123 |

Each fault below lasts 2 s and strikes the leader, or the replica whose turn is first. Figures are each run's worst, the rejoin
included: the median and the worst of 100 seeds, in ms, with 600 plugs. Pause, kill and cut agreed to within 3 ms, since all
three are silence in the simulation. No reading was refused.

| the fault begins | | elected | leaderless |
| --- | --- | --- | --- |
| within 20 ms before a close | close | 155, 197 | **21, 23** |
| | verdict | 222, 353 | **12, 14** |
| at any moment | close | 4, 189 | 21, 24 |
| | verdict | 214, 355 | **12, 14** |

The elected verdicts include this sender's blind search for the new leader, at 50 ms a replica. An election usually falls
between two closes and delays neither.

## Why the leader stays

- **The worst result delay would keep an election.** Globals and headers are committed by the control group, whose leader is on
  one of the same three nodes. The two elections run at the same time, so removing one leaves the other. This is reasoned, not measured.
- `over_rate` and the proven bounds that rest on it need an order, and `duplicate` and `conflict` get weaker or slower.
- Senders' traffic triples, and a node that is down doubles the forces of the others.
- Membership, snapshots and the old-disk guard would have to be written and proven again, with no library under them.

The price is up to 175 ms more on a close, and 340 ms on a verdict, when a partition's leader fails. On 50 nodes few faults
strike the controller, so that is most of what a fault would cost there.

## What to try instead

The gain comes from the 15 ms turn and not from writing to three replicas. A shorter election timeout would buy part of it
with no new protocol, at the risk of needless elections under load. If more is needed, start with the control group: a result's
header is one value for each slide, with no verdicts, which is exactly what this prototype's Paxos decides.
