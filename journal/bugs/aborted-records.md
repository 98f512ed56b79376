# The Kafka sink read aborted transactions

**Found by** an independent reading of the code. Connect 4.4's source confirms it.

**Cause.** Connect builds a sink's consumer with Kafka's default, `read_uncommitted`, from the worker's and the user's settings alone. A plugin can add nothing, and a record does not show its transaction.

**Fix** (`0d2c4dcd`). A sink without `consumer.override.isolation.level=read_committed` is refused, with the line to add. Its task refuses to start too, since Connect does not validate settings that it has stored.
A worker may forbid overrides and set the level itself, which a plugin cannot see. `surety.worker.reads.committed` says so.

The first attempt only added the line to the documented settings, so as to break no existing connector. That left a wrong count as the default.

**Cost.** Every existing sink needs the line, even if no producer has transactions. If it is not added before the upgrade, the task fails and readings wait in Kafka, where they may turn late.
A producer's open transaction holds back the records behind it.

**Test.** `SinkTaskTest.settingsThatWouldReadAbortedRecordsAreRefused` failed before. `KillsIT` checks the refusal on a real worker.
