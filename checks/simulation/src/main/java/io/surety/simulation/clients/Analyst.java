package io.surety.simulation.clients;

import io.surety.api.Gateway;
import io.surety.api.GoneException;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Contract;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Session;
import io.surety.simulation.setup.Dice;
import io.surety.simulation.setup.Shape;
import io.surety.simulation.setup.Task;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks one-off queries, slowly enough for faults to strike within a reply, and drops some unread. The last must be answered. */
final class Analyst {
    private final Calls calls;
    private final Dice dice;
    private final History history;
    private final StreamClock clock;
    private @Nullable Long endSlide;
    private boolean done;
    private String lastError = "none";

    Analyst(Calls calls, History history, StreamClock clock) {
        this.calls = calls;
        this.dice = calls.dice();
        this.history = history;
        this.clock = clock;
    }

    void finishAt(long slide) {
        endSlide = slide;
    }

    List<String> unread() {
        return done ? List.of() : List.of("the last query has no answer (last error: " + lastError + ")");
    }

    void ask() {
        Long end = endSlide;
        Shape shape = dice.pick(List.of(Shape.values()));
        Task task = new Task(
                "query",
                shape,
                dice.between(1, 2),
                dice.pick(List.of(2, 6)),
                dice.pick(List.of(6, 20)),
                new Contract(0, 86_400_000, null, Integer.MIN_VALUE),
                86_400);
        long until = end != null ? end : clock.nowMs() / 1000 - dice.roughlyBetween(1, 90);
        long from = until - dice.between(0, 12);
        int node = calls.anyNode();
        Gateway gateway = calls.cluster().gateway(node);
        Session session = new Session(
                task, node, new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
        history.queries.add(session);
        var asked = gateway.ticket()
                .thenCompose(ticket -> gateway.query(task.definition(history.setup.stream()), from, until, ticket));
        calls.once(asked, reply -> read(reply, session, end != null), failure -> {
            // A server closes a reply whose client has gone.
            calls.await(asked, Subscription::close, _ -> {});
            failed(failure);
        });
    }

    private void read(Subscription reply, Session session, boolean last) {
        calls.once(
                reply.next(),
                bytes -> {
                    new String(bytes, StandardCharsets.UTF_8)
                            .lines()
                            .forEach(line -> session.lines.add(new Session.Line(calls.nowMs(), line)));
                    session.completed = bytes.length == 0;
                    if (session.completed && last) {
                        done = true;
                    } else if (session.completed || (endSlide == null && dice.chance(0.03))) {
                        calls.after(dice.roughlyBetween(100, 4_000), this::ask);
                    } else {
                        calls.after(
                                endSlide == null ? dice.roughlyBetween(1, 2_000) : 0, () -> read(reply, session, last));
                    }
                },
                failure -> {
                    reply.close();
                    failed(failure);
                });
    }

    private void failed(SuretyException failure) {
        lastError = failure.detail();
        if (failure instanceof GoneException gone) {
            history.queriesGoneBefore.putIfAbsent(gone.oldest(), clock.latestMs());
            // Nothing is left to ask about once the last readings have expired.
            done = endSlide != null;
        } else if (!failure.code().retryable()
                && failure.code() != ErrorCode.CONFLICT
                && failure.code() != ErrorCode.STALE_TICKET) {
            throw Calls.unexpected(failure);
        }
        if (!done) {
            calls.afterBackoff(this::ask);
        }
    }
}
