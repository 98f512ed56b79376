package io.surety.cluster.results;

import io.surety.api.ResultQuery;
import io.surety.protocol.ScopedId;
import io.surety.query.Json;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Tells a subscriber which task it follows and where to resume. Results alone cannot: there may be none yet, or only
 * skipped ones for longer than they are retained.
 */
final class ProgressLines {
    private static final long LEAST_GAP_MS = 500;

    private final ResultQuery query;
    private final String taskId;
    private final String zoneField;
    private boolean opened;
    private long told;
    private long toldMs;

    ProgressLines(ResultQuery query, long taskId, long from, String zone) {
        this.zoneField = zone.isEmpty() ? "" : ",\"zone\":" + Json.MAPPER.writeValueAsString(zone);
        this.query = query;
        this.taskId = Long.toHexString(ScopedId.of(query.tracking().clusterId(), taskId));
        this.told = from;
    }

    /** The line that comes before all others, once. */
    byte @Nullable [] opening(long nowMs) {
        boolean due = query.tracking().progress() && !opened;
        opened = true;
        return due ? line(told, nowMs) : null;
    }

    /** A line, if one is due, for a subscriber that has been sent all that it wants before {@code next}. */
    byte @Nullable [] after(long next, long nowMs) {
        boolean due = query.tracking().progress() && query.skipEmpty() && next > told && nowMs - toldMs >= LEAST_GAP_MS;
        return due ? line(next, nowMs) : null;
    }

    /**
     * The line, once, by which a subscriber can tell a reply that has no more to send from one that was cut short. With
     * a limit it may have ended sooner.
     */
    byte @Nullable [] closing(long nowMs) {
        Long until = query.until();
        long end = until == null ? WantedSlides.NO_MORE : until + 1;
        boolean due = query.tracking().progress() && query.limit() == Long.MAX_VALUE && told < end;
        return due ? line(end, nowMs) : null;
    }

    private byte[] line(long from, long nowMs) {
        told = from;
        toldMs = nowMs;
        String value = from == ResultQuery.FIRST ? "\"first\"" : Long.toString(from);
        return ("{\"task_id\":\"" + taskId + "\",\"from\":" + value + zoneField + "}\n")
                .getBytes(StandardCharsets.UTF_8);
    }
}
