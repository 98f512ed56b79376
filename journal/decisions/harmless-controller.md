# A controller that does no harm

> **Overturned in part.** Copies are now [priced by their timed cost](rebuilding-fast.md), and not at 12 ms a MiB.

## The problem

Ten two-core machines held 4 million plugs with the true hour, at a constant load of about a fifth of their cores. The released controller made 130 replica
moves in 47 minutes, for causes such as "replicas use 9.7% of the CPU on node4 and 7.5% on node9". Twice the copying saturated nodes, and readings were refused. When eleven
nodes joined, saving fell to zero for minutes.

I ran the release again with a 600 s window. It made 8 moves for balance in 20 minutes, and its worst delay through a lost machine was 576 ms. So the moves are there
with any window, and only their cost needs the hour. That is why [the first design](placement.md) passed its tests.

That design had already seen that a node's CPU is a bad thing to balance, and used the mean over a part's three replicas. But the machines differ by a factor of two, and by the minute:
one of mine lost 34% of its time to steal while its neighbour lost none. A part's mean therefore depended on where it was, and each move changed the weights.

There were three faults, and each would have hurt alone:

1. The weights were noisy.
2. A move was made as soon as it would narrow a gap, whatever it cost.
3. Each node could ask for 125 MiB a second, with no limit at the sender, and could load at the full speed of both cores.

## Weights

| option | outcome |
| --- | --- |
| Smooth the CPU for longer | Not built. Steal lasts for minutes, and a slow machine stays slow. |
| Count keys | Not built. A key that reports once a minute would weigh as much as one that reports each second. |
| **Bytes of blocks in the last minute**, times 1 + half the keyed tasks | Chosen. It is read from the log's index, with no I/O, and is the same at every replica. A new controller needs no time to learn it. |

The price is that a truly slow machine gets as much as a fast one with the same cores. It [gives up leading](takeover.md#a-node-that-limps) if its disk or network is slow, and `drain` retires it.

In the simulation, with machines that turn ten times slower at random, the release moves replicas and this does not (`SteadyPlacementTest`).

## When a move repays its copying

Nobody knows how long an imbalance will last, so this is the problem of renting or buying. The gap, counted in parts, less one, is added up for each second that it lasts. The move
is made when that reaches a twentieth of the history's seconds. The twentieth is a judgement: it gives an empty node its first hour-long replica in about 40 s, and ignores a burst of 40 s.

Nothing moves for balance while a node is away or a replica is unready. A replica that stays unready for 10 minutes no longer counts, or one stopped task would freeze every stream.

**Under overload I kept one kind of move.** With none at all, adding nodes could never end an overload. My first rule let any light node take any part, and `OverloadTest` failed: fresh replicas were passed from one
new node to the next, since those that compute alone go first, and value ranges filled the new nodes' share. Now only partitions move, only from nodes above the mean, and only to those under three quarters of it.

## One allowance for background work

`BackgroundPace` replaced the import's own controller, and covers copies at both ends, imports at parent and child, and window loads. Jobs report each step and rest as told, so that all together take
60% of the cores less what live work used. Copies are priced at 12 ms a MiB, an estimate, since most of their cost is the kernel's.

What it must not slow:

- **A copy that a commit waits for**, when one replica is down and another must skip to a snapshot; and any hole of 16 slides or fewer.
- **The slides after the load.** At the floor of 5% a replica might never gain on the live ones. Only the window's load is paced.
- **A restarted node's own loading.** It leads nothing until it is done, and the sooner it is, the sooner the cluster can afford another fault.

The stop near a ceiling comes from the controller, on the survey, since only it knows when results are decided. It counts only results that are still coming: a task that has stalled may be waiting for
the very copy. It leaves out tasks that answer before the close, since `fleet_now` is always late on a small fleet. And it ends after 30 s if it has not helped.

A rest outlived its reason, which one seed in 4,000 showed. With slices of 259 ms and twelve children loading at the 5% floor, a node owed 61 s. The children then took over, with the other two replicas
ready, and this node's made no rows until the timer ran out, although it was idle by then. A resting slice is now called back once its replica is no longer spare. That was half of it: the next 2,000 seeds had a split
that stood still on idle nodes, whose children were still spare and owed 57 s. The debt now shrinks when the share grows, and a long rest is taken 2 s at a time.

A rest that began at `Long.MIN_VALUE` overflowed into a wait of years, and no move ever finished. `ScalingTest` caught it at once.

## What was measured

Each run had ten two-core virtual machines and 4 million plugs (`bench-shard --plugs 4000000 --day 86400 --connections 2 --check-every 20`). Every global median was checked, and one home in 20. No answer was wrong.
Delays include the error of the sender's clock, which was 100 ms or more in either direction by the end of some runs. The labels `delayed` and `degraded` use the cluster's own time, so they are the better evidence.

**The first design was not enough** (`82593f7`, the true hour, 80 minutes). Nothing moved in the steady hour, and no reading was refused at any time. But:

| event | worst delay | |
| --- | --- | --- |
| a restart, and 70 s later a machine lost | 199 ms | |
| its rebuild, which took 3.7 minutes | 1,071 ms | Past the ceiling. |
| ten nodes join | 1,335 ms | A split of all 20 partitions began after 25 s, before any move, and the old nodes were declared overloaded. |

In all, 10 results were delayed and 55 degraded. I had taken a node's own CPU for its machine's. The process used 20%, but the machines were 35% to 65% busy, with the network's tunnels and up to 25% steal.
So the allowance added 40% to that, and left some 11% idle. Three changes followed, and they were not measured apart:

- The pace goes by the busier of the process and the whole machine, steal included (`77dac5e`). On Linux that needs `/proc/stat`.
- No step begins from 80 ms before a close until 300 ms after it.
- A split for load waits by the same rule as a move, 3 minutes for an hour of history, so moves spread the parents first (`041b855`).

**The second run with the true hour** lasted 82 minutes, on `61fca0f` with an AOT cache and a rise of 120 s. From minute 45 to 57 every node was killed in turn, and restarted with the first two changes added.
After 70 minutes at the full rate one more was restarted, and 70 s later a machine with a control replica was destroyed.

| | |
| --- | --- |
| moves for balance, in the whole run | 0 |
| readings refused | 0 |
| timed results delayed, or not exact | 0 of the last 1,200 slides |
| worst delay in the ten restarts | 996 ms. That result used its fallback, and was the only one of the exact tasks to do so. |
| worst delay from the last restart on | 688 ms, in the first minute of the rebuild. The median was 221 ms, much of it the clock's error. |
| the rebuild | Five of six partitions took 5 to 7 minutes. The last had not finished when the run ended. |

So rebuilds now take about twice as long, and the cluster is one fault nearer to stopping for that time. That is the price of keeping the ceilings.

**Doubling** was run again only with a 900 s window (`77dac5e`): a machine was lost, and ten joined. Moves went first, and the split began after 8 minutes. No reading was refused, and no result was delayed.
One was degraded, at 780 ms, as the split began. It had not finished 9 minutes later.

**A cold start can still fail.** One run with a 300 s window, no AOT cache and a rise of 30 s refused 988,000 readings in its first minute. One of its machines was losing 40% of its time to steal.

Left undone:

- Value ranges have no weight for their history, and their loading is not paced. While nodes joined, some moved between old nodes for little gain. A destination should have to be under the mean.
- Splitting an hour of history has not been timed to its end.
