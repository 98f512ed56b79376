# A join to an unstarted table kept all history (B75)

**Found by** an independent test of limits: senders got 429 for good, and nothing named the task.

**Cause.** `EdgeNeeds` kept everything for a vertex that had not started, though beside a wall clock it can begin no earlier than one window ago. `DiskPressure` skipped such a task.

**Fix.** Retention asks `VertexStarts` for the earliest start. Under a manual clock all history is still kept, and the refusal names the task.

The test's control once stayed at 429 too. By reading, a quiet group can keep 16 segments of the log, which is the whole reserve, and they grow no older while senders are refused. So on a low disk a group that keeps a full segment takes a snapshot, if there is room for one. That part has no test.

**Test.** `TightChangesTest.aJoinToAnUnstartedTableKeepsOnlyAWindowOfALiveStream`.
