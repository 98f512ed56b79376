package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.api.Ticket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gives out {@link Ticket}s, and finds the one that a request goes by. */
record Tickets(Gateway gateway) {
    private static final String HEADER = "Surety-Ticket";

    CompletableFuture<Reply> issue() {
        return gateway.ticket().thenApply(ticket -> Reply.ok(Map.of("ticket", ticket.text())));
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
        Ticket brought = Ticket.parse(header);
        // A ticket that is used again for another call must not be answered with the first one's receipt.
        String call = request.head().method() + " " + request.head().uri() + " " + body;
        return change.apply(new Ticket(brought.id() + call.hashCode(), brought.madeAfter()));
    }
}
