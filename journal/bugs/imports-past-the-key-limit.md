# An import's 4,000,001st key halted every node (B46)

**Found by** independent tests of query graphs and of replicas. A task with over 4,000,000 groups at one derived partition, or a split's child that filled up before its parent's last second closed, made all three nodes exit with 70, and again at each start.

**Cause.** Imports give no verdicts, so nothing counted their keys. `BlockStore` used the `ABSENT` of a full table as an id, inside a committed entry.

**Fix.** Imports may use the ids from 4,000,000 to 4,194,303, which senders never get. The leader counts an import's new keys before it proposes, and the machine counts again: one that does not fit changes nothing. That needs no new format, since no replica of 0.3.0 got past such an entry. A derived stream then waits, its task says so, and entries go on freeing old keys.

**A wrong guess.** The first plan was no limit at all for imports, by widening the hash table's slots. But a listed reading's stamp packs the key id and the millisecond into one int, in snapshots too, so 22 bits is a limit of the formats.

**A full child still stopped.** Its reserve was those 194,303 ids, and not its parent's count. If senders filled it and the parent had more keys than that to come, its seconds never closed. Asking the parent once is not enough, since a fenced parent still takes new keys for its open seconds. Halving the limit refuses loads that work. Limiting the child's whole size counts its imported keys twice, and so would stop the very split that a full partition needs.

Now the child counts the keys that its own senders add while it imports (`KeyLeases`). The first 194,303 are free, since its parent has at most 4,000,000. It leases more ahead of need. The parent counts its keys of that range once, logs each lease, and takes so many fewer. Past a lease, either side answers 429, and the lease ends with the last import. `aFullChildStillImportsItsParentsLastSlides` had been marked to fail. It put keys straight into the table, past any rule, and now sends them through entries. `TightChangesTest` has the calls between nodes.

**Cost.** A burst of over 145,000 new keys at one child can get a 429 while a lease is on its way. A key that is new on both sides counts twice.

**Not covered,** on paper: a child that 0.3.0 has already filled, and one that gets nearly all the keys of a parent which is itself past 4,000,000, or whose keys expire and are replaced during the split. Such a child waits as before. `aChildThatWasFilledWithoutLeasesStillImportsItsParentsLastSlide` shows the first, and is marked. Its keys need ids of over 22 bits, or a second split before the first has ended. Neither was tried.

**Tests.** `ImportedKeysTest` applies such entries as 0.3.0 committed. Three directories that the built 0.3.0 left halting started with the fix; the input task gave its newest result with all 20,000 rows, and the greedy task could be deleted.
