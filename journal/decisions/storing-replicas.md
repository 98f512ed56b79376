# Replicas that only store

## Problem

Every voter ran every operator. With five voters that would cost two thirds more than with three, though three warm replicas already outlast two losses.
With three voters, two outlast one loss, and a prototype went from 7 to 10 million readings a CPU-second by leaving one out.

## What such a replica holds

| option | verdict |
| --- | --- |
| Blocks only | Rows would be safe only when all the computing replicas had them, so their mark would stand through any fault, and a promoted replica would have to copy them first. |
| Blocks, and rows that it copies | Chosen. An overload already had replicas copy rows, so a storing replica is one that always does, and never takes over by itself. |

## Who computes

The placement names the storing replicas. The first plan was that the first three in the list compute, which needs no new field. But a hand-over then stops a warm replica
as a cold one starts. With names, four compute for a while, and the last stops once the other three are warm. A successor that finds no heap goes back to storing.

Promotion is never needed for results to go on, since one more replica computes than may be lost. It only gives them a hedge again. So it waits 30 s, which is longer than a restart:
the restarted replica has checkpoints, and a promoted one must read its whole window. A node that returns has lost its roles, and the balancer hands them back one at a time.

**Wrong at first:** a promoted replica counted as not caught up, like a restarted one. Thirty seconds after a loss, the nodes that were left would all have answered 503 to their load balancer.
Now such a node serves, and only the controller knows that the replica is warming. The lost replica keeps its role until then, so that its own 200 still means that the next node may be stopped.

## Cold nodes

A restarted node already did not lead until it was warm. But readers still asked it first, wherever it was first in a placement.

| option | verdict |
| --- | --- |
| It refuses while it loads | Where all are cold, as after `apply`, all refuse. It also misses a node that has loaded, but runs interpreted code. |
| A bit in each ping | A node pings six neighbours, and reads from many more. |
| The control state lists cold nodes, and every race asks them last | Chosen. The commit that admits a process lists it, before it hosts anything. |

In the simulation, with two replicas computing and the restarted node's slices at 100 ms, the worst delay was 45 ms against a usual 15. With the list it is within 10 ms of the usual.

## Two of three, or all three

Three nodes of two cores, 400,000 plugs of `moving`, and three alternating runs of one build, with checked answers.

| | `--computing 3` | `--computing 2` |
| --- | --- | --- |
| `flat-out --window 100 --seconds 250`, million readings a CPU-second | 1.03; 1.36; 1.26 | 1.36; 1.39; 1.29 |
| `faults --window 40 --faults 3`, which only pauses: worst delay, ms | 426; 396; 242 | 274; 298; 336 |

Neither difference is beyond the noise. The JVMs were young, and short windows hide most of the keyed work. So three stays the default,
until `surety bench faults` has been run with each at peak load and the true hour. [One short run of each at peak](ten-million-plugs.md#two-computing-replicas-or-three) did not change that.
