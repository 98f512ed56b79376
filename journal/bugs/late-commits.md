# A result that committed 12 s late was labelled on time

**Found by** an independent test of contracts, which paused both nodes other than the controller just before an early answer was ready.

**How it showed.** The result first existed 12.8 s after its window's end, with `decided_at` 0.31 s after it and `delayed: false`.

**Cause.** The header was stamped when it was proposed. A controller takes 1.2 s to miss its majority, and never misses one whose disks hang. Whatever it proposed meanwhile
kept its stamp, however long the commit took.

**Fix.** A header under a ceiling is made only straight after another commit of the same root. If there is none at hand, the root commits an empty entry, and then looks at everything afresh.
The result in the test now waits in that commit, and is stamped when the majority is back.

**What is left.** A fault that begins between the two commits, a few milliseconds, still holds up a result that is labelled on time. That cannot be closed. Every node must give
the same label, so the label must be fixed before the last write that makes it durable, and that write can be held up like any other. A later entry that corrects the stamp only moves
the gap to that entry. Followers that refuse a header past its deadline would not help either: under Raft the old leader has the longest log, wins the election and commits it.

**Cost.** One more commit of the control group for each live result, before it can be read. Backfills have none. Within 30 ms of another commit, [a round trip now stands in for it](../decisions/the-close-traced.md#commits).

**Test.** `TrueLabelsTest.aResultThatWaitedForTheMajorityIsDelayed`, which failed before.

**Commit.** `9d43271`.
