# Behind a proxy, a node's death ended a subscription as if it were complete

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** With a default nginx before each node, one node was killed. Endless subscriptions ended with no error, and one first gave a third of a line as a result.

**Cause.** nginx asks in HTTP/1.0, where a reply ends when its connection does, and passes that on as a clean end. The client took any clean end for the last result, and text with no newline for a line.

**Fix.** The end of a reply is always a failure to the client, which drops an unfinished line and resumes elsewhere. A subscription ends only when its `limit` is reached or its position is past `until`.
The last result need not be at `until`, so a node ends such a reply with a progress line that is past it.

**Failed attempt.** At first only a reply with `until` had that line. But one whose steps never meet the task's slides ends too, and the client asked for it again and again. Its line has the largest position.

**Cost.** One more line in a reply with `progress=true` and `until`.

**Test.** `ResultReaderTest.onlyTheNodesWordEndsASubscriptionShortOfItsLastSecond`, `halfALineIsNoResult` and `ProgressLinesTest.aReplyThatHasReachedUntilSaysSo`.
