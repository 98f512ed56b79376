# A stopped task's keys stopped a task of higher priority (B52)

**Found by** an independent test of query graphs, with a task whose groups never repeat.

**Cause.** A derived stream's keys were charged as readings, which evict every task, and `Deriver` never asked for heap.

**Fix.** They are a use of their own in `HeapBudget`, and take nothing from senders' shares. The leader asks before each entry, at its tasks' priority, and hears from followers that run short. While all its readers are stopped, a partition's keys may grow by only an eighth.

**Designs dropped on paper.** The senders' limit of keys would have been simplest, but a full source would leave its derived stream no room, though that fits the real heap. Stopping as soon as the leader's readers stop would hold up replicas that can carry on.

**Cost.** Keys that are logged cannot be evicted, so a higher priority that comes later does not get their heap. Derived streams have about half the budget at most.

**Test.** `GreedyTaskTest`, with `DERIVED_KEYS`.
