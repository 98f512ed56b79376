# The table decides the order

## The problem

A table went by times alone, and two senders have times that do not show their order.

- A Kafka tombstone has its record's timestamp, and a row the time in its value. A key that was deleted and written again within a second stayed deleted. [Two fixes in the sink](../bugs/tombstone-order.md) failed, because each moved a time or needed a memory.
- A large load dates its rows ahead. If it was killed, they [undid any change](../bugs/failed-table-loads.md) that was made before their time, unless that was a load on the same machine.

In both, the sender knows a fact that the table was never told.

## The design

A row may carry a `Rank`: its topic's id, partition and offset, or the clock when its load began. A change is void if its key has one with a higher rank and no later time. No time moves, and no sender remembers anything.

Only a change that is being saved makes others void, and only those at or after its own time. Its second is open, so theirs are too. That is why no closed second can change.

The earlier entry gave up on two histories with the same records: a key written again, and a producer's resend. Compaction keeps the last offset in both, so the topic itself calls them the same, and the table now agrees.

| | topics (`TopicOrder`) | loads (`LoadOrder`) |
| --- | --- | --- |
| When it is decided | As each change is saved. | As rows are read or merged. |
| Why | A tombstone between two rows may have a later time than both, so the answer is not fixed by the rows up to a second. | It depends only on rows with no later time, which are all known at the close. |
| Heap, by sums | About 200 bytes for each record, for `remember`. | One entry for each load. |

One index for both was the first plan. It would have about doubled the heap of a large load, and still have lacked the unranked changes that a load's rows must be compared with. Decoding pages in place of the index would have read a whole second's rows for each replayed poll. Neither was built.

The index tells keys and values apart by 64-bit digests. Two keys that collide, in one partition of a topic, could cancel each other's changes. A key that is one number cannot collide.

## Cases that shaped it

| history | without the mend | mend |
| --- | --- | --- |
| A row at 5 s, a tombstone at 6 s, a row at 4 s. | The last cancels the tombstone, and the first comes back. | A tombstone between two changes counts. |
| The same, with a split's fence at 5.5 s. | The parent never sees the tombstone, and closes with the first row. | A node shows such tombstones to the parent first (`ParentsTombstones`). |
| The same, but the tombstone is `future`, and is read again later. | It would have to cancel a row in a closed second. | A change that would be void at once gets `conflict`. |
| A row at 7 s, a tombstone at 5 s, and that row again, with the fence between. | The child calls the third a duplicate, and then imports the tombstone. | A child that lacks imports saves a record's second copy. |
| A topic is made again, and offsets start from 0. | New rows lose to the old topic's tombstones. | The rank has the topic's id. Without one, as after an unclean election, they get `conflict`. |
| A change equals a load's void row, to the millisecond. | It is a `duplicate` of a row that never counts. | It is kept under its own rank too. |
| A key is deleted during a load's lead, and the floor passes the deletion. | The load's row brings the key back. | Merges keep deletions while a load that began before them is to come. |

## Smaller than planned

- The plan refused every unsaved change below its key's highest offset. But a batch's rows can wait for room or for a loan while later ones are saved, and would then have been refused with no need. Only a change that would be void at once is refused.
- So the sink need not wait for each poll's verdicts. Its client already has one batch in flight for each of the table's partitions, which keeps each key's order.
- A row of nulls in a record's value is not a tombstone. It has its producer's time, so it may be a planned deletion.

## Limits

| case | what happens |
| --- | --- |
| A load is still sending after `remember`, and a key was deleted just after it began. | The deletion may have been merged away. The table then holds the same as if the key had never existed, and the load's row counts. |
| A change has a load's very millisecond, and other values. | `conflict`, as before. |
| While a table splits, a row comes with other values at the time of one that the parent's tombstone cancels. | `conflict`, until the child has imported that tombstone. |
| A refused tombstone stands between two rows. | It has its dead letter, and the rows go by their times. In a split's parent they go by their offsets, since it was shown the tombstone before its verdict. |

## Checks

`TableOrderTest` sends random topics, replays, loads and plain changes to real partitions, through snapshots and a split. Each closed second is read again at every step, from a random start, at the parent and the child. It must never change, and must equal the rule applied to a plain list. `-Dseeds=N` runs more.

Of the first 600 seeds, 598 passed. The other two showed the last limit above, which the model had not allowed for. They are now among its standing seeds. `RankedTableTest` follows a join through a split, a power loss and a restore.

On three real nodes, a load of 600,000 rows was killed while it waited for its time. Three keys were then changed or deleted, and a node was killed. The join had those changes, and the load's other rows.
