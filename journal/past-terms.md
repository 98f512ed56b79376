# A stream's past settings fill the catalog

**Found by** a reading of the code in an independent test, and then reproduced. It is open.

**How it showed.** A stream's `max_rate` was changed 300 times, and its clock then moved on two days. A task that fits beside an unchanged stream was refused with "a cluster's streams and tasks may take 2 MiB in all".
The error's advice, to simplify or delete tasks, does not name the cause. Nothing is lost, and the test has to fill most of the catalog with large tasks first: alone, it would take thousands of changes.

**Cause.** Each change of a stream's rate or timing adds to `StreamEntry.rateLimits`, and nothing takes from it. Changes are known by their place in that list, and a partition's log begins by the first, so it cannot simply be cut.

**Test.** `PastTermsTest.settingsThatAreLongPastLeaveRoomForTasks` is expected to fail. It passes if the same settings are applied each time. No fix has been tried.
