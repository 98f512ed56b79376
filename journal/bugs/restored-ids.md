# A restored cluster gave out ids again

**Found by** a review of the fix for [writers that met another cluster](writers-and-clusters.md).

**How it showed.** A cluster that goes back to a backup keeps its id, and counted streams' and tasks' ids on from the backup. A writer of a stream that was made after the backup could then save into the next new stream.

**Fix.** Each [era](abandoned-history.md) but the first skips between one and two million ids, at random. Going back always begins an era, before any request is served, so the old writer is told `not_found`.
An id that a client holds now has 42 bits for this, and 20 random bits of the cluster's id, where it had 30.

| passed over | why |
| --- | --- |
| Ids from the clock | A manifest takes many in a second, and a clock can be set back. |
| A random gap before every id | Ids in the logs and the status would be long even in a new cluster. |
| A gap at every restart of a node | One that kept crashing would use them up. |
| The stream's name in the id | A stream of the same name with other columns would pass. |

**Test.** `RestoredIdsTest`.

**Cost.** Two clusters share a mark, or two restores of one backup start at the same id, once in a million times. Ids last for over two million starts of the whole cluster.
