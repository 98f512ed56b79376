# The Kafka sink committed records that it never had

**Found by** an independent test of the Kafka sink, which rebalanced its group while Surety was down.

**How it showed.** Offset 320 was committed, 20 readings counted, there were no dead letters, and the tasks were `RUNNING`.

**Cause.** The sink took the offsets that Connect offered to `preCommit`, and held each back to its first unfinished record. That assumes that Connect
offers only what it has handed over. But when a task puts off a batch with `RetriableException`, and the partition is then revoked, Connect 4.4 drops the batch and
keeps its offsets. The next `put` that returns, even an empty one, makes them current. The sink had nothing unfinished, so it agreed.

**Fix.** `Backlog` notes the offset after the last record of each delivery that it finishes, in order, and offers only those. It forgets a partition when that is
revoked, since another task may commit more of it. Connect's numbers are no longer read.

**Cost.** Records that never reach the task, because a transform or converter dropped them, are passed only when a later record is. A partition that ends in such records shows lag.

**Tests.** `BacklogTest.recordsThatWereNeverTakenAreNotPassed` failed before. Both scripts that showed the loss on a real worker now count every reading.
The kill test never saw it: a killed worker loses Connect's stale offsets too, and only a rebalance that a task survives keeps them.
