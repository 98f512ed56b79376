# A starved leader is replaced, but that is not why results are a second late

## The problem

[Twelve nodes on eight cores](the-close-traced.md#pairs-of-twelve-nodes) had a median delay of 299 ms and a worst of 1,283. Their logs were full of elections, so we blamed those.

## The trial

In the simulation, each of twelve nodes ran for 20 to 200 ms at a time, between stalls of exponential length, cut off at 700 ms. The same stalls were run again with a patience of 5 s, so that no starved leader was ever replaced.
Three seeds of 60 s each, in simulated ms. The code is in `b5135614`.

| mean stall | patience | candidacies | median delay | worst, by seed | worst with four pairs killed or emptied |
| --- | --- | --- | --- | --- | --- |
| 20 | as built | 260 | 49 | 453, 398, 323 | 355, 157, 414 |
| | 5 s | 0 | 50 | 157, 117, 149 | 4,588, 4,615, 4,574 |
| 40 | as built | 158 | 124 | 535, 386, 368 | 497, 369, 477 |
| | 5 s | 0 | 114 | 488, 317, 330 | 5,217, 5,168, 5,174 |
| 80 | as built | 107 | 334 | 1,030, 1,191, 950 | 1,133, 1,475, 1,568 |
| | 5 s | 0 | 361 | 869, 1,286, 807 | 6,602, 6,682, 6,586 |

Stalls of 80 ms give about the real run's figures, **and they do so with no election at all.** A result passes through several nodes in turn, and at each step it waits for the slowest of twelve. So the second is a lack of CPU, and our guess was wrong.
That rests on a model of starvation: the real run was not repeated without elections.

Needless elections do cost up to 0.3 s where the stalls are mild, since a node [declares](busy-or-broken.md) only those of 50 ms or more.

## Decision

The timing stays. More patience would gain nothing where results are late, and every real fault would pay for it.
`StarvationTest.needlessElectionsAmongStarvedNodesBreakNoCeiling` holds the mild case within its ceiling.
