# The combining tree

## The problem

Four kinds of traffic went between one node and every partition: counts to each range owner, row progress to the root, globals from
the control nodes, and rows to a subscriber's node. All four are on the result's path. [scale-limits.md](scale-limits.md) found them
growing linearly, to 7,800 messages a slide for open counts alone.

**Askers now reach at most 24 partitions or combiners. A combiner is a request handler with a cache: it is not placed, stores nothing,
and is agreed on by nobody.**

## Messages a slide

`ScaleBenchmark`, at the busiest node for each line. Before is `b2e6864` and after is `b4b71ff`. After, the first figure is traffic between
askers and combiners, and the second is traffic with partitions or control nodes. A node that has both roles gets at most their sum.

| nodes, partitions | | 3, 6 | 30, 60 | 100, 200 | 250, 500 | 1,000, 500 |
| --- | --- | --- | --- | --- | --- | --- |
| counts of closed slides | before | 0 | 392 | 576 | 1,176 | |
| | after | 0 | 38 + 48 | 48 + 54 | 72 + 56 | 70 + 50 |
| counts of open slides | before | 0 | 1,344 | 2,695 | 7,845 | |
| | after | 0 | 128 + 192 | 240 + 216 | 416 + 224 | 400 + 200 |
| row progress | before | 48 | 696 | 2,376 | 5,727 | |
| | after | 48 | 20 + 264 | 68 + 300 | 164 + 312 | 168 + 288 |
| globals and rows | before | 4 | 224 | 800 | 1,999 | |
| | after | 4 | 28 + 48 | 43 + 54 | 69 + 60 | 105 + 92 |

Before was not run at 1,000 nodes. The first figures rise with the number of branches, which stops at 24: past that the tree grows a level.

## Merging

`MergeBenchmark`: one slide of the `moving` profile from 500 partitions, the median of 15 merges, on a busy shared machine. The owners' work is
for all 16 ranges together, and one copy of each.

| plugs | 400,000 | 40 million |
| --- | --- | --- |
| owners, from partitions | 11.8 ms, 1,180 KB in | 123 ms, 18.4 MB in |
| one combiner of 24 | 0.4 ms, 56 KB in | 6.1 ms, 0.9 MB in |
| owners, from 21 combiners | 2.3 ms, 310 KB in | 29 ms, 3.8 MB in |

So for the national fleet the combiners add no delay: 6 + 2 ms with even ranges, against 8. They cost about a quarter more CPU in all, and
take three quarters off the owners, where skew concentrates it.

## Pauses

`PauseBenchmark SEED NODES PAUSES FAN_IN...`: in the simulation, some node other than the subscriber's is always paused for 2 s. The delay runs from
the close to the line. Every result was exact and was checked. Work takes no time there, so this shows only who is waited for.

| seed, nodes, results | fan-in | median | p90 | p99 | worst |
| --- | --- | --- | --- | --- | --- |
| 1, 50, 309 | none | 33 ms | 176 | 332 | 334 |
| | 24 | 23 | 174 | 324 | 326 |
| 3, 12, 617 | none | 20 | 126 | 320 | 321 |
| | 5 | 17 | 132 | 319 | 329 |

We feared that each hop would add its own 300 ms of silence. It does not, since the requests at all levels are waiting before the slide closes,
and so all notice a pause together.

On three real nodes with 60 partitions and 40,000 plugs, fan-ins of 24 and 500 could not be told apart: 0.94 and 0.92 cores, and a median
delay of 86 ms for both, with every answer right. Those were single runs on an overloaded machine. Large clusters of real machines have not been compared.

## Choices

None of the alternatives below was built.

- **No feed for a combiner.** The first proposal placed each on three nodes, as a part of the map. That needs placement, moves, marks, and a fence
  at every split. Instead a request names the keys or partitions that it covers, and goes to the replicas of one of them. Those are already in different zones,
  and move when the controller moves them. Partitions only ever split, so keys that were whole partitions at one slide are so at every later one. A combiner
  whose map cannot cover the keys exactly refuses.
- **One class gathers at both levels.** `ClosedInputs` and `OpenInputs` serve owners and combiners, and `Poller` serves root, subscriber and combiner. So the tree has any depth,
  and the simulation's fan-ins of 2 to 4 run the code that 500 partitions do.
- **A combiner pulls all values, and slices for each owner.** It then knows nothing of boundaries, and merges once for 16 askers.
- **Open counts are versioned by how many readings they hold.** The proposal had a version for each combiner, which would mean nothing at the next replica.
  Any subset is sound, and a larger one is better, wherever it came from.
- **Progress and rows are bundled, not combined.** The proposal had combiners report the least slide and a sum. But withholding needs each partition's
  count, and a list of 500 is 34 KB a slide at the root. Passing answers on unchanged left the root's and the assembler's logic as it was.
  A reply goes when the hindmost partitions have all answered, or else 40 ms after the first did.
- **The root asks two of a branch's three combiners at once.** One would make a pause cost 300 ms. Each asks all three replicas, so this doubles those messages
  over the cluster, and three would triple them.
- **If all three are lost, the asker combines for itself.** Otherwise one lost partition would hide its 23 neighbours from a task that may withhold rows.
  Closed counts need no such step, since they cannot do without that partition anyway.

## Sharing out rows

A combiner takes the messages off a subscriber's node, but not the rows. For that, `share=I/N` divides a result by key hash. Sharing by partition number
would move keys between shares at each split. The plan now says which column of a feed is the routing key, so a partition that straddles two shares is filtered by row.

A header names its withheld rows by key range too. By number, a withheld partition's grandchild was shown when the root had decided before it knew of the splits.

## What is left

- Every 300th slide is a base, at which every partition sends all its rows at once. For 6 million homes that will be the worst delay. It has not been measured.
- Every peer with a call waiting is pinged, so the root's 48 owners and 42 combiners cost it far more pings than requests.
- A header of a task that may withhold holds a count for each partition.
- A combiner whose worker is slow, while its node answers pings, is waited for up to 1.3 s, as a partition's replica always was. The range's other owners usually ask other combiners.
- Under overload the extra hop shows. With the fan-in forced to 4, the split, scaling, contract and moving-range tests pass, but two of `OverloadTest`'s five do not:
  the top task has a few delayed results, and a held median changes three times. We suppose that the combiner waits behind one more slice of a saturated worker, and have not confirmed it.
