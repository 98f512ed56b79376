# Telling a busy leader from a broken one

## The problem

Three cold nodes on one core held 53 to 71 elections in 90 s. The limits on silence, of 20 to 200 ms, are a saturated node's ordinary delays. [Our own core](own-raft-core.md) came with a guess: a follower that stalled itself took the longest silence so far for its leader's slack.

That guess learnt only from a silence that had already caused an election. Worse, it could not tell a busy follower from a busy leader, and it took minutes to wear off. So it slowed the take-over after a real fault beside one cold node, which is the case that the fault benchmark measures.

## The rule

Each node times its own main loop, and puts in every envelope its second longest stall of the last 10 s. One stall may be a fault, and so is any over 900 ms. Two nodes allow each other a multiple of the *lesser* of their figures, for silence, a stalled disk or machine, and limping alike.
If only the leader is busy, another would lead better. If only the follower is, a fault should cost no more than usual. A refused connection still starts an election at once.

`BusyNodesTest` stalls nodes for 80 ms on average, two fifths of the time. Ten seeds of one group, in simulated time:

| | elections in 900 s, all busy | take-over after a pause, ms: all busy | one follower lately busy | 11 s after all were |
| --- | --- | --- | --- | --- |
| the guess | 35 | 110-600 | 115-155 | 220-435 |
| the guess, and three times the stall | 6 | 815-1,235 | 115-155 | 220-435 |
| three times, alone | 6 | 815-1,235 | 40-45 | 50-85 |
| **twice, alone** | 12 | 525-1,140 | 40-45 | 50-85 |

Twice was chosen since two nodes at peak load may both have collector pauses of 50 to 100 ms, and the delay through faults matters more than an election. **The price is the second column**: where leader and follower are both starved, a frozen leader is replaced about half a second later.

One hasty take-over in 30 s, which a review proposed, was not built. It would slow the second of two real faults, and few of the elections below were hasty.

## On real processes

Three cold nodes shared one core, and `surety generate` offered 400,000 readings a second for 90 s from another. The builds ran side by side on a busy machine, and changed cores. Seven elections found the groups, and about four more spread the lead.

| three runs | `595071bd` | with the rule |
| --- | --- | --- |
| elections won | 21, 19, 22 | 23, 11, 18 |
| for a leader's silence | 6, 4, 7 | 9, 0, 4 |
| resignations | 1, 3, 3 | 0, 0, 0 |
| readings refused | 0 | 0 |
| flat out, with the sender on that core too: elections won | 18, 33, 18 | 17, 11, 13 |
| resignations | 1, 8, 1 | 1, 0, 0 |

**Live, the gain is within the noise.** Most of the churn had already gone, with the core's damping and with cheaper readings. Nothing here shows more readings saved. The quicker take-over was measured only in the simulation.

I first took the flat-out rows for live ones. `bench steady` replays until it reaches the present, and on a full core it never did. A leader now logs why it stood, and the lack of any hasty election gave it away.

## A collapse, in the simulation

A machine can now charge a fixed time for each task of its main and control loops. `StarvationTest` starves every node for 20 s, and then returns to a cost at which they had kept up.

| nodes, and µs a task | result delay before, ms | 30 s after |
| --- | --- | --- |
| 3, 1,000 | 371-538 | 332-461 |
| 7, 400 | 470-568 | 428-513 |
| 3, 1,500 | 527-1,206 | cut off, and still so after 150 s |
| 7, 600 | 701-1,742 | a node is unreachable |

I expected elections to fill the loop. But in the third row, five tasks in six at the clients' node were their calls, each refused and sent again. Pings wait behind those, so the node stays cut off, and so it refuses the next.
That sender repeats every waiting batch each 50 ms, and a refusal costs as much here as any other task, so a real node needs far more of them. Whether this is what befell the ten machines is not known.
It is not mended. Calls should be refused before they reach the main loop, or wait in a queue of their own that takes turns with it.
