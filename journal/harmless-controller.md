# A controller that does no harm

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

MEASURED
