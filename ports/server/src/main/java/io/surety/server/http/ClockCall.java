package io.surety.server.http;

import io.surety.api.ClockMove;
import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.api.Ticket;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamSchema;
import io.surety.query.Json;
import io.surety.query.manifest.FirstResults;
import io.surety.query.manifest.Manifest;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Moves a manual clock, and answers with where it stands. */
record ClockCall(Gateway gateway) {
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
        Long seal = sealMs == null ? null : Math.floorDiv(sealMs, 1000);
        return new Tickets(gateway)
                .use(
                        request,
                        ticket -> seenBy(request).thenCompose(seen -> {
                            ClockMove move = new ClockMove(
                                    nowMs,
                                    seal,
                                    load,
                                    seen.map(Sighting::clockMs).orElse(null));
                            return closeMs == null
                                    ? gateway.moveClock(request.name(), move, ticket)
                                            .thenApply(Reply::ok)
                                    : closeWindows(
                                            request.name(), StreamSchema.slideOf(closeMs), limitMs, move, ticket);
                        }));
    }

    /** The stream's clock in the ticket that the request has brought. */
    private CompletableFuture<Optional<Sighting>> seenBy(Request request) {
        TicketClocks taken = Tickets.clocksOf(request);
        if (taken == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        CompletableFuture<?> known =
                idOf(request.name()).isPresent() ? CompletableFuture.completedFuture(true) : gateway.updateStreams();
        return known.thenApply(_ -> idOf(request.name()).map(taken.byStream()::get));
    }

    private Optional<Long> idOf(String name) {
        return gateway.streams().streams().stream()
                .filter(stream -> stream.name().equals(name))
                .map(StreamsView.Stream::id)
                .findFirst();
    }

    /**
     * Seals as far as each task that is made from the stream needs for its first result that holds a slide. Tasks that are newer
     * than the ticket do not count, or a late copy of the call would seal more than the first.
     */
    private CompletableFuture<Reply> closeWindows(
            String stream, long slide, @Nullable Long limitMs, ClockMove call, Ticket ticket) {
        return tasksOlderThan(ticket).thenCompose(manifest -> {
            SortedSet<Long> ends = FirstResults.ends(manifest, stream, slide);
            long windowEnd = ends.getLast();
            long seal = limitMs == null ? windowEnd : Math.min(windowEnd, Math.floorDiv(limitMs, 1000));
            return gateway.moveClock(stream, new ClockMove(null, seal, call.load(), call.seenMs()), ticket)
                    .thenApply(state -> Reply.ok(Json.MAPPER
                            .<ObjectNode>valueToTree(state)
                            .put("window_end", windowEnd)
                            .putPOJO("window_ends", ends)));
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
        return ControlCalls.timeMs(body, field, SHAPE);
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
