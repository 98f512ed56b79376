package io.surety.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a reader wants back from a stream or table. Times are epoch milliseconds. */
public sealed interface PastQuery {
    /** Text for the leading key columns; empty for all. */
    List<String> key();

    /**
     * The readings, or a table's changes, with {@code fromMs <= time < untilMs}.
     *
     * @param untilMs null for the end of the newest closed second
     */
    record Readings(long fromMs, @Nullable Long untilMs, List<String> key) implements PastQuery {}

    /** A table as of a time, or with null after all its closed seconds. */
    record Rows(@Nullable Long asOfMs, List<String> key) implements PastQuery {}
}
