# A removal after a split tried to delete healthy tasks

**Found by** independent tests of the operator's tools and of a record of requests. It was new in the [first fixes](stuck-after-a-removal.md), and never released.

**How it showed.** After any removal, the controller threw every 4 s, and dropped that survey's work. A task whose input really had expired never began afresh.

**Causes.** A derived stream's retired partition ends at its fence, and was taken for one that had lost the rest. Its readers were to begin afresh. A second bug saved them: the rest of the survey asked for the feeds of tasks that were only in the draft.

**Fix.** A partition that reaches its fence needs no mending. Mending comes after all that reads the machine's feeds.

**A wrong guess.** With only the exception fixed, my first test passed: the stream remembered enough for the new task to give the same results. It now remembers one second.

**Tests.** `RemovalAfterASplitTest` and `ExpiredInputTest.aSumWhoseCountsAreLost`.
