# Slow machines and the lead

**A node that has lagged behind its leader over the last ten seconds is no longer invited to lead. That is shown in a simulation, and its gain on real machines is not.**

## The problem

At [8 million plugs on six nodes](../measurements/where-the-time-goes.md), one had 41% of its CPU stolen. It gave up the lead as slow four times in 103 s, since it was invited back in between. Every result waits for every partition's close.

| a partition's close, median ms | led by that node | by the others |
| --- | --- | --- |
| partition 3 | 239 | 50, 90 |
| partition 9 | 534 | 61, 73 |

An invitation needed one pulse in which the follower's disk and network looked well. A machine that is short of CPU looks so in the quiet part of every second.

## The change

`Limp` keeps a mean of how much slower a follower is than its leader, with the lag of its worker counted. The leader does more work, so a well follower passes easily.

| option | outcome |
| --- | --- |
| Rest for longer after each resignation | It already doubles, to a minute. Each trial then costs 6 to 15 s of slow results. |
| The mean, with each pulse capped at 150 ms | A node whose disk had healed waited over 20 s for the lead, and `TakeoverTest` failed. |
| The same, capped at 50 ms | Chosen |

## What is left

I gave one node a neighbour that took 30% of its cores, and switched the mean on after a minute. That showed nothing of the change, since the node never gave up the lead. It showed two other things.

- **A leader that is only short of CPU does not notice.** Its closes took 66 ms at the median and 200 at the p90, against 25 and 60 at the well nodes.
- **One that resigns picks its heir by the log alone.** Two neighbours handed four partitions to that node, and results were up to 4.7 s late. The mean could choose among the followers that have the whole log.
