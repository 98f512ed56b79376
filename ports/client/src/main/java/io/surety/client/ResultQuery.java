package io.surety.client;

import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The parts of a subscription that are the same on every connection. */
record ResultQuery(
        String task,
        long until,
        long limit,
        long step,
        Results.RowMode rows,
        List<String> key,
        boolean skipEmpty,
        boolean afterFailure,
        String share,
        Credentials credentials) {

    /** As {@code from}: the task's first result. */
    static final long FIRST = Long.MIN_VALUE;

    /** The window_end that is wanted after one, or the end of time. */
    long after(long windowEnd) {
        return windowEnd > Long.MAX_VALUE - step ? Long.MAX_VALUE : windowEnd + step;
    }

    /** With no `until`, a node names the end of time if the next step is past what any clock can show. */
    boolean endsBefore(long windowEnd) {
        return windowEnd > until || windowEnd == Long.MAX_VALUE;
    }

    ResultQuery keepingEmpty() {
        return new ResultQuery(task, until, limit, step, rows, key, false, afterFailure, share, credentials);
    }

    ResultQuery changesOnly() {
        return new ResultQuery(
                task, until, limit, step, Results.RowMode.CHANGES, key, skipEmpty, afterFailure, share, credentials);
    }

    URI uri(URI node, @Nullable String taskId, @Nullable Long from) {
        StringBuilder path = new StringBuilder("/v1/tasks/" + encode(task) + "/results?progress=true&step=" + step);
        path.append("&rows=").append(rows.name().toLowerCase(Locale.ROOT));
        path.append(taskId == null ? "" : "&task_id=" + encode(taskId));
        path.append(from == null ? "" : "&from=" + (from == FIRST ? "first" : from.toString()));
        path.append(until == Long.MAX_VALUE ? "" : "&until=" + until);
        path.append(skipEmpty ? "&empty=skip" : "");
        path.append(afterFailure ? "&after_failure=true" : "");
        path.append(share.isEmpty() ? "" : "&share=" + share);
        key.forEach(value -> path.append("&key=").append(encode(value)));
        return node.resolve(path.toString());
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }
}
