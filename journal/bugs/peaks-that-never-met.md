# After a clean stop, nodes ran out of heap at every start

**Found by** an independent test of [the last fix](one-heap-for-all-that-catch-up.md#the-bound-stopped-nodes-whose-heap-had-not-changed). On three nodes of 256 MB, six tables were each filled in turn, and their rows expired. After a stop, two nodes ran out of heap at each start.

**Cause.** Only new log called for a snapshot, and rows expire with next to none. So each table's snapshot was still of its peak, and a start loaded all six. The last fix had turned a wait into this crash, and left the cause.

**Fix** (`StoredPeak`). A replica follows the most that its machine has held since its last snapshot, which covers a peak that is only in the log. It takes another once it has stayed well below that for 3 s: by a quarter of what it holds, and by its share of a sixteenth of the heap.

**Not chosen.** Loading one partition at a time. A restarted replica does not know what is committed until it has a leader, and a leader needs a loaded majority.

**Test.** `SmallReturnTest.peaksThatNeverMetDoNotMeetAtARestart` held 33 MB without the fix, where the running node's most was 16. The finder's script now passes on real nodes, in one run.

**Cost.** One more snapshot after each large burst, taken when the state is small.

**Still open.** A directory that an earlier build left so needs one start with more heap.
