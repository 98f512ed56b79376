# An import's 4,000,001st key halted every node (B46)

**Found by** independent tests of query graphs and of replicas. A task with over 4,000,000 groups at one derived partition, or a split's child that filled up before its parent's last second closed, made all three nodes exit with 70, and again at each start.

**Cause.** Imports give no verdicts, so nothing counted their keys. `BlockStore` used the `ABSENT` of a full table as an id, inside a committed entry.

**Fix.** Imports may use the ids from 4,000,000 to 4,194,303, which senders never get. The leader counts an import's new keys before it proposes, and the machine counts again: one that does not fit changes nothing. That needs no new format, since no replica of 0.3.0 got past such an entry. A derived stream then waits, its task says so, and entries go on freeing old keys.

**A wrong guess.** The first plan was no limit at all for imports, by widening the hash table's slots. But a listed reading's stamp packs the key id and the millisecond into one int, in snapshots too, so 22 bits is a limit of the formats.

**Still open.** A child's reserve is those 194,303 ids, and not its parent's count. If senders fill it and the parent has more keys than that to come, nothing halts and nothing is deleted, but the child's seconds never close. Asking the parent once is not enough, since a fenced parent still takes new keys for its open seconds. Halving the limit refuses loads that work today. What should work is a lease: each side adds at most so many keys between two looks at the other's count. There was no time to build it. `ImportedKeysTest.aFullChildStillImportsItsParentsLastSlides` is marked to fail.

**Tests.** `ImportedKeysTest` applies such entries as 0.3.0 committed. Three directories that the built 0.3.0 left halting started with the fix; the input task gave its newest result with all 20,000 rows, and the greedy task could be deleted.
