package io.surety.client;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A real writer on a {@link PlayedCluster}. The test plays its loop and its program, whose threads run one at a time. */
final class PlayedWriter implements AutoCloseable {
    /** Stands for a new thread at each send. */
    static final String NEW_THREAD = "new";

    private static final long STEP_MS = 5;

    /** @param takenMs when the program took its readings, which may be before it offered them */
    private record Send(long takenMs, long offeredMs, long timeMs, CompletableFuture<Verdicts> verdicts) {}

    /** Readings that a thread takes at a steady pace, each some time old, and offers as soon as it may. */
    final class Source {
        private final String thread;
        private final long periodMs;
        private final long ageMs;
        private long nextMs = cluster.wallMs();
        private boolean waits;
        private long restMs;
        private long resumesMs;
        private CompletableFuture<?> last = CompletableFuture.completedFuture(null);

        private Source(String thread, long periodMs, long ageMs) {
            this.thread = thread;
            this.periodMs = periodMs;
            this.ageMs = ageMs;
        }

        /** It offers nothing until its last send has had its verdicts for so long. */
        void waitsForVerdictsAnd(long ms) {
            waits = true;
            restMs = ms;
        }

        private void run() {
            resumesMs = last.isDone() ? resumesMs : cluster.wallMs() + restMs;
            while (nextMs <= cluster.wallMs() && (!waits || (last.isDone() && cluster.wallMs() >= resumesMs))) {
                last = offer(thread, waits ? nextMs : cluster.wallMs(), nextMs - ageMs, 24);
                nextMs += periodMs;
            }
        }
    }

    final PlayedCluster cluster;
    final List<Source> sources = new ArrayList<>();

    /** The process runs once in so long. What it hands to a socket's thread leaves at its next turn. */
    long turnMs = STEP_MS;

    long longestWaitMs;

    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final Map<String, ExecutorService> threads = new HashMap<>();
    private final List<Send> sends = new ArrayList<>();
    private final Nodes nodes;
    private final Outbox outbox;
    private final Dispatcher dispatcher;
    private long lastTurnMs;

    PlayedWriter(long seed, int clusterSize) {
        cluster = new PlayedCluster(seed, clusterSize);
        StreamRoute route = cluster.route();
        nodes = new Nodes(route.nodes(), cluster, loop::add, ClientOptions.DEFAULTS);
        var _ = nodes.follow(nodes.inTurn(0), route);
        outbox = new Outbox(route, ClientOptions.DEFAULTS, new Callbacks(Runnable::run), cluster);
        dispatcher =
                new Dispatcher("readings", route, outbox, new Horizon(false, cluster), nodes, ClientOptions.DEFAULTS);
    }

    Source source(String thread, long periodMs, long ageMs) {
        sources.add(new Source(thread, periodMs, ageMs));
        return sources.getLast();
    }

    /** Live readings, among which every open second has stragglers for 20 s. */
    void unevenFleet(String thread) {
        source(thread, 50, 0);
        for (long ageMs = 1_000; ageMs <= 20_000; ageMs += 1_000) {
            source(thread, 500, ageMs);
        }
    }

    CompletableFuture<Verdicts> offer(String thread, long takenMs, long timeMs, int rows) {
        ReadingBatch batch = new ReadingBatch(OutboxTest.SCHEMA, rows);
        for (int row = 0; row < rows; row++) {
            batch.longs(0)[batch.addRow()] = timeMs;
            batch.longs(1)[row] = cluster.random().nextLong();
        }
        CompletableFuture<Verdicts> verdicts = CompletableFuture.supplyAsync(
                        () -> List.of(outbox.add(batch, () -> {})), executorOf(thread))
                .join()
                .getFirst();
        long offeredMs = cluster.wallMs();
        sends.add(new Send(takenMs, offeredMs, timeMs, verdicts));
        var _ = verdicts.thenRun(() -> longestWaitMs = Math.max(longestWaitMs, cluster.wallMs() - offeredMs));
        return verdicts;
    }

    private Executor executorOf(String thread) {
        return thread.equals(NEW_THREAD)
                ? Thread::startVirtualThread
                : threads.computeIfAbsent(thread, _ -> Executors.newSingleThreadExecutor());
    }

    void stall(long ms) {
        cluster.stalledUntilMs = cluster.wallMs() + ms;
    }

    void run(long ms) {
        for (long endMs = cluster.wallMs() + ms; cluster.wallMs() < endMs; ) {
            cluster.advance(STEP_MS);
            if (cluster.wallMs() - lastTurnMs >= turnMs) {
                lastTurnMs = cluster.wallMs();
                cluster.flush();
                sources.forEach(Source::run);
                nodes.tick();
                dispatcher.dispatch();
                while (!loop.isEmpty()) {
                    loop.remove().run();
                }
            }
        }
    }

    /** Ends the program, and lists the sends with a late reading that it had taken a second or more before their close. */
    List<String> refusedOnTime() {
        sources.clear();
        turnMs = STEP_MS;
        run(15_000);
        List<Send> onTime = sends.stream()
                .filter(send -> send.takenMs + 1_000 <= PlayedCluster.dueMs(StreamSchema.slideOf(send.timeMs)))
                .toList();
        if (onTime.isEmpty()) {
            throw new AssertionError("no send was on time");
        }
        return onTime.stream()
                .filter(send -> send.verdicts.resultNow().count(Verdict.LATE) > 0)
                .map(send -> "of %d, taken at %d, offered at %d"
                        .formatted(
                                send.timeMs - PlayedCluster.START_MS,
                                send.takenMs - PlayedCluster.START_MS,
                                send.offeredMs - PlayedCluster.START_MS))
                .toList();
    }

    long worstDelayMs() {
        long stillOpenMs = cluster.wallMs() - PlayedCluster.dueMs(cluster.delaysMs.lastKey() + 1);
        return cluster.delaysMs.values().stream().reduce(stillOpenMs, Math::max);
    }

    @Override
    public void close() {
        threads.values().forEach(ExecutorService::shutdown);
    }
}
