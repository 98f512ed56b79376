package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.server.access.Role;
import io.surety.server.kept.KeptLines;
import io.surety.server.request.MemoryBudget;
import java.math.BigDecimal;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/** Lists and deletes the kept messages. */
final class RefusedCalls {
    private static final int READERS_BYTES = 32 << 20;
    private static final Pattern RECEIVED_AT = Pattern.compile("[0-9]{1,12}(\\.[0-9]{1,6})?");

    private final Gateway gateway;
    private final Executor worker;
    private final MemoryBudget budget;

    RefusedCalls(Gateway gateway, Executor worker) {
        this.gateway = gateway;
        this.worker = worker;
        this.budget = new MemoryBudget(gateway.heap(), READERS_BYTES);
    }

    CompletableFuture<Reply> list(Request request) {
        long afterUs = request.parameters().text("after") == null ? 0 : timeUs(request, "after");
        return gateway.kept()
                .newestMs()
                .thenApply(newestMs -> new Reply.Lines(new KeptLines(
                        gateway.kept(),
                        worker,
                        budget.lease(),
                        afterUs,
                        newestMs,
                        request.caller().has(Role.ADMIN))));
    }

    /** The time is required, or messages that came after the caller's last look would go unseen. */
    CompletableFuture<Reply> delete(Request request) {
        long throughMs = timeUs(request, "through") / 1000;
        return gateway.kept()
                .discard(throughMs)
                .thenApply(_ -> Reply.ok(Map.of("deleted_through", BigDecimal.valueOf(throughMs, 3))));
    }

    private static long timeUs(Request request, String parameter) {
        String text = request.parameters().text(parameter);
        if (text == null || !RECEIVED_AT.matcher(text).matches()) {
            throw Parameters.bad(parameter + " must be a message's received_at, in epoch seconds");
        }
        return new BigDecimal(text).movePointRight(6).longValueExact();
    }
}
