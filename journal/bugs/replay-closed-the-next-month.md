# A replay closed a month of which it had one hour

**Found by** a tester. A file of one UTC month has an hour of the next month in Berlin. `--replay` silently closed that whole month, whose bill was `exact` with 1 hour of 720.

**Cause.** It closed each task's last window, however little of it the data reached.

**Fix.** The clock's reply lists the tasks' window ends. The load seals through the last that is within an hour of its newest row, or within a gap that recurs in its data. It says where the clock is, and what stays open.

Passing that limit as `not_past` would have closed an hour of the next file. The longest gap would have let one outage in the data close a month.

Nodes of 0.4.0 name only the latest end. If a new command talks to one and that window stays open, shorter ones do too. Nothing is lost, and a `seal` closes them.

**Cost.** One more call of the clock. A load that ends early in a day no longer gives that day's result.

**Test.** `LoadTest.aLastWindowIsClosedOnlyIfTheDataNearlyReachesItsEnd`.
