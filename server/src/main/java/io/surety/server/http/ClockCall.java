package io.surety.server.http;

import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.api.Gateway;
import io.surety.api.Ticket;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.query.Json;
import io.surety.query.manifest.FirstResults;
import io.surety.query.manifest.Manifest;
import io.surety.server.request.Failures;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Moves a manual clock, and answers with where it stands. */
record ClockCall(Gateway gateway) {
    private static final BigDecimal MAX_SECONDS = new BigDecimal("253402300800");
    private static final int MAX_DECIMALS = 100;
    private static final String SHAPE =
            "the body must be {\"now\": EPOCH_SECONDS}, {\"seal\": EPOCH_SECONDS}, both, or {\"close\": EPOCH_SECONDS}";

    CompletableFuture<Reply> post(Request request) {
        JsonNode body = ControlCalls.json(request);
        Long nowMs = timeMs(body, "now");
        Long sealMs = timeMs(body, "seal");
        Long closeMs = timeMs(body, "close");
        Long limitMs = timeMs(body, "not_past");
        ClockMove.Progress load = load(body);
        boolean moves = nowMs != null || sealMs != null;
        if (closeMs != null ? moves : limitMs != null || (!moves && load == null)) {
            throw Parameters.bad(SHAPE);
        }
        ClockMove move = new ClockMove(nowMs, sealMs == null ? null : Math.floorDiv(sealMs, 1000), load);
        return new Tickets(gateway)
                .use(
                        request,
                        ticket -> closeMs == null
                                ? move(request, move, ticket).thenApply(Reply::ok)
                                : closeWindows(request.name(), StreamSchema.slideOf(closeMs), limitMs, load, ticket));
    }

    /** A time that was not yet past when its ticket was taken has been overtaken, perhaps after a first copy had set it. */
    private CompletableFuture<ClockState> move(Request request, ClockMove move, Ticket ticket) {
        TicketClocks taken = Tickets.clocksOf(request);
        Long nowMs = move.nowMs();
        return gateway.moveClock(request.name(), move, ticket).exceptionallyCompose(thrown -> {
            boolean overtaken = Failures.explain(thrown).code() == ErrorCode.CONFLICT
                    && taken != null
                    && nowMs != null
                    && gateway.streams().streams().stream()
                            .filter(stream -> stream.name().equals(request.name()))
                            .map(stream -> taken.byStream().get(stream.id()))
                            .anyMatch(seen -> seen != null && seen.clockMs() <= nowMs);
            return overtaken
                    ? gateway.moveClock(request.name(), new ClockMove(null, move.seal(), move.load()), ticket)
                    : CompletableFuture.failedFuture(thrown);
        });
    }

    /**
     * Seals as far as each task that is made from the stream needs for its first result that holds a slide. Tasks that are newer
     * than the ticket do not count, or a late copy of the call would seal more than the first.
     */
    private CompletableFuture<Reply> closeWindows(
            String stream, long slide, @Nullable Long limitMs, ClockMove.@Nullable Progress load, Ticket ticket) {
        return tasksOlderThan(ticket).thenCompose(manifest -> {
            long windowEnd = FirstResults.latest(manifest, stream, slide);
            long seal = limitMs == null ? windowEnd : Math.min(windowEnd, Math.floorDiv(limitMs, 1000));
            return gateway.moveClock(stream, new ClockMove(null, seal, load), ticket)
                    .thenApply(state ->
                            Reply.ok(Json.MAPPER.<ObjectNode>valueToTree(state).put("window_end", windowEnd)));
        });
    }

    private CompletableFuture<Manifest> tasksOlderThan(Ticket ticket) {
        return gateway.manifest()
                .thenCompose(manifest -> gateway.since(ticket)
                        .thenApply(since -> new Manifest(
                                manifest.streams(),
                                manifest.tasks().stream()
                                        .filter(task -> !since.createdTask(task.name()))
                                        .toList())));
    }

    private static @Nullable Long timeMs(JsonNode body, String field) {
        if (!body.has(field)) {
            return null;
        } else if (!body.path(field).isNumber()) {
            throw Parameters.bad(SHAPE);
        }
        BigDecimal seconds = body.path(field).decimalValue();
        // A manual clock cannot be put back, so milliseconds sent by mistake must not pass for seconds.
        if (seconds.abs().compareTo(MAX_SECONDS) >= 0 || Math.abs(seconds.scale()) > MAX_DECIMALS) {
            throw Parameters.bad(field + " must be in epoch seconds, before the year 10000, not " + seconds);
        }
        return seconds.setScale(3, RoundingMode.FLOOR).unscaledValue().longValueExact();
    }

    private static ClockMove.@Nullable Progress load(JsonNode body) {
        if (!body.has("load")) {
            return null;
        }
        JsonNode id = body.path("load").path("id");
        JsonNode position = body.path("load").path("position");
        if (!isLong(id) || !isLong(position)) {
            throw Parameters.bad("load must be {\"id\": N, \"position\": N}, with whole numbers of 64 bits");
        }
        return new ClockMove.Progress(id.longValue(), position.longValue());
    }

    private static boolean isLong(JsonNode number) {
        return number.isIntegralNumber() && number.canConvertToLong();
    }
}
