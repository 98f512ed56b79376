# What stalls the logs while a node comes back

## The problem

In one of three runs at ten million plugs, [results were 2.1 s late](../measurements/the-speed-work-measured.md#ten-million-plugs) while a node rejoined. Six nodes shared a disk, which nobody watched.
This time its traffic was recorded each second, and every 30 ms whether a node's loops were waiting for it.

## Two causes

**A restart wrote out the whole value index at once.** The index was never forced, and this machine's kernel keeps such pages for ten minutes, or until they fill a tenth of its memory. They grew by 6 MB a second at each node.
A start [evicts its files](../bugs/failed-forces.md), and `posix_fadvise` begins by writing what is dirty. With a window of 150 s, each restart wrote about 800 MB in a second or two.

A log then waited up to 98 ms in one run, and 601 ms in another. Each kind of bulk work was also tried alone, on 2.5 GB, beside a thread that forced 400 KB every 20 ms:

| the longest force beside | ms, three times |
| --- | --- |
| evicting files that were never forced | 106, 338, 251 |
| evicting files that were forced as they grew | 18, 29, 8 |
| writing those, with a force every 8 MiB | 32, 73, 19 |
| reading them cold, flat out | 25, 34, 327 |
| deleting them | 34, 72, 17 |

**The virtual disk also stalls by itself.** In [a run with little traffic](answers-in-an-outage.md#at-full-size) and no fault, a log waited 2.6 s and later 1.3 s, while the whole machine wrote 1 or 2 MB a second.
Nothing in a node can cure that, since all replicas were on that disk.

One run of the old code at ten million plugs repeated the fault: results were 3.1 s late, 23 s after a restart. For three seconds the disk wrote only 24 to 73 MB a second, and read 24 to 111, where it often does several times that.
So it was the disk that was slow, with no burst to explain it, and the second cause is the likelier. The returning node's cold reads may have had a part. A worker also waited 407 ms for the disk then, and no main loop ever did.

## The change

A file that has 8 MiB unforced is now forced in the background. That is in `HostFile`, so no writer can hoard. The index's bytes now always reach the disk, as they do within 30 s under Linux's default settings. That is about a tenth more writing.

`surety bench faults --plugs 10000000 --window 150 --fill 0 --settle 110` ran on eight cores of a busy machine, whose disk others used too. Old and new took turns, with six faults and then nine. Nothing was wrong or refused.

| | before | after |
| --- | --- | --- |
| most written in a second as a node starts, MB | 874, 785 | 221, 297 |
| longest wait of a log then, ms | 98, 601 | under 50, twice |
| worst result, ms | 535; 3,054 | 573, 451 |

The burst is gone. **No gain in the worst result is shown**, since the 3 s fell in no burst. One more run with nine faults, of `8b52ffd6`, had a worst result of 323 ms.

| option | why not |
| --- | --- |
| Leave the index out of the eviction | The kernel would still write the hoard at once, at a moment of its own. |
| `sync_file_range` | It needs a descriptor that Java hides, and a twin for other systems. |
| Pace the cold reads | A load is paced already, and read under 500 MB in any second. |
