# A subscriber went on with another task of the same name

**Found by** two independent tests, of the Kafka plugins and of the Java client under faults.

**How it showed.** A backfill was corrected by deleting its task and stream and declaring them again. The Kafka source, restarted, was RUNNING and skipped 10 of the new task's 15 results.
A Java subscriber with `CHANGES`, whose node restarted meanwhile, applied the new task's changes to the old one's rows, labelled exact, with no error.

**Cause.** A position was a `window_end` under a name. An open subscription did end when its task was deleted, but one that was between connections, or stored as an offset, could not know.

**Fix** (`85b99068`, `27302594`). The [opening line](resuming-subscriptions.md) names the task by an id that is marked with [its cluster](writers-and-clusters.md), and the client names it in every later request.
The node checks it before anything else about the task, or the other task's `gone` would hide the cause. Two connections that open at once could meet two tasks, so the client compares too.
The Kafka source keeps the id in its offset, and fails with the remedy if the name now means another task. An offset with no id, as stored by an older release or set by hand, takes the task that it finds.

**Not chosen.** Having the source start afresh on the new task. Consumers would get a second, different result for a `window_end`, with nothing to say so; the operator should decide that.

**Tests.** `SkippedResultsTest.aLaterTaskOfTheSameNameIsNotResumed`, `OtherClusterTest` for a subscriber that meets another cluster, and `SourceTaskTest`.

**Cost.** A source whose task was declared again needs its offset reset, even where it used to go on rightly because the new results were all later.
