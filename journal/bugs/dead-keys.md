# Dead keys were never given back

Independent tests of storage and of stress found four faces of one fault. A key that had expired only lent its id to a later key of the same partition, and a partition was charged for the most ids that it had ever had.

- A burst of one-off keys on one stream got every other stream 429 for good.
- A lent id took a text of any length with no check of the limit, so long keys after short ones ran two nodes out of heap together.
- At 4,000,000 ids, the search for one to borrow looked at 256, and called a valid reading `invalid` if those were alive.
- A split's parent kept its whole charge beside its children's.

Now each entry ends by freeing every key at or below the floor: its slot, its text and its weight. A new key takes the lowest free id, so the table's tail empties and is cut off. A gap below a live id counts as a quarter of a key. A parent that has closed its last slide is charged its bytes, and no longer against the share for keys.

Freeing a few at each entry would have been gentler on the loop, but an idle partition has few entries, and the position of the sweep would have been replicated state. With all at once the rule needs no state, and a remembered lower bound skips the scan until some key can have died. Four million keys that die together take their loop once, for a time that was not measured.

Ids are in the blocks, so an old log must replay to the ids that it gave. Entries before version 5 free nothing and borrow as they did. I nearly broke that in a quieter way: marking a freed text as `""` and weighing it at nothing would have changed the weight of the empty keys that the old Java client could save, and with it the row at which an old log ran out of room.

Rows in their usual order are matched by comparing keys at consecutive ids, with no look at the hash table. That would have found a freed key where its numbers still lay, so the match now stops at a free id.

**Tests.** The three of `DeadKeysTest` and `SmallHeapTest.aSplitLeavesAsMuchRoomForNewKeysAsThereWas` failed before. `HashKeyTableTest` checks that ids do not depend on restores. **Not mended:** a task's operators keep their arrays at the size of the most ids that they have seen, until the node restarts. Those are charged to the task.
