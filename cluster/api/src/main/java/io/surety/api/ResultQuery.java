package io.surety.api;

import io.surety.protocol.HashRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber asks for. Bounds are inclusive window_ends.
 *
 * @param key text for the leading key columns; empty for all rows
 * @param share only the rows whose keys hash into it are sent
 * @param background whether it gives way to all other subscribers, for time and for heap
 */
public record ResultQuery(
        @Nullable Long from,
        @Nullable Long until,
        Rows rows,
        long limit,
        long step,
        List<String> key,
        boolean skipEmpty,
        HashRange share,
        Tracking tracking,
        boolean background) {
    /** As {@code from}: the task's first result, from which steps then count. */
    public static final long FIRST = Long.MIN_VALUE;

    /**
     * What a subscriber needs to go on at another node.
     *
     * @param clusterId that of the node, under which progress lines name the task
     * @param taskId the task that the name must still stand for, or null for any
     * @param progress whether to send the lines that say where to resume
     */
    public record Tracking(long clusterId, @Nullable Long taskId, boolean progress, Leaps leaps) {
        public static final Tracking NONE = new Tracking(0, null, false);

        public Tracking(long clusterId, @Nullable Long taskId, boolean progress) {
            this(clusterId, taskId, progress, Leaps.NEVER);
        }
    }

    /** The runs of like results whose middle a subscriber does without. Unlike with skipEmpty, it misses no change. */
    public enum Leaps {
        NEVER,
        /** Empty results, of a task that has no input. */
        OVER_IDLE,
        /** Those, and any failed results that it begins with, except the newest. */
        OVER_IDLE_AND_FAILED
    }

    /** A query with its task's priority. */
    public ResultQuery(
            @Nullable Long from,
            @Nullable Long until,
            Rows rows,
            long limit,
            long step,
            List<String> key,
            boolean skipEmpty,
            HashRange share,
            Tracking tracking) {
        this(from, until, rows, limit, step, key, skipEmpty, share, tracking, false);
    }

    /** A query for results alone. */
    public ResultQuery(
            @Nullable Long from,
            @Nullable Long until,
            Rows rows,
            long limit,
            long step,
            List<String> key,
            boolean skipEmpty,
            HashRange share) {
        this(from, until, rows, limit, step, key, skipEmpty, share, Tracking.NONE);
    }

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

    /** For some rows of one particular task. */
    public ResultQuery of(List<String> otherKey, long taskId) {
        Tracking pinned = new Tracking(tracking.clusterId, taskId, tracking.progress, tracking.leaps);
        return new ResultQuery(from, until, rows, limit, step, otherKey, skipEmpty, share, pinned, background);
    }

    public ResultQuery inBackground() {
        return new ResultQuery(from, until, rows, limit, step, key, skipEmpty, share, tracking, true);
    }

    /** How much of each result's rows is sent. */
    public enum Rows {
        ALL,
        CHANGES,
        NONE
    }
}
