# Surviving two losses

## Problem

Three replicas were wired in. So two nodes that shared a partition stopped every task: 36% of all pairs at 12 nodes. One constant meant four things: a group's voters,
a range's owners, the least cluster and the state tree's parents. A design review found more places that said "two" or "the third" without naming it.

## Decision

`Redundancy` is in the map, and every number of copies follows from it.

| question | chosen | the other option, and why it lost |
| --- | --- | --- |
| Owners of a value range | Three, and counts are safe only on all three disks. | Five owners would keep the safe mark moving beside a lost node, but each owner pulls from every partition, so that traffic would grow by two thirds. With three, the mark stands until the owner returns or is rebuilt, and blocks are kept meanwhile. Not built. |
| How a part gains or drops a replica | As a move from nowhere, or to nowhere. | Listing the new replica at once, as after a removal, makes its node answer 503 until it has filled. On a raise, that would be every node together. |
| Two lost replicas of one part | One move after the other. | Two moves at once need a list of moves in every reader of a placement. They would also take slots from parts that still have only three voters. |
| Zones | Fewest pairs of replicas that share a zone. | Counting distinct zones cannot tell 3-1-1 from 2-2-1, and only the second outlives every zone. For three replicas both give the same placements. |
| When a raised setting holds | When `can_lose` says so. That takes each group's voters from its logs as well as from the map. | The map lists a replica a moment before it votes. |
| Room for a raise | Each node needs room for its expected share: a feed's missing copies, divided among the nodes that lack it. That is exact on five nodes. | Packing the copies onto the roomiest disks would accept plans that the placer, which goes by load, does not follow. |

## Rebuilding

Three rules stopped a second rebuild: a move began only if every other replica answered, it ended only if all were whole, and a move beside a lost replica
was turned to replace that one, which with two lost would turn for ever. Now a rebuild needs a quorum to begin, and one more than a quorum to end.

Parts are taken by how many copies they have above their quorum. A node fills four missing copies at once, where it filled one. Each copy has its own source, and sources are paced.
The four was not tuned.

The two minutes' wait was in the controller's memory, so each new controller began it again: no rebuild had begun after 281 s.

| where to keep it | verdict |
| --- | --- |
| In each node's hearsay | It needs no commit, but a restart forgets it, and it knows nothing of hung disks. |
| In the map | Each pause would change the map, which every node then writes to disk. |
| In the control state, beside the marks | Chosen. Every survey commits that anyway. It is cleared when the whole control group restarts, or the first node that was stopped would pass for lost. |

## Wrong guesses

- **A range needs as many copies to be rebuilt as to give one up.** Two owners were removed, and the setting lowered before the next survey. The range then had one owner and needed two, for ever.
  A rebuild ends only once the new copy is whole, so it may always start from one.
- **Every addition can be a move.** A range that a removal had left with two owners then got its third some seconds later than before, which a test of removals noticed. Such a part still gets it at once.

## Evidence

`surety bench pairs --node-count 7 --plugs 20000 --window 60 --profile moving` paused, killed and emptied each of the 21 pairs: 63 faults. None of 24.6 million readings was refused,
and none of 4,924 results was wrong. One was approximate, within its fallback. The seven nodes and the sender shared four cores of a busy machine, so its delays, up to 1.8 s, say nothing.

## Cost

Seven nodes of two cores on one machine, 400,000 plugs of `moving`, and three alternating runs of one build. Every run checked the globals and 100 homes.
Flat out is `surety bench flat-out --node-count 7 --node-cores 2 --survive N --window 100 --seconds 250`, and live is `steady` with `--window 40 --seconds 15`.

| | survive 1 | survive 2 |
| --- | --- | --- |
| disk after the flat-out run, MB | 1,615; 1,548; 1,544 | 2,734; 2,714; 2,613 |
| resident, MB | 4,752; 4,715; 4,662 | 5,319; 5,281; 5,255 |
| flat out, thousand readings a CPU-second | 635; 775; 748 | 718; 727; 639 |
| live, cores | 3.29; 2.74; 2.91 | 3.43; 2.91; 3.47 |
| live, median result delay, ms | 71; 61; 54 | 75; 56; 74 |
| live, worst result delay, ms | 250; 96; 111 | 113; 93; 128 |
| live, acknowledgement p99, ms | 80; 51; 57 | 56; 51; 62 |

Disk grows 1.75 times, and memory by an eighth. The medians of CPU differ by 4% flat out and 18% live, but the ranges overlap, as do the delays'.
**These runs do not show that CPU stays under 1.5 times.** They timed about 15 s of young JVMs, whose compilers cost the same under both settings, so a warm cluster's ratio will be higher.
The host was also short of CPU in the first run.

## On quiet cores

`b5135614`, which also holds the scripts, ran three rounds on a machine of 32 cores that ran nothing else, trained, with new seeds. Every run checked the globals and 300 homes, and no answer was wrong.

`bench pairs --node-count 12 --node-cores 2 --window 200 --faults 15` pauses, kills and empties five pairs that are drawn from the 66, at 400,000 readings a second:

| seeds 825371 to 825373 | ms |
| --- | --- |
| median result delay | 33, 35, 32 |
| **worst** | **301, 411, 272** |
| worst after a pause | 255, 293, 272 |
| after a kill | 301, 411, 264 |
| while the pair came back | 67, 90, 83 |
| worst acknowledgement | 566, 518, 389 |

**The target of 500 ms is met for these pairs**, with a short window. No reading was refused, and no exact task's result was inexact or delayed. `fleet_now` was always degraded, as it is with such a window, and once delayed. The nodes took 5.8 to 6.2 cores in all.

`bench flat-out --node-count 7 --node-cores 2 --survive N --computing 3 --window 300 --seconds 1200` ran both settings at the same time, on 16 cores each, which they changed each round:

| seeds 714261 to 714263 | survive 1 | survive 2 |
| --- | --- | --- |
| million readings a CPU-second | 1.67, 1.73, 1.72 | 1.46, 1.51, 1.48 |
| million a second | 12.1, 13.0, 12.8 | 11.6, 12.5, 11.8 |
| disk, MB | 3,251; 3,419; 3,561 | 4,982; 5,326; 5,094 |
| resident, MB | 5,588; 5,704; 5,670 | 6,437; 6,571; 6,574 |

**Surviving two took 1.15, 1.15 and 1.16 times the CPU**, against a target of 1.5. About 40 s were timed, so the JVMs were still young.
The difference is 84 to 96 ns a reading. Added to the 283 ns of [three warm nodes](../measurements/the-speed-work-measured.md), that would be 1.3 to 1.35 times.
