# Two slips in asking for operators' heap

**A task that fitted never started again.** An independent stress test ran a median that held 236 of 294 MiB, and stopped it with a short burst on another stream. With 15 MiB in use it was still stopped. A task may run until the budget is full, but could start only if 9/8 of its size fitted in 90%. Between those two it could run and never return, and its window could not move on and shrink.

The margin had a purpose: a task at the very edge is stopped again at once, and each start reloads its window. So it stays as the first rule, and a task that only just fits now starts too, with a wait that doubles each time, up to ten minutes. `OperatorHeapTest` failed on both counts before.

**`COUNT(DISTINCT)` by home ended every node at once.** An independent test of SQL found it. Each group has a hash table, and homes that report at one rate fill theirs together, so the state doubled within one block and was charged afterwards. It now works out which tables a block could double, and asks first. Repeated values may make it ask for more than it will take, but only while a table is nearly full. `HeapChargeTest.keyedOperatorsAskBeforeTheirTablesOfDistinctValuesDouble` failed before. It costs two more passes over such a block.

The other accumulators were read for the same form. The queues of `MIN` and `MAX` grow by a quarter, the trees by a node, and distinct texts share one table that is a small part of their size. Distinct counts over rows that are already aggregated are still charged afterwards.
