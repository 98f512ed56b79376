# The rest of the outages that spread (B58, B59)

**Found by** two independent tests of [the first fix](outage-that-spreads.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A fleet that came on over 20 s lost 540 of 900 readings. | A key was forgiven for every second with arrivals in 15 minutes, even before any had stopped, and at each partition. | Only the seconds of the fall count, once for the stream. |
| A fleet of constant size was held when homes were replaced, on six partitions but not on one. | Each partition cut its loss off at zero before they were added. | A roll carries its changes by second, and `Loss` judges their sum. A partition that has closed the second sends them too. |
| After a split, keys that had been written off were awaited again. | Children learn rhythms from imports, which did not say so. | An extract carries what its source has written off. |
| 7% of 200 homes lost their backlog after others' power cuts. | Three deviations were allowed for, though these keys never skip. | Five homes that never skip need no such margin. |

**Cost.** A roll has up to 1,800 more pairs of numbers. A partition with one departed key asks its peers each second, for 15 minutes. Imports of format 7 have one more field.
On one partition, `HoldTrials` held healthy fleets exactly as long in all 22 rows after the first and last fixes. It was not run again after the others, nor on more partitions.

**A wrong guess.** Dropping the early arrivals was not enough: 100 homes on three partitions still lost their backlog, which showed the forgiving at each partition.

**Tests.** `RandomSilencesTest.aSilenceThatSpreadsAfterAGradualArrival`, `.aSmallSilenceAfterCuts…` and `SilenceAtFenceTest.childrenDoNotWait…` failed before. `.aFleetWhoseHomesAreReplaced…` has the second row.

## Two histories

Both have marked tests in `RandomSilencesTest`.

- Replacements that come on before the old homes go write the log of a fleet that grows and is then cut off in steps. It is held, once, which 0.3.0 did not do. Any credit for earlier arrivals would lose the backlog of the second.
- An outage that takes a key or two at a time writes the log of a fleet that fades, which must not be held.
