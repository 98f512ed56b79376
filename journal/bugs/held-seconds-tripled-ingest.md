# A hold tripled the cost of a reading

**Found by** a tester. At 1.5 million plugs on heaps of 768 MB, a reading's cost went from 1,130 to 2,860 ns, 15 s into a hold. On a fuller cluster that turns a delay into a collapse.

**Causes.**

1. At half of the room the newest seconds were packed, while they were still filling, and so again and again.
2. Packing decoded a dense second's tiles, sorted the rows and encoded them as pages. Closing undid that.
3. A resent row decoded a whole page of 512, at every replica.
4. Once anything had spilled, every batch lost its ids, and every row was looked up by its key.

**Fix.**

- A dense second's pages are its tiles, cut up without being decoded (`TilePages`). They spill and come back as any page does. A resend is found in them by its id (`PickedRows`), and a close copies each stripe that has gained no straggler.
- A dense second is not packed in its first 6 s, unless three quarters of the room are taken.
- The leader searches spills by the batch's ids, within the task that took it in. Only a search of over 4,096 rows or 32 seconds goes the old way.

The first two change what replicas are charged, so they come with version 9 of entries and snapshots, at level 2. The last needs no level.

| option | why not |
| --- | --- |
| Make the old pages quicker, with the same bytes | It would need no level, but every held reading would still be decoded and encoded twice more. |
| Spill whole blocks | A resend would read megabytes, and a block can be too large for the entry that calls it back. |
| Never pack a second that is not due | With a long `lateness` or `ahead`, nothing could spill. |

**Tests.** In `TilePagesTest`, `aSecondIsNotPackedWhileItFills` and `aResendDecodesNoPage` fail at version 8, and `aBatchKeepsItsIdsThoughSecondsHaveSpilled` with the old search. Another checks verdicts, blocks and replay with the level raised before a hold, in it, and never.

**Measured** in one simulated partition, by its thread's CPU time, on a very busy machine: 100,000 keys, 50 open seconds, and 5% of rows resent within 20 s. These are three alternating runs, the first of them cold. All three columns have the new search of spills. [On real nodes](../measurements/the-writers-scripts-again.md), a reading cost 1,296 ns before the hold and 1,576 in it.

| ns a reading | room for all | spilling, version 8 | spilling, version 9 |
| --- | --- | --- | --- |
| ingest | 85; 48; 64 | 249; 91; 97 | 85; 59; 77 |
| closing | 15; 9; 9 | 33; 22; 25 | 15; 13; 19 |

**Left.** A tile of over 256 KB, which takes a few very busy keys, is packed the old way. So is everything until `finalize`.
