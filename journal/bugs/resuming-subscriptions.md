# A subscriber did not know where it was

**Found by** an independent test of the Java client and the Kafka plugins.

**How it showed.** Both with `skipEmpty()`, as for an alert. With no `from`, a subscriber whose node was paused before the first line never got the alert that was decided meanwhile,
and saw no error. And with no fault at all, one ended with `GONE` after a quiet spell longer than `retain`.

**Cause.** The client's only knowledge of its place was the last line that it had. Before the first it had none, so each new connection began at the newest result.
After it, skipped results did not move the place; and since quiet looked like an overdue result, the client kept reconnecting from there, until that was no longer retained.

**Fix** (`85b99068`). With `progress=true` a node opens with a line that names the task and the starting point, and sends more as it skips. The client resumes from the furthest such line,
and takes each as a sign of life. A task with no result yet has no number to give, since its clock may not have started, so there is `from=first`.
That also closes the same gap for a subscriber that skips nothing, and waits for a backfill to begin.

The lines go through the subscription's own queue, and only when that is empty, so none can overtake a result. Writing the position into the connection's keep-alive, from another thread,
would have needed an argument about that race. They are sent only on request because released clients take any other line for an error.

The opening line does not count as service. If it did, nodes that accept a subscription and then fail it would keep `giveUpAfter` from ever passing.

**Tests.** `SkippedResultsTest` for the lines, on a simulated cluster. `ResultsTest.resumesWhereANodeSaidThatItHadGotTo` for the client; it fails if the client ignores the position.

**Cost.** Up to two lines of 50 bytes a second for a skipping subscriber, and a timer for each subscription that waits. The new client needs upgraded nodes: older ones refuse the parameter.
