# A day's quantile for each of 2,000 feeders

## The problem

A feeder has about 200 plugs, so its day is 17 million readings. The release's dry run put their p95 at 52 GB of heap, a byte a reading, and the aim was 2 GB.

That figure was never a measurement. A large group already held each value once, with its count, so memory follows the distinct values. Measured, a feeder took 1.86 MB, which is 3.7 GB for all.
A leaf spent three bytes on a value that repeats: a gap, a marker and a count. Yet nearly every milliwatt under 300 W occurs, so most gaps are 1, and most counts fit a few bits.

## Options

| option | verdict |
| --- | --- |
| Exact values only near the quantile, and a coarse histogram elsewhere | Not built. When the quantile leaves its band, a day of blocks is read again, and among 2,000 groups one always is. |
| A range owner's count tree for each group | Not built. It is made for one large tree, and would be a third form of group beside queues and these trees. |
| One packed run for each group, and a log in proportion to it | Not built. A group whose values never repeat would be merged whole in one turn. |
| **Bit-packed leaves, each with room for changes at its end** | Chosen. Only the leaf changed. |

Packing pays only with some hundred values in a leaf, and rewriting so many for each change would be several times slower than before. So a change is appended, in about three bytes,
and the leaf is packed again when its spare quarter is full.

## Measured

`trials/FeederDay.java` in `da78c83d` draws eight of the grid trace's 2,000 feeders from the whole fleet of 400,000 plugs, with homes that move every hour, which widens a feeder's values.
It gives the accumulator a true day and then slides it for an hour. The heap is what a full collection frees when the accumulator is dropped. One feeder's p95 was checked at 928 slides.
These are single runs on a busy machine, so the times are only hints.

| | before | after |
| --- | --- | --- |
| a day: heap for a feeder, kB | 1,859 | 630 |
| what it is charged for | 2,109 | 620 |
| **times 2,000, GB** | **3.7** | **1.26** |
| ns a reading to fill; to slide | 304; 562 | 169; 279 |
| a minute, 200 feeders: heap for each, kB | 51 | 21 |
| what it is charged for | 23 | 21 |
| ns a reading to fill; to slide | 265; 299 | 375; 289 |

That is one copy, and three replicas compute. The dry run now gives 630 kB for a group beside its figure by the reading.
Poisson counts over the trace's loads have an entropy of about 280 kB a feeder, so this is a little over twice the limit.

The charge used to be reckoned from one path through the tree, and was half the truth for small trees. Branches now sum their children's bytes.

## Not done

No cluster has run the whole day. It would also keep the day's shuffled readings on disk to expire them, about 55 GB a copy, and these trees have no checkpoint:
a restarted replica reads its share of the day again, at some 170 ns a reading, while its peers answer. Readings that never repeat gain little.
