# A Kafka source died if the query failed at its first slide

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** A new source whose first slide divided by zero failed with `ConnectException: null`, and wrote no record.

**Cause.** A node loads the first result before it replies, to see whether the rows fit. Any failure there ended the subscription at once, so the progress line that names the task was never sent. The source had no task id for its offset.

**Fix.** Only `overloaded` ends a subscription while it loads. Another failure stays with its reader, and follows the opening line as it would follow a result.

**Cost.** None.

**Test.** `ProgressLinesTest.aReplyNamesItsTaskEvenIfTheQueryFailsAtItsFirstSlide`.
