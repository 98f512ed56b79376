# The Kafka sink reads aborted transactions

**Found by** an independent tester, from the code. Connect 4.4's source confirms it. It was not run.

**Cause.** Connect builds a sink's consumer with Kafka's default, `read_uncommitted`, from the worker's and the user's settings alone. A plugin can add nothing, and a record does not show its transaction.

**Fix, in part.** The documented settings now have `consumer.override.isolation.level`. Refusing a connector without it would break every existing one at its next change,
also where the worker sets the level, which a plugin cannot see, or where no producer has transactions.

**Test.** `SinkTaskTest.settingsThatWouldReadAbortedRecordsAreRefused` is expected to fail.
