package io.surety.simulation.clients;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.simulation.history.Deletion;
import io.surety.simulation.history.History;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Deletes a second stream and its task, and creates them again under the same names. As soon as a deletion is answered,
 * it tries at every node to use what was deleted.
 */
final class Recreator {
    private static final String STREAM = """
            streams:
              spare:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 1s
                clock: %s
            """;
    private static final String TASK = """
            tasks:
              spare_count:
                sql: SELECT COUNT(*) AS n FROM TUMBLE(TABLE spare, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                contract: {quality: exact, ceiling: 2s}
            """;
    private static final ResultQuery FROM_THE_START =
            new ResultQuery(0L, null, ResultQuery.Rows.NONE, Long.MAX_VALUE, 1, List.of(), false);
    private static final int HOMES = 12;

    private final Calls calls;
    private final History history;
    private final Moments moments;
    private final long manualClockMs;
    private final boolean wallClock;
    private final long lastStartMs;
    private final Runnable onDone;

    Recreator(Calls calls, History history, Moments moments, int withinMs, Runnable onDone) {
        this.calls = calls;
        this.history = history;
        this.moments = moments;
        this.manualClockMs = calls.nowMs();
        this.wallClock = calls.dice().chance(0.7);
        this.lastStartMs = calls.nowMs() + withinMs;
        this.onDone = onDone;
    }

    void create() {
        boolean withTask = calls.dice().chance(0.4);
        Manifest manifest = ManifestCompiler.compile(
                STREAM.formatted(wallClock ? "wall" : "manual") + (withTask ? TASK : ""),
                new Manifest(List.of(), List.of()));
        Runnable findRoute =
                () -> insist(gateway -> gateway.route("spare"), route -> use(route, withTask), this::create);
        calls.insist(gateway -> gateway.apply(manifest, false), _ -> {
            if (wallClock) {
                findRoute.run();
            } else {
                insist(gateway -> gateway.advanceClock("spare", manualClockMs), _ -> findRoute.run(), this::create);
            }
        });
    }

    private void use(StreamRoute route, boolean withTask) {
        if (calls.nowMs() > lastStartMs) {
            onDone.run();
            return;
        }
        List<Consumer<Deletion>> readers = new ArrayList<>();
        if (withTask) {
            eachNode((node, gateway) -> calls.await(
                    gateway.subscribe("spare_count", FROM_THE_START),
                    subscription -> readers.add(deletion -> read(node, subscription, deletion)),
                    _ -> {}));
        }
        moments.atNextCut(6_000, () -> {
            if (withTask) {
                deleteTask(route, List.copyOf(readers));
            } else {
                deleteStream(route);
            }
        });
    }

    private void deleteTask(StreamRoute route, List<Consumer<Deletion>> readers) {
        delete("task", gateway -> gateway.deleteTask("spare_count").thenAccept(_ -> {}), route, deletion -> {
            readers.forEach(reader -> reader.accept(deletion));
            deleteStream(route);
        });
    }

    private void deleteStream(StreamRoute route) {
        delete("stream", gateway -> gateway.deleteStream("spare"), route, deletion -> {
            eachNode((node, gateway) -> tryStream(node, gateway, route, deletion));
            create();
        });
    }

    private void delete(
            String what,
            Function<Gateway, CompletableFuture<Void>> request,
            StreamRoute route,
            Consumer<Deletion> then) {
        calls.tell("delete the spare " + what);
        Runnable answered = () -> {
            calls.tell("the spare " + what + " is deleted");
            Deletion deletion = new Deletion("the spare " + what + " of stream " + route.id(), new ArrayList<>());
            history.deletions.add(deletion);
            then.accept(deletion);
        };
        calls.insist(request, _ -> answered.run(), refusal -> {
            if (refusal.code() == ErrorCode.CONFLICT) {
                // A manifest that got no answer has brought the task back.
                deleteTask(route, List.of());
            } else {
                requireNotFound(refusal);
                answered.run();
            }
        });
    }

    private void tryStream(int node, Gateway gateway, StreamRoute route, Deletion deletion) {
        calls.await(
                gateway.route("spare"),
                found -> {
                    if (found.id() <= route.id()) {
                        deletion.usedAfterwards().add(calls.cluster().id(node) + " gave its route");
                    }
                },
                _ -> {});
        ReadingBatch batch = new ReadingBatch(route.schema(), HOMES);
        for (int home = 0; home < HOMES; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = wallClock ? calls.nowMs() : manualClockMs;
            batch.longs(1)[row] = home;
        }
        route.split(batch)
                .forEach(part -> calls.await(
                        gateway.ingest(
                                route.id(), part.partition(), part.readings().encode()),
                        _ -> deletion.usedAfterwards().add(calls.cluster().id(node) + " gave verdicts"),
                        _ -> {}));
    }

    private void read(int node, Subscription subscription, Deletion deletion) {
        calls.await(
                subscription.next(),
                _ -> deletion.usedAfterwards().add(calls.cluster().id(node) + " gave results"),
                _ -> {});
    }

    /** A deletion that got no answer may yet remove the new stream. */
    private <T> void insist(Function<Gateway, CompletableFuture<T>> request, Consumer<T> onValue, Runnable onGone) {
        calls.insist(request, onValue, refusal -> {
            requireNotFound(refusal);
            onGone.run();
        });
    }

    private static void requireNotFound(SuretyException refusal) {
        if (refusal.code() != ErrorCode.NOT_FOUND) {
            throw Calls.unexpected(refusal);
        }
    }

    private void eachNode(BiConsumer<Integer, Gateway> action) {
        IntStream.range(0, calls.cluster().size())
                .filter(node -> calls.cluster().machine(node).isUp())
                .forEach(node -> action.accept(node, calls.cluster().gateway(node)));
    }
}
