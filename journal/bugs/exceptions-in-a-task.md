# One task's exception halted every node

**Found by** independent tests of the record and of contracts, through [a stale plan](stale-plan.md) that named a column which its stream lacked.

**How it showed.** The first reading halted three of three nodes with `a block has no column 3`, and every other stream with them. They halted again
at each start. Only a `DELETE` in a tight loop, during a restart, brought the cluster back.

**Cause.** Any exception halted its node. That is right for one machine's damage. But replicas compute alike, so a defect that depends on a plan or on data
stops them all, and they reach it again before a deletion can commit. An exception in the controller's draft was worse still: the caller's retry took it to the next controller.

**Fix.** Work that is derived from stored input runs under a guard (`Guards`): keyed operators, counting, trees, roots and gathers. An exception stops that piece on
that node, and it starts afresh after 30 s, as a restart of the node used to make it. Nodes report stopped work in the survey. If a task's due result has also
not moved between two surveys, the controller marks the task in the map. The status and subscribers then give the cause, and the task no longer counts as a sign of overload
or holds up a split. An exception in a draft or in a subscriber's view fails that request. Anything with an `IOException` among its causes still halts, and nothing
catches around a log entry.

**Not chosen.** Writing the exception into the task's rows as a query's failure would let retention move on. But an exception need not happen on every replica, and
replicas whose rows differ give wrong answers. A stop only costs time.

**Cost.** A stopped task keeps its input on disk until it is deleted. The map has a new field, `stopped`, and a node's report a new part.
A contained exception could also hide a bug from the tests, so in the simulation it halts the node unless the test expects it.

**Test.** `DefectTest` damages a plan in six places, one for each kind of work, restarts every node and deletes the task. With the exceptions thrown on, all six halt nodes,
and so do its two drafts.

**Commit.** `c933825`.
