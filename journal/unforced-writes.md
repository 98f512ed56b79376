# What stalls the logs while a node comes back

## The problem

In one of three runs at ten million plugs, [results were 2.1 s late](the-speed-work-measured.md#ten-million-plugs) while a node rejoined. Six nodes shared a disk, which nobody watched.
This time its traffic was recorded each second, and every 30 ms whether a node's loops were waiting for it.

## Two causes

**A restart wrote out the whole value index at once.** The index was never forced, and this machine's kernel keeps such pages for ten minutes, or until they fill a tenth of its memory. They grew by 6 MB a second at each node.
A start [evicts its files](failed-forces.md), and `posix_fadvise` begins by writing what is dirty. With a window of 150 s, each restart wrote 700 to 900 MB in two seconds.

The disk was quick in that run, and a log waited 98 ms at most. So each kind of bulk work was tried alone, on 2.5 GB, beside a thread that forced 400 KB every 20 ms:

| the longest force beside | ms, three times |
| --- | --- |
| evicting files that were never forced | 106, 338, 251 |
| evicting files that were forced as they grew | 18, 29, 8 |
| writing those, with a force every 8 MiB | 32, 73, 19 |
| reading them cold, flat out | 25, 34, 327 |
| deleting them | 34, 72, 17 |

**The virtual disk also stalls by itself.** In [a run with little traffic](answers-in-an-outage.md#at-full-size) and no fault, a log waited 2.6 s and later 1.3 s, while the whole machine wrote 1 or 2 MB a second.
Nothing in a node can cure that, since all replicas were on that disk. Which of the two caused the 2.1 s cannot be known. The second fits its length better.

No main loop or worker was seen to wait 50 ms for the disk in either run.

## The change

A file that has 8 MiB unforced is now forced in the background. That is in `HostFile`, so no writer can hoard. The index's bytes now always reach the disk, as they do within 30 s under Linux's default settings. That is about a tenth more writing.

| option | why not |
| --- | --- |
| Leave the index out of the eviction | The kernel would still write the hoard at once, at a moment of its own. |
| `sync_file_range` | It needs a descriptor that Java hides, and a twin for other systems. |
| Pace the cold reads | A load is paced already, and read under 400 MB in any second. |
