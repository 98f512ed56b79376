# Connect's own dead letters expired at once, and its commit could stall (J14, J55)

Both were left over from [an independent test of the sink](what-connect-does-unasked.md), and had been judged out of reach.

**Letters.** A record that the converter cannot read never reaches the task, and its letter kept the old timestamp. But Connect's letters and the task's pass through one list of reporters. `LetterDates` wraps those, in place of the copy that the task made of its own records. The first version built its proxies from `getInterfaces()`, which a subclass leaves empty; only the real worker showed that.

**The commit.** A topic that was deleted between the task's listing and Connect's commit stalled it for a minute. Connect waits only at a rebalance, so there the task now always commits by itself, for a second at most. The API does not say why `preCommit` is called, so it looks for a rebalance listener on the stack. Always committing by itself would end Connect's offset metrics. The race itself was never provoked.

**Tests.** `SinkIT.theDeadLetterOfAnOldRecordIsNew` and `BacklogTest.connectIsGivenNoCommitToWaitForAtARebalance`. `SinkIT.readingsThatAreUnderWayAtARebalanceWhileSuretyIsDownCountOnce` takes a real worker through that path.
