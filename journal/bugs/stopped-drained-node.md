# `status --wait` overlooked a drained node that had stopped

**Found by** an independent test of the operator's tools.

**How it showed.** One node of four was drained and stopped, but not yet removed. `status --wait` allowed a restart, which left two of four, and readings sent on time were refused as late.

**Cause.** A drained node holds nothing, so the status called it `drained` whether it ran or not, and `--wait` skipped it. But it counts towards the majority.

**Fix.** `unreachable` now comes first, so the metrics, the alerts and the dashboard show it too. A new field, `drained`, lets `surety drain` finish for a node that is down. `--wait` asks drained nodes like any other.

**Cost.** A program that waits for the state `drained` of a stopped node must read the field.

**Test.** `RemovalTest.aDrainedNodeThatHasStoppedIsUnreachableUntilItIsRemoved`.
