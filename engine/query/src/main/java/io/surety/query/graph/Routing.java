package io.surety.query.graph;

/** Which of a source's output each part of an operator gets. */
public enum Routing {
    /** All of the part that it runs beside, on the same thread and with no copy. */
    LOCAL,
    /** From every part, the rows whose first key column hashes into its range. */
    BY_KEY,
    /** From every part, the counts of the values in its range. */
    BY_VALUE_RANGE,
    /** Everything, at each of its parts. */
    BROADCAST,
    /** Everything, at its only part. */
    GATHER
}
