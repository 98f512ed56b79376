package io.surety.postgres.link;

import java.util.List;

/** All that a query can reach. Calls block, and fail with {@code SqlFailure}. */
public interface ResultSource {
    /** In place of the newest result of a task that has none. */
    long NONE = Long.MIN_VALUE;

    List<TaskTable> tables();

    /** The window_end of a task's newest result. */
    long newest(String task);

    /** Throws if any result from this window_end on has been dropped. */
    void requireRetained(String task, long from);

    /** The slice must not go past the newest result. */
    Lines read(String task, Slice slice);

    /** Results in the form that subscribers get. */
    interface Lines extends AutoCloseable {
        /** Some whole lines, or none after the last. */
        byte[] next();

        /** Any thread may call it, to end a wait in {@link #next}. */
        @Override
        void close();
    }
}
