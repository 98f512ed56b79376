# The crashes and stops that 0.4.0 keeps

Seven [known issues](../../docs/known-issues.md#crashes-and-stops) were read again before the release, for a cure that is small and safe. None has one. This is from reading the code and the earlier attempts; nothing was built. None loses a reading or gives a wrong row.

| what stays | what a cure takes | why not now | the way out today |
| --- | --- | --- | --- |
| A node of about 100 MB, beside far larger ones, runs out of heap as it catches up. | A lower bound on what it takes | The bound never goes below what a leader could have allowed it. When it did, full nodes [waited for ever after a plain restart](one-heap-for-all-that-catch-up.md#the-bound-stopped-nodes-whose-heap-had-not-changed). | More heap |
| One with less heap waits for a partition that would fit. | A higher bound | It pulls the same estimate the other way. The simulation sees only charges, and passed with two bounds at which real nodes ran out. Both need charges that count the collector's regions, which would move every limit. | More heap |
| A start reads all of `raft` onto the heap. | Checking each snapshot as a stream, reading its state once that fits, and the same for the log | It changes how every node starts and finds damage. Lazy snapshots alone would pass the marked test and leave the log. | More heap |
| 0.3.0 left snapshots of several past peaks. | Loading one partition at a time | A replica learns what is committed only from a leader, and [a leader needs a loaded majority](peaks-that-never-met.md). | One start with more heap |
| A child that 0.3.0 filled cannot import its parent's last keys. | Ids of over 22 bits, or a split within a split | [The first is in stored formats](imports-past-the-key-limit.md). It needs an upgrade from 0.3.0 in the middle of such a split. | None is known |
| The first release's tasks fail near 2^63. | Building their counts again from the readings | [What is stored holds the negated values](first-plans-at-the-lowest-number.md). | Add the task again |
| A clock call that is repeated after a deletion gets another reply. | A receipt for each move, or keeping deleted clocks and plans | [A replay's receipts would expire all other tickets](close-that-sealed-twice.md). Answering 200 without one is a guess, since the first copy may never have come. The repeat still moves nothing further. | None is needed if the stream is gone |
