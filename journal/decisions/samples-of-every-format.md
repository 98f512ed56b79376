# Samples of every format

## The problem

A release can go back only if it writes exactly what the one before reads. There are about a hundred calls, most with positional bytes and no version, and a change to one passes every test, since both ends change together.

## What was chosen

`FormatsTest` finds by reflection every static `Method`, `Step` and `Codec`, every Raft message, and every record that writes itself: about 400 forms. It makes 120 values of each from fixed seeds, and keeps a checksum of their bytes with one whole sample. The checksum catches a change in writing, even a new enum constant. The sample must be read and written again unchanged while its level is supported. The test also keeps every version number, and checksums of the blocks, globals and rows that fixed readings give. Recording adds a data directory for `StoredDataTest`.

| option | why not |
| --- | --- |
| Samples written by hand | There would be 400, and a new form could be forgotten. |
| Samples caught in a simulation | Rare calls never occur, and any change of timing changes the bytes. |
| A description of each type | It misses a change to a hand-written codec. |

Names of classes are not compared, so a rename needs no level. Reordering a record's fields does, even if its codec hides that.

With `next.patch` applied, the samples of level 1 still pass through unchanged.

## What it misses

A change of bytes under the same version number, in a form that is written by a stateful class: partitions' snapshots, checkpoints, counts, pings, the commands of sessions and of kept messages, and the frames of the logs. If the old bytes can no longer be read, the stored directory catches that, where it holds such a form. Bytes that a call carries as an opaque array are not looked into.
