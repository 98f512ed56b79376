package io.surety.cluster.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asks for. Bounds are inclusive window_ends.
 *
 * @param key text for each key column; empty for all rows
 */
public record ResultQuery(
        @Nullable Long from,
        @Nullable Long until,
        Rows rows,
        long limit,
        long step,
        List<String> key,
        boolean skipEmpty) {
    /** How much of each result's rows is sent. */
    public enum Rows {
        ALL,
        CHANGES,
        NONE
    }
}
