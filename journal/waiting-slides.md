# Taking the windows' trees off a result's path

## The problem

Merging counts and moving two windows took 9 to 13 ns a reading at each replica, all of it between a slide's close and its median. Finding the median then took two round trips,
and each root asked all three owners of every range. The aim was about 2 ns and 2 ms.

## The roofline

A slide of 400,000 readings of `moving` has 199,000 pairs at six partitions, and 110,000 once merged. Two windows add it and later subtract it: 440,000 updates.
On this machine (a virtual EPYC at 3 GHz, its cores shared) a bare `counters[offsets[i]] += counts[i]` takes 0.45 ns, and unpacking a number 0.6 ns. So the windows need about 0.5 ms.
The merge decodes 199,000 pairs and encodes 110,000, about 0.5 ms more. That is 2.5 ns a reading with every counter in the cache.

But the median lies near 2 W, and 97% of the pairs lie in buckets that no question ever reaches.

## What was tried

`CountsBenchmark moving 6 3 3600`, the mean of the last 200 slides, on a machine at a load of 20 to 35. The same build varied by a fifth between runs.

| two windows, ms a slide | before the answer | after it | |
| --- | --- | --- | --- |
| the adaptive tree | 3.6, 4.3 | | |
| flat histograms, with each bucket's changes waiting in a buffer of its own | 2.5, 2.6 | | A third of it was the heap's accounting, which touched five objects a bucket. |
| that, with the size cached, and unpacking fused with the update | 2.3 | | 2,400 sections a slide still cost two or three cache misses each. |
| **whole slides wait** | **0.17** | 1.4 | |

Now a slide changes only the buckets' totals, from its section headers. A question applies the waiting slides to its own bucket. Every 16 slides or so, 400 ms after a result,
they are applied to the rest a bucket at a time, and a checkpoint is taken if one is due. Every bucket is still exact, so a median that jumps costs no more than one that stays.

| decoding into counters, warm, ns a pair | |
| --- | --- |
| unpack, then one loop that splits each number and adds it | 1.7 to 2.2 |
| one loop from the bits to the counters | 1.5 |
| **unpack; split in a loop that is vectorised; add** | 1.3 to 1.6 |

I expected the fused loop to win. The three passes are as quick, and need not know how numbers are packed.

The merge adds dense sections into one such histogram, and scans it without a branch: 1.25 ms, from 1.5 to 2.0.

A bucket is flat if it is at most 65,536 wide, well filled, and has under 2^31 readings, so no 32-bit counter can overflow. Otherwise it is the [packed tree](ranks-by-group.md#the-tree).
The hour takes 7 MB of heap where it took 2, and values that never repeat about 8 bytes each where they took 22.

## One round trip

A root now names the values around its last answer, within four times its last move, when it asks for totals. The owners count them in the same reply. That works where owners overlap too.
If the rank is not among them, the search goes on as before.

A root asks its nearest owner, and the next one 25 ms after the slide was due. With a patience of 25 ms in a backlog too, the extra requests were a third of an overloaded node's main loop, so there it is 300 ms.
Several roots ask about each slide, so an owner keeps its last two totals, and none of them sends its tree back.

## On nodes

`bench steady` at 400,000 plugs, three nodes and the benchmark on four cores of a machine at a load of 30 to 60. A profile of one node put merging at 2.2 ms a slide, the windows at 3.3 ms and the root's search at 2.4,
together 2.4% of its CPU. That is about twice what one warm thread takes.

Delay was not the trees' any more, but the turns. One slide's totals came 19 ms after its counts: the reply takes three turns of the worker, each behind the keyed operators' slices.
I made it one turn, with the earliest deadline (`fc3f83f7`). From a node's last range being collected to its last window being ranked, the median was 8 ms before and 7 ms after, in single runs
of which the second had a machine twice as busy. That shows nothing, and either half of the change left `OverloadTest`'s middle task never late, so that its load no longer tested what it should.
It was withdrawn, and is worth trying again on a quiet machine. **So 2 ms was not shown.**

## Where it stands

On one thread the total is 3.1 ms a slide with slicing, or 7.7 ns a reading, from 5.4 to 6.7 ms. **The 2 ns was missed.** What comes before the answer fell from all of that to 1.7 ms, over three ranges.

Two designs would get nearer, and were not built:

- Keep fine counts only near each rank. That drops nearly all of the windows' time. But a new task's p99, or a fleet that grows many times over, would wait for a day's ring to be read.
- Store the sum of each 64 slides in the ring, so that both windows add and subtract those. I reckon a third of the updates, and 7% more disk.

## A day

A throwaway program wrote a day's ring of real files, repeating 720 slides taken from across a day of `moving`, and then opened it again in a new JVM, from the page cache.

| | |
| --- | --- |
| the ring | 7.9 GB |
| the window, 34.6 billion readings | 9.5 MB of heap; a checkpoint of 3.0 MB |
| a restart: open the ring, restore, and replay 375 slides | 0.26, 0.21 and 0.69 s |
| loading it with no checkpoint | 34 s, on a busy core |

A whole node with a day's window was not run.
