package io.surety.simulation.clients;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Session;
import io.surety.simulation.setup.Dice;
import io.surety.simulation.setup.Setup;
import io.surety.simulation.setup.Shape;
import io.surety.simulation.setup.Task;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Follows a task from node to node, resuming after the last result that it got. */
final class Subscriber {
    private static final long KEEPALIVE_MS = 250;

    /** How a subscriber behaves. */
    enum Habit {
        /** Reads every result from the first. */
        FAITHFUL,
        SLOW,
        /** Often leaves, with or without closing, and comes back at the newest result or at an old one. */
        FICKLE
    }

    private final Calls calls;
    private final Dice dice;
    private final History history;
    private final StreamClock clock;
    private final Task task;
    private final Habit habit;
    private final BooleanSupplier deleted;
    private @Nullable Connection connection;
    private @Nullable Long from = 0L;
    private @Nullable Long until;
    private boolean done;
    private String lastError = "none";

    Subscriber(Calls calls, History history, StreamClock clock, Task task, Habit habit, BooleanSupplier deleted) {
        this.calls = calls;
        this.dice = calls.dice();
        this.history = history;
        this.clock = clock;
        this.task = task;
        this.habit = habit;
        this.deleted = deleted;
    }

    /** Reads up to a slide, and no further. */
    void finishAt(long slide) {
        until = slide;
        if (connection != null) {
            connection.drop();
        }
    }

    boolean done() {
        return done;
    }

    void connect() {
        int node = calls.anyNode();
        boolean all = task.shape() == Shape.LEDGER && habit == Habit.FAITHFUL;
        ResultQuery.Rows rows = !all && dice.chance(0.1)
                ? ResultQuery.Rows.NONE
                : dice.pick(List.of(ResultQuery.Rows.ALL, ResultQuery.Rows.CHANGES));
        // A clock that jumps makes thousands of empty results, and few subscribers read them all.
        boolean skipEmpty = dice.chance(history.setup.clock() == Setup.ClockMode.WALL ? 0.1 : 0.95);
        Session session =
                new Session(task, node, new ResultQuery(from, until, rows, Long.MAX_VALUE, 1, List.of(), skipEmpty));
        history.sessions.add(session);
        connection = new Connection(session);
        connection.open();
    }

    @Override
    public String toString() {
        return "a subscriber of " + task.name() + " waits for slide " + from + " of " + until + " (last error: "
                + lastError + ")";
    }

    private final class Connection {
        private final Session session;
        private final Gateway gateway;
        private @Nullable Subscription subscription;
        private long waitingSinceMs = Long.MAX_VALUE;
        private boolean over;

        Connection(Session session) {
            this.session = session;
            this.gateway = calls.cluster().gateway(session.node);
        }

        void open() {
            calls.once(
                    gateway.subscribe(task.name(), session.query),
                    opened -> {
                        subscription = opened;
                        read();
                        keepAlive();
                    },
                    this::failed);
        }

        void drop() {
            if (!over) {
                over = true;
                if (subscription != null && (habit != Habit.FICKLE || dice.chance(0.5))) {
                    subscription.close();
                }
                if (!done) {
                    calls.afterBackoff(Subscriber.this::connect);
                }
            }
        }

        private void read() {
            if (!over) {
                waitingSinceMs = calls.nowMs();
                calls.await(Objects.requireNonNull(subscription).next(), this::received, this::failed);
            }
        }

        private void received(byte[] bytes) {
            if (over) {
                return;
            }
            waitingSinceMs = Long.MAX_VALUE;
            if (bytes.length == 0) {
                session.completed = true;
                done = true;
                drop();
                return;
            }
            new String(bytes, StandardCharsets.UTF_8)
                    .lines()
                    .forEach(line -> session.lines.add(new Session.Line(calls.nowMs(), line)));
            long newest = Json.MAPPER
                    .readTree(session.lines.getLast().json())
                    .get("window_end")
                    .asLong();
            from = newest + 1;
            if (habit == Habit.FICKLE && until == null && dice.chance(0.3)) {
                from = dice.chance(0.3) ? null : Long.valueOf(newest - dice.roughlyBetween(1, 30));
                drop();
            } else {
                calls.after(habit == Habit.SLOW && until == null ? dice.roughlyBetween(200, 15_000) : 0, this::read);
            }
        }

        private void failed(SuretyException failure) {
            if (over) {
                return;
            }
            lastError = failure.detail();
            if (failure instanceof ResultsGoneException gone) {
                session.oldest = gone.oldest();
                session.clockWhenGoneMs = clock.latestMs();
                session.goneAtMs = calls.nowMs();
                from = gone.oldest();
            } else if (failure.code() == ErrorCode.NOT_FOUND && deleted.getAsBoolean()) {
                done = true;
            } else if (!failure.code().retryable()) {
                throw Calls.unexpected(failure);
            }
            drop();
        }

        /** A dead process's futures never complete, but a real subscriber would see its connection break. */
        private void keepAlive() {
            if (over) {
                return;
            }
            if (!calls.cluster().machine(session.node).isUp() || calls.cluster().gateway(session.node) != gateway) {
                drop();
                return;
            }
            if (calls.nowMs() - waitingSinceMs >= KEEPALIVE_MS) {
                session.waits.add(new Session.Wait(waitingSinceMs, calls.nowMs()));
            }
            calls.after(KEEPALIVE_MS, this::keepAlive);
        }
    }
}
