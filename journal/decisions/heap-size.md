# Keeping the heap near what is live

## The problem

Three nodes may take 4.5 GB, and a node with a full day 1.5 GB. The day had taken 2.6 to 3.2 GB, on nodes with looser settings than the defaults.
Tight settings had costs of their own: G1 [marked without a break](#pacing-the-marking), and on two-core machines it [paused for 50 to 150 ms](../measurements/close-to-rows.md#what-was-tried).

All runs here had `-XX:MaxRAM=32g -XX:ActiveProcessorCount=2`. Three nodes and the sender shared six cores of a 32-core machine, at a load average of 20 to 140.

## What is resident

One node of `fdfab40`, by native memory tracking and a heap dump, live after a flat-out fill. The whole hour and day did not fit the disk that I had, so I measured
the plugs and the slides apart.

| MB | 400,000 plugs, window of 1,800 s | 4,000 plugs, true windows, 90,000 s filled |
| --- | --- | --- |
| resident | 1,440 to 1,570 | 460 to 510 |
| heap, committed | 1,248 | 308 |
| heap, live | 446 | 82 |
| of that, thresholds' bands | 169 | 9 |
| buffers for one batch, in each partition | 66 | |
| Raft logs | 29 | 28 |
| the JVM's own: collector, code, classes | 190 | 198 |

I had expected the day's 86,400 slides to matter. They do not: their indexes take under 10 MB. **The heap was nearly three times what is live**, and the three
nodes took 4.67 GB with half of the hour. It kept the size that the fill had needed, when the Raft logs held 150 MB. And G1 had grown it further, in steps of 1% of its
*maximum*, whenever a few pauses came close together.

## Pacing the marking

G1 starts marking at a share of the heap, and a tight heap is always past that share. Since `e6452d9` the node asks for a marking itself, when the old generation has grown by a fifth.
In `flat-out --window 600 --seconds 600` a node of `017963c` marked 80 to 83 times, and one of `fdfab40` 31 to 36 times. With the looser limits of `f8b89fd`, that cost
memory: 4.15 GB where it had been 3.45.

## The pauses

Every pause that I looked at of over 30 ms in a warm node was mostly system time, and came when the heap reached a new high. A mixed collection copied more than was free, the heap grew
inside the pause, and each fresh page was a fault. Single runs of `flat-out --window 600 --seconds 600`; pauses are those of the run's second half.

| settings | resident, GB | pauses, p99 and longest, ms |
| --- | --- | --- |
| `fdfab40`: 15% to 40% free, two mixed collections; two runs | 4.30, 4.26 | 19, 67; 17, 40 |
| the same with [less garbage](../measurements/cost.md#a-third-round) | 4.13 | 46, 63 |
| no growth steps, 25% to 35% free | 3.76 | 43, 80 |
| that, with six mixed collections | 3.75 | 30, 43 |
| that, with four, and only of regions under 70% live | 3.90 | 21, 47 |

Less garbage made the pauses *worse* at first, probably because regions were then fuller when they were copied. The last row was kept. With the whole of `steady --window 1800` it would still
have been near 4.5 GB, since a quarter of a large heap is more than the young generation needs. A smaller fixed share starves the young generation of a small heap.

So **the node sets the free share at each marking**, to one and a half young generations (`0d042c3`). That generation went from 192 MB to 128. That run then took 4.13 GB, with no pause
over 18 ms in its second half, and nothing given back. Partitions now share their batch buffers, too.

| not chosen | why |
| --- | --- |
| `-Xms1500m -XX:+AlwaysPreTouch` | It ends the faults, but three nodes pass 4.5 GB before they hold a reading. It suits machines that have the memory. |
| `AlwaysPreTouch` alone | Not tried. The heap grows inside pauses, so the touching would be there too. |
| Faulting pages in from another thread, with `madvise` | Not built. It needs the heap's address, and cannot help when the pause itself grows the heap. |

A growing heap still has the odd pause of 20 to 50 ms.

## A smaller band

`KeyedBenchmark`, 66,667 plugs and a true hour of `moving`, in ns a reading. Single runs, side by side.

| the band's limit, MB | 20 | **14** | 10 | 6 |
| --- | --- | --- | --- | --- |
| the true median | 12.1 | 10.1 | 11.1 | 12.7 |
| creep | 13.4 | 12.5 | 13.3 | 16.3 |
| the fastest drift | 66 | 72 | 82 | 95 |

A wide band is extended less often, but more of each slide enters it. A node has twelve, so 14 MB saves up to 72.

## A heap that filled with garbage

I checked the new settings with `-Xmx1g`, and two nodes had a full collection: 1,021 MB became 348. Past half of the largest heap the pacer marked at any growth, and a new marking
drops the regions that the last one chose. So the mixed collections never ran. Four of them made it worse, but the fault was older. The pacer now waits for five collections (`464680f`).

| `flat-out --window 300 --seconds 400`, `-Xmx1g` | markings in the second half | largest heap, MB | resident, GB |
| --- | --- | --- | --- |
| `fdfab40` | 177 | 1,024 | 3.57 |
| the new settings | 185 | 1,024 | 3.77 |
| with the wait | 27, 25 | 764, 776 | 2.95, 2.98 |

The logs also showed one or two full collections of 25 to 45 ms at every start, for class metadata. A higher threshold ended those.

## What is not known

The full day at 400,000 plugs was not run again. With every change and an AOT cache, `steady --window 2100` took 4.09 GB, or 1.36 a node, and no pause of its second half was over 24 ms.
Bands stop growing at about 1,700 s, and the day's slides add little, so I expect about 1.4 GB with the true windows. That is an estimate, and close to both targets.

Measured afterwards, on eight-core machines, the full day peaked at 1.62 to 1.67 GB a node. It stayed near 1.6 GB from the first minutes of the replay to the last, and fell to 1.3 GB in five minutes live.
