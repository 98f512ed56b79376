package io.surety.dataflow.load;

/** Something that a worker does for tasks. It has the highest priority of those that need it. */
public sealed interface Work {
    /** What is one task's alone: its root, its keyed operators and its results. A vertex counts as a task. */
    record Task(long taskId) implements Work {}

    /** Saving a stream's readings, and closing its slides. */
    record Ingest(long streamId) implements Work {}

    /** Counting one measure at the partitions, and gathering those counts. */
    record Counts(long countsId) implements Work {}

    /** One window over a measure's counts, with or without a tree for ranks. {@code apartFor} is the task that has it alone, or 0. */
    record Window(long countsId, long seconds, boolean ranks, long apartFor) implements Work {}

    /** What every task waits for, such as applying the control state. */
    record Control() implements Work {}

    /** What no result waits for, such as the rows of a replica that is moving in. */
    record Spare() implements Work {}
}
