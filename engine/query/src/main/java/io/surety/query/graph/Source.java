package io.surety.query.graph;

import java.util.Locale;

/** What an edge leaves from. */
public record Source(Kind kind, String name) {
    /** What has the name, and what it gives for each slide. */
    public enum Kind {
        /** A stream's readings. */
        STREAM,
        /** A table's rows as of a slide, and then its changes. */
        TABLE,
        /** A {@link Vertex}'s readings. */
        VERTEX,
        /** A task's decided results. */
        TASK,
        /** A task's decided global aggregates. */
        GLOBALS,
        /** The changes to a task's rows at each partition. */
        ROWS,
        /** How often each value of a measure occurred. */
        COUNTS
    }

    public static Source stream(String name) {
        return new Source(Kind.STREAM, name);
    }

    public static Source vertex(String name) {
        return new Source(Kind.VERTEX, name);
    }

    public static Source task(String name) {
        return new Source(Kind.TASK, name);
    }

    /** The stream, vertex or task that it is an output of. */
    public Source node() {
        return switch (kind) {
            case STREAM, TABLE, COUNTS -> stream(name);
            case VERTEX -> this;
            case TASK, GLOBALS, ROWS -> task(name);
        };
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " " + name;
    }
}
