package io.surety.api;

import io.surety.protocol.HashRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asks for. Bounds are inclusive window_ends.
 *
 * @param key text for the leading key columns; empty for all rows
 * @param share only the rows whose keys hash into it are sent
 */
public record ResultQuery(
        @Nullable Long from,
        @Nullable Long until,
        Rows rows,
        long limit,
        long step,
        List<String> key,
        boolean skipEmpty,
        HashRange share) {
    /** A query for the rows of every partition. */
    public ResultQuery(
            @Nullable Long from,
            @Nullable Long until,
            Rows rows,
            long limit,
            long step,
            List<String> key,
            boolean skipEmpty) {
        this(from, until, rows, limit, step, key, skipEmpty, HashRange.ALL);
    }

    /** How much of each result's rows is sent. */
    public enum Rows {
        ALL,
        CHANGES,
        /** Changes, for a subscriber who has the first result already. Its line has no rows. */
        RESUME,
        NONE
    }
}
