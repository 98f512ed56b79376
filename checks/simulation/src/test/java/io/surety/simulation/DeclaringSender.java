package io.surety.simulation;

import io.surety.api.Gateway;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Sends the readings of some homes to the stream "readings", through any node, and declares its progress twice a second. */
final class DeclaringSender {
    private static final int ROUND_MS = 500;
    private static final int PATIENCE_MS = 300;

    private record Batch(long second, ReadingBatch.Part part) {}

    final String id;
    /** How long after its second's end each reading was refused as late. */
    final List<Long> lateAfterMs = new ArrayList<>();
    /** Until then it only gathers its readings. */
    long awayUntilMs;
    /** The most that the cluster has confirmed of its progress. */
    long declared;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final StreamRoute route;
    private final int firstHome;
    private final int homes;
    private final double chance;
    private final Set<Batch> unanswered = new LinkedHashSet<>();
    private final List<Batch> unsent = new ArrayList<>();
    private long nextSecond;
    private int contact;

    /** Returns once it is enrolled. Each home reports in each second by a chance. */
    DeclaringSender(LiveCluster live, String id, int firstHome, int homes, double chance) {
        this.id = id;
        this.firstHome = firstHome;
        this.homes = homes;
        this.chance = chance;
        cluster = live.cluster;
        simulation = live.simulation;
        route = simulation.await(cluster.gateway(0).route("readings"));
        nextSecond = simulation.nowMs() / 1000;
        simulation.await(cluster.gateway(0).declareProgress("readings", id, nextSecond));
        round();
    }

    /** All its readings before this second have verdicts. */
    private long through() {
        return unanswered.stream().mapToLong(Batch::second).min().orElse(nextSecond);
    }

    private void round() {
        while (nextSecond <= simulation.nowMs() / 1000) {
            measure(nextSecond++);
        }
        if (simulation.nowMs() >= awayUntilMs) {
            unsent.forEach(this::send);
            unsent.clear();
            declare();
        }
        simulation.schedule(ROUND_MS, this::round);
    }

    private void measure(long second) {
        ReadingBatch batch = new ReadingBatch(route.schema(), homes);
        IntStream.range(firstHome, firstHome + homes)
                .filter(_ -> simulation.random().nextDouble() < chance)
                .forEach(home -> {
                    int row = batch.addRow();
                    batch.longs(0)[row] = 1000 * second;
                    batch.longs(1)[row] = home;
                });
        for (ReadingBatch.Part part : route.split(batch)) {
            unsent.add(new Batch(second, part));
            unanswered.add(unsent.getLast());
        }
    }

    private void send(Batch batch) {
        call(
                gateway -> gateway.ingest(
                        route.id(),
                        batch.part.partition(),
                        batch.part.readings().encode()),
                verdicts -> {
                    if (unanswered.remove(batch) && verdicts.count(Verdict.LATE) > 0) {
                        lateAfterMs.add(simulation.nowMs() - 1000 * (batch.second + 1));
                    }
                },
                () -> {
                    if (unanswered.contains(batch)) {
                        unsent.add(batch);
                    }
                });
    }

    private void declare() {
        call(
                gateway -> gateway.declareProgress("readings", id, through()),
                known -> declared = Math.max(declared, known),
                () -> {});
    }

    private <T> void call(Function<Gateway, CompletableFuture<T>> request, Consumer<T> onReply, Runnable otherwise) {
        int node = contact;
        CompletableFuture<T> reply =
                cluster.machine(node).isUp() ? request.apply(cluster.gateway(node)) : new CompletableFuture<>();
        var _ = reply.thenAccept(value -> simulation.schedule(0, () -> onReply.accept(value)));
        simulation.schedule(PATIENCE_MS, () -> {
            if (!reply.isDone() || reply.isCompletedExceptionally()) {
                contact = (node + 1) % cluster.size();
                otherwise.run();
            }
        });
    }
}
