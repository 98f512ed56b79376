# The control state and the survey in a large cluster

## The problem

The control nodes sent the whole map to every node at every change, and the controller called every node twice a survey
([scale-limits.md](scale-limits.md), whose method this uses). The state is on the result's path: it says how far range boundaries are settled,
only 3 slides ahead. So no paused node may hold it up for long.

## The state

Reachable nodes form threes in the order of the members, and six threes follow each earlier one, by the same long poll as before.
A node asks one of its three parents, and another if that one falls silent.

A fixed tree, where orphans turn to their grandparents, was dropped on paper. Nodes are often listed zone by zone, so a lost zone can take every inner node, and
send 667 nodes to two control nodes. Leaving out the unreachable needs no agreement, because a node only ever follows earlier members.

A map travels as runs of the follower's own map plus the new entries. A node keeps its last 16 maps to compare with, and otherwise sends the whole.

| at the busiest node | 10 nodes | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| MB to apply the manifest, before | 0.16 | 4.9 | 16.2 | not run |
| after | 0.16 | under 1.1 | 0.95 | 0.96 |
| messages a slide, before | 9 | 99 | 297 | not run |
| after | 9 | 21 | 21 | 21 |

That is the worst case for patches, as every partition is new. The control group's own log still takes the whole map at each change.

## The survey

`Relay` cuts a list of nodes into six runs, and hands each to its first node, which does the same. If that node is silent, the next takes over.
It keeps no state, so there is no tree to repair, and it also serves "has every node this version?" and "this node is lost". Reports became binary.

| at the busiest node, a slide | 10 nodes | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| messages, before | 18 | 198 | 598 | not run |
| after | 6 | 7 | 7 | 7 |
| KB, before | 12.5 | 114 | 315 | not run |
| after | 2.4 | 22 | 62 | 72 |

The proposal was to reduce marks at combiners and send only changed loads. The planner wants every replica's load anyway, and 72 KB a second did not justify it.
So the controller still reads a report from every node.

I had thought that a paused node made each survey wait 3 s. It costs 300 ms, since the call fails; only a slow disk costs 3 s. Surveys now start 2 s apart, and at
least 1 s after the last one's commit, so one slow disk stretches the period to about 4 s where it was 5.

## What a profile of 1,000 nodes found

Simulated time hides CPU, so these came from a JFR profile of `ScaleBenchmark`, and from reading.

- **The balancer tried every part on every node:** about half a second a survey, on the loop that decides results. It now gives up on a zone after 8 nodes that
  can take nothing. Planning then took about 20 ms a survey.
- **Spreading the joins made things worse.** Each then had its own commit, which went to every node, and that was 70% of the run's CPU.
  Joins are now gathered for 1 ms for every 10 members.
- An unformed node asked every seed five times a second. It now asks three.
- With a zone away, each survey looked through all nodes for a third zone for each part. A route searched the nodes for each partition, and a status
  searched the parts for each draining node.

With all 1,000 nodes asked for their status at once, each answer took about 1 ms of real CPU, the controller's share included, and is 167 KB as JSON.

## Under faults

`ScaleBenchmark` with `-Dscale.pauses=N` pauses each control node and then random ones, for 2 s each, and then kills a zone of three. Every result arrived.

| nodes | pauses | worst delay, ms | with the zone lost |
| --- | --- | --- | --- |
| 60 | 40 | 333 | 32 |
| 1,000 | 8 | 174 | 42 |

The zone is lost 700 ms before a close, which flatters it. The run of 1,000 came before awaited nodes were pinged half as often.
