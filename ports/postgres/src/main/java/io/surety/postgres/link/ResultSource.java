package io.surety.postgres.link;

import java.util.List;

/** All that a query can reach. Calls block, and fail with {@code SqlFailure}. */
public interface ResultSource {
    /** In place of the newest result of a task that has none. */
    long NONE = Long.MIN_VALUE;

    List<SqlTable> tables();

    /**
     * One declaration of a task, or of a stream or table. Calls that name it fail once another has its name.
     *
     * @param newest when it was found, the window_end of its newest result, or else its last closed second
     */
    record Task(String name, SqlTable.Kind kind, long id, long newest) {}

    /** Throws if the task of that name no longer is what the table says. */
    Task find(SqlTable table);

    /** Throws if any result from this window_end on has been dropped. */
    void requireRetained(Task task, long from);

    /** The slice must not go past the newest result. */
    Lines read(Task task, Slice slice);

    /** Results or readings, in the form that HTTP gives. */
    interface Lines extends AutoCloseable {
        /** Begins a piece that has no lines, but a sentence for the client. */
        char WARNING = '!';

        /** Some whole lines, or none after the last. */
        byte[] next();

        /** Has something run if the node needs the heap that the last lines take. */
        default void whenDropped(Runnable letGo) {}

        /** Any thread may call it, to end a wait in {@link #next}. */
        @Override
        void close();
    }
}
