package io.surety.query.plan;

/** One operator of a {@link Graph}. It runs at every part of its site. Tasks whose graphs have an equal one share it. */
public sealed interface Vertex {
    default Site site() {
        return switch (this) {
            case Senders _ -> Site.CLIENT;
            case Blocks _, Counts _, Rows _ -> Site.PARTITION;
            case Ring _, Window _ -> Site.RANGE;
            case Globals _, Merge _, Results _ -> Site.CONTROL;
            case Lines _ -> Site.READER;
        };
    }

    /** Whether its output is kept as a feed. Any other is worked out again whenever it is asked for. */
    default boolean isStored() {
        return this instanceof Blocks
                || this instanceof Ring
                || this instanceof Globals
                || this instanceof Rows
                || this instanceof Results;
    }

    /** Where an operator runs. */
    enum Site {
        CLIENT,
        PARTITION,
        RANGE,
        CONTROL,
        /** Each node that has subscribers. */
        READER
    }

    /** Offers readings. */
    record Senders() implements Vertex {}

    /** Judges readings, and closes each slide into a block. */
    record Blocks() implements Vertex {}

    /** Counts how often each value occurs in a block. */
    record Counts(Measure measure) implements Vertex {}

    /** Merges all partitions' counts of one range of values. */
    record Ring(Measure measure) implements Vertex {}

    /** Keeps a window's totals, and with {@code ranks} its prefix counts. */
    record Window(GlobalWindow window, boolean ranks) implements Vertex {}

    /** Finds a task's aggregates over all keys. */
    record Globals(long task) implements Vertex {}

    /** Makes the changes to a task's rows. */
    record Rows(long task) implements Vertex {}

    /** Runs the stages that need all partitions' rows. */
    record Merge(long task) implements Vertex {}

    /** Keeps a task's contract, and labels its results. */
    record Results(long task) implements Vertex {}

    /** Writes results for subscribers. */
    record Lines(long task) implements Vertex {}
}
