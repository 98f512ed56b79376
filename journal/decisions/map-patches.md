# Logging and storing the map as patches

## The problem

Every change of the map logged all of it, and every node then rewrote all of it in its `map` file. With Voltline's manifest on 1,000 nodes that was 428 KB, so one moved replica made the cluster write over 400 MB. Only the tree that carries the state to the nodes used patches.

## The log

A command now names the version that it was drafted on, and holds a `MapPatch` against that state's map. A replica that is at any other version ignores it, as it did an update that did not follow. Whole updates are still read, since earlier releases logged them.

The tree's patch repeated every stream's definition, every vertex and up to 256 receipts. Those are now patched too.

## The file

| option | outcome |
| --- | --- |
| One file with all changes since the whole, replaced each time | Not built. By arithmetic the best mean is about 16 KB a change, since that file grows. |
| Append to a log | Not built. Opening and writing a file block their loop, and a hung disk must not stop a node from following the controller. |
| **A small file for each change, replaced as the whole is** | Chosen. The whole is written again once the changes have cost as much as it did, each counted as a page at least, so the total is at most twice the changes'. |

Old changes are never deleted, since that blocks too. Each names a random edition of the whole, and reading stops at the first that is of another or is damaged. That leaves an older map, as a crash before the write always could. An accepted removal must not go back, so it is always written in the whole.

## Sizes

Counted by `MapChangesTest`, for 1,000 nodes, 500 partitions and one task. Its map has no enrolments, so it is half the size of a running cluster's.

| one moved replica | before | now |
| --- | --- | --- |
| logged | 220,551 bytes | 1,796 |
| written at each node, the mean of 100 moves | 220,551 | 4,082 |

No time was measured. The control nodes' own views still fetch the whole map from their replica, and each node still hashes every entry to make its patch. Surveys still name every copy of every feed.
