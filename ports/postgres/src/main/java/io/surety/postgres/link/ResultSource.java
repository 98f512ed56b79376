package io.surety.postgres.link;

import java.util.List;

/** All that a query can reach. Calls block, and fail with {@code SqlFailure}. */
public interface ResultSource {
    /** In place of the newest result of a task that has none. */
    long NONE = Long.MIN_VALUE;

    List<TaskTable> tables();

    /**
     * One declaration of a task. Calls that name it fail once another has its name.
     *
     * @param newest the window_end of its newest result when it was found
     */
    record Task(String name, long id, long newest) {}

    /** Throws if the task of that name no longer is what the table says. */
    Task find(TaskTable table);

    /** Throws if any result from this window_end on has been dropped. */
    void requireRetained(Task task, long from);

    /** The slice must not go past the newest result. */
    Lines read(Task task, Slice slice);

    /** Results in the form that subscribers get. */
    interface Lines extends AutoCloseable {
        /** Some whole lines, or none after the last. */
        byte[] next();

        /** Has something run if the node needs the heap that the last lines take. */
        default void whenDropped(Runnable letGo) {}

        /** Any thread may call it, to end a wait in {@link #next}. */
        @Override
        void close();
    }
}
