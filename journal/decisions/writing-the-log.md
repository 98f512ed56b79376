# Writing the log, and the buffers around an entry

**Live, a node now writes a third of the bytes. Flat out, the log, calls and collector take about 9 ns less of 50.** Neither total CPU moved beyond the noise, and the targets of 0.2 cores, 35 ns and 7 bytes are missed.

## The problem

On `messy`, flat out and on a busy machine, the kernel's file code took 24 ns of 372 and the collector 25. Live, a node wrote 26 bytes for a reading whose log and block have 4. Two causes were surprises.

- **Padding cost twelve times its frames.** Zeros were written 256 KiB ahead of small frames, and a forced frame of 8 KiB then counted as 94 KiB written. Probably the kernel keeps the padding in large folios, and dirties them whole.
- **Counts of refusals took up to 10 ns**, the greater part of the blocking threads' 10.5. With late readings in every batch, each node replaced a file and forced its directories many times a second, for itself and two neighbours.

One forced write, as microseconds of the thread's CPU, in two rounds on ext4 with no journal:

| frame | as it was | direct, new file | cached, reused file | direct, reused file |
| --- | --- | --- | --- | --- |
| 8 KiB | 187, 127 | 171, 150 | 130, 87 | **79, 96** |
| 64 KiB | 409, 418 | 212, 179 | 113, 96 | **123, 82** |
| 512 KiB | 953, 480 | 235, 212 | 326, 251 | **141, 105** |

## What changed

| change | why in this form |
| --- | --- |
| Frames are whole pages, written past the page cache. | A force writes whole pages anyway, and frames that share none can [overlap](one-force-a-commit.md). Snapshots and checkpoints bypass the cache too. |
| Old segments are renamed and used again. | Each frame has its segment's number and a random nonce. The number alone would let a sender's bytes in an old entry pass for a frame. Files of older formats are never reused. |
| The next file is made ahead. | Otherwise one commit in each segment waits for three directories. |
| Messages are built in, and read into, arrays that are used again. | The simulation overwrites each array after its delivery. |
| A committed command is copied into pooled pages. | Its own array then dies young. Only a follower that lags needs it back. |
| Counts of refusals are written in place, to two files in turn, and to a second neighbour only if the first takes 25 ms. | One force, and no rename. |

## What they gain

`wild` at 400,000 plugs, with `--window 60 --fill 150 --node-cores 2`, on trained JVMs about a minute old. Three clusters ran side by side on a quiet 32-core machine, before and after these changes in turn. No answer was wrong. The host held up the first flat-out run before them.

| three runs | before | after |
| --- | --- | --- |
| flat out, ns a reading and node: log | 9.7, 5.5, 5.7 | 3.8, 4.6, 4.1 |
| calls, which include the blocking threads | 36, 30, 32 | 24, 29, 27 |
| collector | 13.3, 11.9, 13.3 | 9.7, 10.4, 10.1 |
| all three nodes, ns a reading | 919, 789, 868 | 799, 848, 798 |
| bytes written, a reading and node | 10.2, 10.0 (the last two) | 8.3, 7.4, 7.6 |
| live: bytes written, a reading and node | 31, 33, 31 | 10, 11, 10 |
| live: cores | 0.87, 0.84, 0.87 | 0.81, 0.88, 0.85 |
| live: of those, the log's thread; the blocking threads | 0.036; 0.020 | 0.044; 0.010 |
| live: threads given a core, a second | 4,780, 4,870, 4,870 | 4,880, 5,000, 4,860 |

The changes were not timed apart. By thread, the blocking threads fell from 0.15 to 0.04 cores flat out, which is the refusals and snapshots. The log's thread did not fall, and live it rose: a direct write and its flush are two waits, and a run this short reuses few files, since the control group keeps the first 16.

## What lost, or was not built

- **A linger of 5 ms, around closes too** (`b6ae0d59`, `-Dlinger=5`) took 0.86, 0.86 and 0.80 cores, with 3% fewer wakings, and added 3 ms to the median acknowledgement.
- **One counted buffer off the heap, from socket to apply.** All copies between byte arrays were 8.5 ns of 372, and Raft's and the network's about half of that. It would have put a lifetime on every entry, across three threads, to save perhaps 2 ns more than these changes do.
- **Raft on the partition's worker.** Live, the main loops take 0.18 cores, of which waking workers was about 3%, and the kernel's sending, receiving and polling a quarter. Those would stay, and heartbeats would wait behind operators. An acknowledgement still takes nine hops.
- **No JSON for each slide.** All JSON was under 2 ns of 372.

## What bounds it

Live, the workers take 0.34 cores, the main loops 0.18 and the optimising compiler 0.13, and no method of ours has 2%. Code that runs a hundred times a second stays in the first compiler for minutes, where making a lambda is a call into the JVM.
So the next gain is less code for each batch and slide, or code that is compiled sooner, and not fewer copies. No JVM of an hour's age was measured.
