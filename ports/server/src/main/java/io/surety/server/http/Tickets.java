package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.api.Ticket;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ExpiredTicket;
import io.surety.protocol.Sighting;
import io.surety.protocol.SuretyException;
import io.surety.query.Digest;
import io.surety.server.request.Failures;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives out {@link Ticket}s, and finds the one that a request goes by. */
record Tickets(Gateway gateway) {
    private static final String HEADER = "Surety-Ticket";
    private static final char BEFORE_CLOCKS = '~';

    /** Keeps a ticket short enough for any proxy. */
    private static final int MOST_CLOCKS = 64;

    CompletableFuture<Reply> issue(Request request) {
        String only = request.parameters().text("stream");
        return gateway.ticket()
                .thenApply(ticket -> Reply.ok(Map.of(
                        "ticket",
                        ticket.text() + BEFORE_CLOCKS + clocksNow(only).text())));
    }

    /** Null if the request has no ticket. */
    static @Nullable TicketClocks clocksOf(Request request) {
        String header = request.head().headers().get(HEADER);
        if (header == null) {
            return null;
        }
        var _ = ticketIn(header);
        int end = header.indexOf(BEFORE_CLOCKS);
        return TicketClocks.parse(end < 0 ? "" : header.substring(end + 1));
    }

    private static Ticket ticketIn(String header) {
        int end = header.indexOf(BEFORE_CLOCKS);
        return Ticket.parse(end < 0 ? header : header.substring(0, end));
    }

    /** Taking a ticket has just had the controller confirm them. */
    private TicketClocks clocksNow(@Nullable String only) {
        StreamsView view = gateway.streams();
        Map<Long, Sighting> clocks = view.streams().stream()
                .filter(stream -> only == null || stream.name().equals(only))
                .limit(MOST_CLOCKS)
                .collect(Collectors.toMap(StreamsView.Stream::id, stream -> view.sighting(stream.id())));
        if (only != null && clocks.isEmpty()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "there is no stream " + only);
        }
        return new TicketClocks(clocks);
    }

    /** Makes a change with the ticket that its request brought, or else with new ones. */
    CompletableFuture<Reply> use(Request request, Function<Ticket, CompletableFuture<Reply>> change) {
        return use(request, "", change);
    }

    /** For a change that its body describes. */
    CompletableFuture<Reply> use(Request request, String body, Function<Ticket, CompletableFuture<Reply>> change) {
        String header = request.head().headers().get(HEADER);
        if (header == null) {
            return Ticket.renewing(gateway::ticket, change);
        }
        Ticket brought = ticketIn(header);
        // A ticket that is used again for another call must not be answered with the first one's receipt.
        String call = request.head().method() + " " + request.head().uri() + " " + body;
        long id = ByteBuffer.wrap(Digest.of(List.of(brought, call))).getLong();
        return change.apply(new Ticket(id, brought.madeAfter())).exceptionally(thrown -> {
            SuretyException failure = Failures.explain(thrown);
            throw ExpiredTicket.caused(failure) ? ExpiredTicket.conflict() : failure;
        });
    }
}
