# After two lost machines, false rows stayed for good

**Found by** an independent test of the operator's tools. Some homes had reported only to the two lost nodes. A webhook's receiver and a subscriber to changes still held their rows 80 s after the window had passed, in `exact` results.

**Cause.** The lost rows are computed again, without the lost readings. Later changes build on those, and nobody who had the first version was told.

Writing the test showed more. A subscription that lived through the loss kept the list of gaps that it began with, so it never showed the new `gap`. Its node's copy of the rows kept the lost homes too, even for `rows=all`. That class also feeds tasks that read tasks, and merges across partitions.

**Fix.** Each holder goes by a fact that it can see.

| holder | fact | what it does |
| --- | --- | --- |
| A node's copy of the rows | Its stream has a new gap. | It reads all rows again. Its subscribers get the difference as ordinary changes. |
| A webhook | The entry that logs the gap, or that takes the control log back | It gets a new generation, which starts with every row. About 5 s may be repeated under new ids. |
| The Java client and `surety results` | The line that it resumes from has another label or `decided_at`. | Its next line is `whole`. |
| A subscriber over HTTP that resumes | That same line has every row. | The manual now says to take them, and not to skip it. |

**What is left.** A program that skips that line, as 0.3.0's manual and Java client did, keeps the lost rows. No node knows any more which they were.

| not built | why |
| --- | --- |
| 410 for changes that start in the revised results | It would reach those programs. But after the loss of two control nodes nobody knows how far results had got, so it would cover the whole time until the removal, and stop subscribers and Kafka sources that hold nothing wrong. |
| A whole delivery after each reconnection of a webhook | Every failover would repeat every alert. |

**Tests.** All of `RevisedRowsTest` failed, and so did `ResultReaderTest.changesDoNotBuildOnAResultThatWasMadeAgain`.
The finder's script passes on real nodes, with and without subscriptions that break, once its subscriber takes the line that it resumes from.
