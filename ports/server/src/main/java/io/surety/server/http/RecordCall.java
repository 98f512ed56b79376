package io.surety.server.http;

import static java.util.Objects.requireNonNullElse;

import io.surety.api.Gateway;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The record of contracts, refusals and nodes: by default that of the last week. */
record RecordCall(Gateway gateway, Executor executor) {
    private static final long DEFAULT_SECONDS = Duration.ofDays(7).toSeconds();
    private static final long YEAR_10000 = 253_402_300_800L;

    CompletableFuture<Reply> get(Request request) {
        long until = requireNonNullElse(time(request, "until"), Instant.now().getEpochSecond());
        long from = requireNonNullElse(time(request, "from"), until - DEFAULT_SECONDS);
        if (until < from) {
            throw Parameters.bad("until (" + until + ") is before from (" + from + ")");
        }
        return gateway.record(from * 1000, until * 1000).thenApplyAsync(Reply::ok, executor);
    }

    private static @Nullable Long time(Request request, String name) {
        Long seconds = request.parameters().number(name, 0, YEAR_10000);
        if (seconds != null && seconds == YEAR_10000) {
            throw Parameters.bad(name + " must be in epoch seconds, before the year 10000");
        }
        return seconds;
    }
}
