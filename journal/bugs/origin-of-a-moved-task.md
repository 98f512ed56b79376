# Readers of a task were bounded by the stream that they ran beside

Testers found two bugs with one cause.

- After a task was revised to read a newer stream, a window over its results lacked all from before that stream: 9 for 40, labelled `exact`.
- A query of a task's retained results got 410 once its stream's readings had expired, or while an alert's revision warmed up.

**Cause.** A vertex that reads a task's results runs beside that task's newest stream, and reads none of its blocks. Yet it started no earlier than their floor, and its derived stream took their origin, before which a window is held to lack nothing.

**Fix.** `Origins` gives what is made from a task that task's origin. Such a vertex is bounded by its inputs, and by the partitions that still own the slides. Steps that 0.4.0 started with the wrong origin may be shared, so a new task starts past what they lack. Nothing that replicas compute has changed, so this holds at level 1 too.

**Cost.** Under a manual clock, a new reader now starts at its input's oldest retained result, and has more to catch up on.

**Left.** If the stream that it runs beside has been split, and the parents are gone, a reader cannot start before that split. Parents stay while a keyed task of that stream retains results from them, so this needs a task of globals alone, or one that was moved there. It gets 410, and no wrong answer.

**Tests.** `ReadersTest.windowsOverATaskThatWasMovedHoldItsEarlierResults` and `retainedResultsCanBeReadOnceTheirReadingsHaveExpired`.
