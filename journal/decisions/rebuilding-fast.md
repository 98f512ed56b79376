# Copying history at the hardware's speed

## The problem

An emptied node refilled at 20 to 70 MB a second, on a disk that writes over 1,000. Three rules held it there, and none measured anything: a price of 12 ms for each MiB,
a turn every 8 ms, and one request at a time for each feed, always to the same sender. Operators also began their windows again after each piece, and met the next hole.

## What replaced them

| rule | why |
| --- | --- |
| A piece costs three times its timed read or write. | Threads' CPU during a refill: 0.4 to 0.7 ms a MB at each sender's workers and 0.3 to 1.0 at its main loop, live work included. So the untimed part is once or twice the timed. |
| Up to eight pieces of a feed are in flight, from the other hosts in turn. They are written in order. | Out of order, each gap begins a file. A late piece puts the feed back to one, so a narrow link is not flooded. |
| One window for each node bounds the bytes that are asked for and not yet forced. It follows what takes 40 ms, from 2 to 32 MiB. | That is what a commit can find ahead of it, on the network or at the disk. No rate need be known. |
| Copies pause round a close for 100 ms on an idle node, and up to 380 on a busy one. | A fixed 380 ms leaves 62% of any disk. |
| An operator that has met a hole waits while a long one is being filled. | Loading again after each piece is quadratic. |

Sending sealed files as they are was weighed and not built. Values are not decoded as it is: they are checked and copied. Replicas' files end at different slides, and the receiver would have to check them anyway.

## Measured

`surety bench events --kinds empty_disk --faults 3 --node-cores 2`, on three nodes with no AOT cache. The rate is the growth of the emptied node's feeds from a tenth to nine tenths of their former size.
The three rows ran at once on one 32-core machine, the old build first and not alternately. The old build's turn lost six times as much CPU to the host, so its delays are too high.

| | before, MB/s | after | worst delay before; after, ms |
| --- | --- | --- | --- |
| 400,000 plugs, 800 MB, a disk that writes 2,100 MB/s | 57, 70, 60 | 313, 221, 256 | 288; 240 |
| the same with `--disk-mib 125` | 58, 70, 72 | 80, 82, 84 | 245; 209 |
| 4 million plugs of `wild`, 1.3 to 2.2 GB, `--disk-mib 125` | 39 | 53, 58, 69 | not known: both runs were cut off before their figures |

No answer was wrong in the first two rows, and nothing was refused. The changes went in together, so their shares are not known.

**A wrong guess.** In that build the pause was 100 ms plus a second times the node's live share, at both ends. 82 MB/s is 62% of 125 MiB/s: the pause had not shrunk at all. A node that has just started is always busy, with its compilers.
So a replica that is catching up now keeps only the shortest pause, and the senders' grows less steeply.

## What stands in the way

The target is 80% of the slower of disk and network. On a fast disk the receiver's two cores bind first: 2.5 ms a MB went to its compilers, 2.4 to its workers, and 1.4 to its main loop and forces. At 1,700 MB/s they would have 1.2 ms in all.
The table was made before the pause was last shortened.
