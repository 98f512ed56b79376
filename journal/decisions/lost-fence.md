# A split's parent lost its fence, and six crashes and waits that stay

## The fence

**Problem.** After two lost machines, a partition whose last replica had missed its split [kept its nodes at 503](../bugs/old-survivor.md). Ending that wait is one line. But the survivor's log has no fence, so it would then save readings of its children's slides from any sender with an old route, where no task reads them. That could already happen if the loss came before the children had closed past the fence, since there was no wait then.

**Fix.** The catalog has the fence as a fact. A leader whose machine has none puts `KnownFence` before every batch and clock of its next entry. Only the first fence counts, so a leader that merely has yet to apply its own changes nothing.

**Not chosen.**

- *Sending `Fence` again.* That command chooses the later of the slide given and any in use. A survivor's log can end in entries that were never committed, and one reading among those would move the fence into its children's slides.
- *A step of `Handover`.* It polls, so a batch or the clock could come first.

**Tests.** `LostFenceTest` has the first batch, the uncommitted reading, and a parent that an earlier release let run on. `OldSurvivorTest.itHasMissedItsSplit` had been marked. All of that class's recoveries now check that each result with no `gap` counts every acknowledged reading. On five real nodes, in one run, all served 12 s after the loss, and a backup worked.

**A wrong alarm.** That check first failed under a manual clock, with or without a split. The lost seconds were still open, and the manual says to send those again. The test now does.

## What stays, and what would cure it

These were only read. None was built or measured, and each keeps its marked test if it had one.

| | why there is no small cure | the design |
| --- | --- | --- |
| [The first release's plans near 2^63](../bugs/first-plans-at-the-lowest-number.md) | Counts and feeds hold negated values, and the lowest number has no negation. | Build the task again from its readings under today's plan, beside the old one, and change over at a committed slide. Adding it again does that by hand. |
| [A child that 0.3.0 filled](../bugs/imports-past-the-key-limit.md) | Its keys and its parent's need more than 22 bits, which stamps and snapshots fix. Dropping either side's keys loses readings. | Split the child before it has taken over, with each grandchild importing from the parent up to the first fence and from the child after it. `Splitter` forbids that today, and a child can close nothing until its import ends, so its open slides must be handed on too. |
| A `raft` folder that is larger than the heap | `Consensus` reads every snapshot and the whole log before any group opens. Lazy snapshots alone would pass the marked test, and leave the log. | Check each file as a stream, and keep only its position, members and the head that prices it. Read the state once the `Applier` has room. Keep the log's entries on disk behind an index. |
| [Snapshots of several past peaks](../bugs/peaks-that-never-met.md) from 0.3.0 | They shrink only by applying a log, which needs a leader, which needs a loaded majority. | With the lazy start, load groups in one order on all nodes, and have each take a new snapshot before the next loads. |
| [A node that was always small](../bugs/one-heap-for-all-that-catch-up.md#a-node-that-was-always-small) runs out | It may take all that a leader could have allowed it. A lower bound would stop a full node for ever after a plain restart. | Count regions in what a leader allows too, so that there is one price. That lowers every small cluster's limits, so it needs runs on real heaps. |
| A node with less heap waits for a partition that would fit | A snapshot's price is about 1.7 times what its keys take, and then has a surcharge. Two lower guesses crashed real nodes. | Keep keys in pages that are well under a region. The price is then the size, and both surcharges go. That would cure the row above too. |
