package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Runs every {@link MixedQuery} at once while nodes fail, and recomputes each result that any node serves. */
class QueryMixTest {
    private static final long T = 1_700_000_000;
    private static final int SECONDS = 80;
    private static final int HOMES = 8;
    private static final int PLUGS = 3;
    private static final int NODES = 3;
    private static final long CALL_TIMEOUT_MS = 2_000;
    private static final String STREAM = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}
                time: ts
                key: [home, plug]
                lateness: 2s
                clock: manual
            tasks:
            """;

    private enum Fault {
        KILL,
        POWER_LOSS,
        PAUSE,
        EMPTIED_DISK,
        POWER_LOSS_EVERYWHERE
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("mix.seeds", 3));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyResultIsExactThroughFaults(long seed) {
        Run run = new Run(seed);
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        for (long second = T; second < T + SECONDS; ) {
            second = run.send(second, run.random.nextInt(4, 10));
            if (!faults.isEmpty()) {
                run.strike(faults.remove(run.random.nextInt(faults.size())));
                second = run.send(second, run.random.nextInt(3, 8));
                run.recover();
            }
        }
        assertThat(faults).isEmpty();
        for (MixedQuery query : MixedQuery.values()) {
            IntStream.range(0, NODES).forEach(node -> run.check(query, node));
        }
        run.simulation.requireNoHalt();
    }

    private static final class Run {
        final SimulatedCluster cluster;
        final Simulation simulation;
        final RandomGenerator random;
        final StreamModel model = new StreamModel(2_000);
        final StreamRoute route;

        Run(long seed) {
            cluster = new SimulatedCluster(seed, NODES);
            simulation = cluster.simulation();
            random = simulation.random();
            StringBuilder manifest = new StringBuilder(STREAM);
            for (MixedQuery query : MixedQuery.values()) {
                manifest.append("  %s:\n    sql: %s\n    contract: {quality: exact, ceiling: 6s}\n"
                        .formatted(query.task(), query.sql()));
            }
            simulation.await(cluster.gateway(0)
                    .apply(ManifestCompiler.compile(manifest.toString(), new Manifest(List.of(), List.of())), false));
            route = simulation.await(cluster.gateway(0).route("readings"));
            advanceClock(T);
        }

        /** The fault lands a moment later, among the next calls and the last slides' work. */
        void strike(Fault fault) {
            int node = random.nextInt(NODES);
            simulation.schedule(random.nextInt(30), () -> {
                switch (fault) {
                    case KILL -> cluster.machine(node).kill();
                    case POWER_LOSS -> cluster.machine(node).powerLoss();
                    case PAUSE -> cluster.machine(node).pause(random.nextLong(500, 8_000));
                    case EMPTIED_DISK -> {
                        cluster.machine(node).kill();
                        cluster.machine(node).disk().wipe();
                    }
                    case POWER_LOSS_EVERYWHERE -> {
                        IntStream.range(0, NODES)
                                .forEach(each -> cluster.machine(each).powerLoss());
                        IntStream.range(0, NODES).forEach(cluster::restart);
                    }
                }
            });
        }

        void recover() {
            simulation.runFor(100);
            simulation.requireNoHalt();
            IntStream.range(0, NODES)
                    .filter(node -> !cluster.machine(node).isUp())
                    .forEach(cluster::restart);
            cluster.awaitServing();
        }

        /** Returns the second after those that it sent. */
        long send(long from, int seconds) {
            for (long second = from; second < from + seconds; second++) {
                for (long home = 0; home < HOMES; home++) {
                    sendHome(home, second);
                }
                advanceClock(second + 1);
            }
            return from + seconds;
        }

        /** Each plug falls silent in turn, some for longer than a window. */
        private void sendHome(long home, long second) {
            ReadingBatch batch = new ReadingBatch(route.schema(), PLUGS);
            int rows = 0;
            for (long plug = 0; plug < PLUGS; plug++) {
                if (plug > 0 && (second + 7 * home) % 60 < 20 * plug) {
                    continue;
                }
                long load = random.nextInt(4) == 0 ? 0 : random.nextLong(-50, 1_000_000);
                long[] cells = {second * 1000, home, plug, load};
                int row = batch.addRow();
                IntStream.range(0, cells.length).forEach(column -> batch.longs(column)[row] = cells[column]);
                model.save(Reading.of(home, plug, second * 1000, load));
                rows++;
            }
            int partition = route.split(batch).getFirst().partition();
            Verdicts verdicts = retry(() -> cluster.gateway(upNode()).ingest(route.id(), partition, batch.encode()));
            assertThat(IntStream.range(0, rows).mapToObj(verdicts::of)).noneMatch(verdict -> verdict.refused());
        }

        private void advanceClock(long second) {
            var _ = retry(() -> cluster.gateway(upNode()).advanceClock("readings", second * 1000));
        }

        private int upNode() {
            int node = random.nextInt(NODES);
            return cluster.machine(node).isUp() ? node : (node + 1) % NODES;
        }

        private <R> R retry(Supplier<CompletableFuture<R>> call) {
            for (int attempt = 0; attempt < 300; attempt++) {
                CompletableFuture<R> answer = call.get();
                if (simulation.runUntil(answer::isDone, CALL_TIMEOUT_MS) && !answer.isCompletedExceptionally()) {
                    return answer.join();
                }
                simulation.runFor(100);
            }
            throw new AssertionError("seed " + simulation.seed() + ": no node answers");
        }

        void check(MixedQuery query, int node) {
            long until = T + SECONDS - 3;
            List<JsonNode> results = Results.read(
                    cluster,
                    node,
                    query.task(),
                    new ResultQuery(T + 1, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
            assertThat(results)
                    .map(result -> result.get("window_end").asLong())
                    .isEqualTo(LongStream.rangeClosed(T + 1, until)
                            .filter(end -> end % query.slideSeconds() == 0)
                            .boxed()
                            .toList());
            assertThat(results).anyMatch(result -> !result.get("rows").isEmpty());
            for (JsonNode result : results) {
                List<List<Double>> rows = result.get("rows")
                        .valueStream()
                        .map(row -> row.valueStream().map(JsonNode::asDouble).toList())
                        .toList();
                assertThat(rows)
                        .as("seed %d, node %d: %s", simulation.seed(), node, result)
                        .containsExactlyInAnyOrderElementsOf(
                                query.recompute(model, result.get("window_end").asLong()));
            }
        }
    }
}
