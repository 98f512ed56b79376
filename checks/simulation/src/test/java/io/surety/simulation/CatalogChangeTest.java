package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Applied;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.api.Ticket;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that is answered holds at every node that still saves or serves, whichever links are cut. */
class CatalogChangeTest {
    private static final String STREAM = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 3s
                ahead: 2s
                %s
            """;
    private static final String TASK = """
            tasks:
              middle:
                sql: SELECT MEDIAN(load) AS m FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '20' SECOND) GROUP BY window_end
                contract: {%s}
            """;
    private static final String EXACT = "quality: exact, ceiling: 4s";
    private static final String EARLY = "quality: {rank_error: 0.5}, ceiling: 1s";
    private static final List<Integer> CONTROL = List.of(0, 1, 2);

    private SimulatedCluster cluster;
    private Simulation simulation;
    private long homes;

    @ParameterizedTest
    @ValueSource(strings = {"wall", "manual"})
    void nodesThatAreCutOffSaveNothingOnceADeletionIsAnswered(String clock) {
        start(5);
        StreamRoute old = create(0, clock);
        cut(CONTROL, List.of(3, 4));
        simulation.runFor(350);

        simulation.await(gateway(0).deleteStream("readings"));

        assertThat(savedOf(send(4, old, 40))).isZero();
        assertThatThrownBy(() -> simulation.await(gateway(4).route("readings"))).hasMessageContaining("cut off");
    }

    @Test
    void aChangeThatOnlyAMinorityHasHeardOfIsNotAnswered() {
        start(5);
        StreamRoute old = create(0, "wall");
        int controller = controller();
        List<Integer> minority = List.of(controller, (controller + 1) % 3);
        Ticket ticket = ticket();
        cut(minority, allBut(minority));

        assertUnavailable(gateway(controller).deleteStream("readings", ticket));
        assertThat(savedOf(send(4, old, 40))).isPositive();

        simulation.network().healAll();
        cluster.awaitServing();
        assertThatThrownBy(() -> simulation.await(gateway(4).deleteStream("readings")))
                .hasMessageContaining("there is no stream");
        assertThat(savedOf(send(4, old, 40))).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"wall", "manual"})
    void aNodeWithNoLinkToTheControlNodesTakesUpARecreatedStream(String clock) {
        start(7);
        StreamRoute old = create(0, clock);
        cut(CONTROL, List.of(6));
        simulation.runFor(2_000);

        simulation.await(gateway(0).deleteStream("readings"));
        assertThat(savedOf(send(6, old, 40))).isZero();
        StreamRoute recreated = create(0, clock);
        simulation.runFor(500);

        assertThat(simulation.await(gateway(6).route("readings")).id()).isEqualTo(recreated.id());
        assertThat(savedOf(send(6, recreated, 40))).isEqualTo(40);
    }

    @Test
    void bothEndsOfABridgeTakeUpARecreatedStream() {
        start(7);
        create(0, "wall");
        cut(CONTROL, List.of(4, 5, 6));
        simulation.runFor(2_000);

        simulation.await(gateway(0).deleteStream("readings"));
        StreamRoute recreated = create(5, "wall");

        for (int node = 0; node < cluster.size(); node++) {
            assertThat(simulation.await(gateway(node).route("readings")).id()).isEqualTo(recreated.id());
            assertThat(savedOf(send(node, recreated, 40))).as("node %d", node).isEqualTo(40);
        }
    }

    @Test
    void aDeletedTaskGivesNoMoreResultsAtANodeThatIsCutOff() {
        start(3);
        apply(0, STREAM.formatted("") + TASK.formatted(EXACT));
        simulation.runFor(10_000);
        int other = (controller() + 1) % 3;
        Subscription subscription =
                simulation.await(gateway(other).subscribe("middle", query(0, simulation.nowMs() / 1000 + 60)));
        int controller = controller();
        cut(List.of(other), allBut(List.of(other)));
        simulation.runFor(350);

        simulation.await(gateway(controller).deleteTask("middle"));

        assertUnavailable(subscription.next());
    }

    @Test
    void savingNeedsNoControlGroup() {
        start(7);
        StreamRoute route = create(0, "wall");
        cluster.machine(0).kill();
        cluster.machine(1).kill();
        simulation.runFor(5_000);
        int before = savedOf(send(6, route, 40));

        simulation.runFor(90_000);

        assertThat(savedOf(send(6, route, 40))).isPositive();
        assertThat(before).isPositive();
    }

    @Test
    void aLoweredRateHoldsFromTheNamedSlideAtNodesWithNoLinkToTheControlNodes() {
        start(7);
        StreamRoute route = create(0, "wall\n    max_rate: 100000");
        cut(CONTROL, List.of(4, 5, 6));
        simulation.runFor(2_000);

        long from = fromSlide(apply(3, STREAM.formatted("max_rate: 20")));
        simulation.runFor(from * 1000 - 1000 - simulation.nowMs());

        assertThat(savedOf(send(6, route, 400))).isBetween(1, 20);
    }

    /** The majority goes on by the old limit, so no bound may rest on the new one for those slides. */
    @Test
    void aRateThatAMinorityLoweredBreaksNoBound() {
        start(5);
        apply(0, STREAM.formatted("max_rate: 5000") + TASK.formatted(EARLY));
        StreamRoute route = simulation.await(gateway(4).route("readings"));
        simulation.runFor(2_000);
        long first = simulation.nowMs() / 1000;
        int controller = controller();
        List<Integer> minority = List.of(controller, (controller + 1) % 3);
        Ticket ticket = ticket();
        cut(minority, allBut(minority));
        var _ = gateway(controller).apply(compile(STREAM.formatted("max_rate: 20")), false, ticket);
        for (int second = 0; second < 20; second++) {
            var _ = send(4, route, 400);
            simulation.runFor(1_000);
            if (second == 10) {
                simulation.network().healAll();
            }
            simulation.requireNoHalt();
        }

        apply(4, STREAM.formatted("max_rate: 20"));
        assertThat(savedOf(send(4, route, 400))).isLessThanOrEqualTo(20);
        assertThat(Results.read(cluster, 4, "middle", query(first, first + 15))).hasSize(16);
    }

    @Test
    void aRateThatAFaultDelaysBeginsExactlyWhereTheReplySays() {
        start(5);
        StreamRoute route = create(0, "wall\n    max_rate: 5000");
        cut(CONTROL, List.of(3, 4));
        var reply = gateway(0).apply(compile(STREAM.formatted("max_rate: 20")), false);
        simulation.schedule(6_000, simulation.network()::healAll);
        Map<Long, List<CompletableFuture<Verdicts>>> sent = new TreeMap<>();
        for (int second = 0; second < 12; second++) {
            sent.put(StreamSchema.slideOf(simulation.nowMs()), send(0, route, 400));
            simulation.runFor(1_000);
        }

        Applied.Change change = simulation.await(reply).streams().getFirst();

        sent.forEach((slide, verdicts) -> {
            if (slide < change.fromSlide()) {
                assertThat(count(Verdict.OVER_RATE, verdicts)).isZero();
            } else {
                assertThat(savedOf(verdicts)).isBetween(1, 20);
            }
        });
    }

    @Test
    void aRateThatNoFaultDelaysBeginsExactlyAtTheNamedSlide() {
        start(3);
        StreamRoute route = create(0, "wall\n    max_rate: 100000");

        long from = fromSlide(apply(1, STREAM.formatted("max_rate: 20")));

        simulation.runFor(from * 1000 - 1_500 - simulation.nowMs());
        assertThat(savedOf(send(2, route, 400))).isEqualTo(400);
        simulation.runFor(1_000);
        assertThat(savedOf(send(2, route, 400))).isBetween(16, 20);
    }

    /** From 24 nodes a change is prepared on the controller's loop, while results go on. */
    @Test
    void aContractHoldsFromTheNamedSlideThoughItsCommitIsSlow() {
        start(24);
        apply(0, STREAM.formatted("max_rate: 50") + TASK.formatted(EARLY));
        StreamRoute route = simulation.await(gateway(0).route("readings"));
        sendEverySecond(route, 20);
        simulation.runFor(12_000);
        int controller = controller();

        cluster.machine(controller).stallController(2_900);
        long from = Objects.requireNonNull(apply(controller, STREAM.formatted("max_rate: 50") + TASK.formatted(EXACT))
                .tasks()
                .getFirst()
                .fromSlide());

        assertThat(Results.read(cluster, 0, "middle", query(from - 3, from + 1)))
                .map(result -> result.at("/quality/level").asString())
                .startsWith("approximate")
                .endsWith("exact", "exact");
    }

    @Test
    void aNodeAtEitherEndOfAnyCutLinkAnswersSendsAndResends() {
        start(5);
        StreamRoute route = create(0, "wall");
        for (int one = 0; one < cluster.size(); one++) {
            for (int other = 0; other < one; other++) {
                cut(List.of(one), List.of(other));
                simulation.runFor(1_500);
                for (int node : List.of(one, other)) {
                    ReadingBatch batch = batchOf(route, 40);
                    assertThat(List.of(
                                    count(Verdict.SAVED, send(node, route, batch)),
                                    count(Verdict.DUPLICATE, send(node, route, batch))))
                            .as("at node %d, with no link between %d and %d", node, one, other)
                            .containsOnly(40);
                }
                simulation.network().healAll();
                simulation.runFor(1_000);
            }
        }
    }

    @Test
    void anApplyWhoseFirstReplyIsLostSaysWhatItDid() {
        start(5);
        apply(0, STREAM.formatted("max_rate: 5000"));

        Applied applied = withFirstReplyLost(
                gateway(4).apply(compile(STREAM.formatted("max_rate: 20") + TASK.formatted(EXACT)), false, ticket()));

        assertThat(applied.streams().getFirst().action()).isEqualTo("updated");
        assertThat(applied.streams().getFirst().fromSlide()).isNotNull();
        assertThat(applied.tasks().getFirst().action()).isEqualTo("created");
        assertThat(applied.tasks().getFirst().fromSlide()).isNotNull();
        assertThat(apply(4, STREAM.formatted("max_rate: 20")).streams())
                .containsExactly(new Applied.Change("readings", "unchanged", fromSlide(applied)));
    }

    @Test
    void aDeletionWhoseFirstReplyIsLostSucceeds() {
        start(5);
        apply(0, STREAM.formatted(""));
        CompletableFuture<Void> deleted = gateway(4).deleteStream("readings", ticket());
        boolean[] asked = {false};
        simulation
                .network()
                .eavesdrop((_, message) ->
                        asked[0] |= new String(message, StandardCharsets.ISO_8859_1).contains("delete-stream"));
        assertThat(simulation.runUntil(() -> asked[0], 1_000)).isTrue();

        withFirstReplyLost(deleted);

        assertThat(simulation.await(gateway(4).manifest()).streams()).isEmpty();
    }

    @Test
    void aLateCopyOfARefusedDeletionDeletesNothing() {
        start(5);
        apply(0, STREAM.formatted("") + TASK.formatted(EXACT));

        Runnable deliver = refuseWithFirstCopyHeldUp("delete-stream", gateway(4).deleteStream("readings"));
        simulation.await(gateway(4).deleteTask("middle"));
        deliver.run();

        assertThat(simulation.await(gateway(4).manifest()).streams()).hasSize(1);
    }

    @Test
    void aLateCopyOfARefusedManifestCreatesNothing() {
        start(5);
        apply(0, STREAM.formatted(""));

        Runnable deliver = refuseWithFirstCopyHeldUp(
                "apply", gateway(4).apply(compile(STREAM.formatted("clock: manual")), false, ticket()));
        simulation.await(gateway(4).deleteStream("readings"));
        deliver.run();

        assertThat(simulation.await(gateway(4).manifest()).streams()).isEmpty();
    }

    /** For a request that node 4 is making. Returns what delivers that copy after all, as TCP would. */
    private Runnable refuseWithFirstCopyHeldUp(String method, CompletableFuture<?> request) {
        List<Runnable> copies = new ArrayList<>();
        simulation.network().eavesdrop((address, message) -> {
            if (copies.isEmpty() && new String(message, StandardCharsets.ISO_8859_1).contains(method)) {
                copies.add(() -> simulation.network().forge(address, message));
                simulation.network().cut(cluster.machine(4).address(), address);
            }
        });
        assertThatThrownBy(() -> simulation.await(request))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT));
        simulation.network().healAll();
        return () -> {
            copies.getFirst().run();
            simulation.runFor(1_000);
        };
    }

    private void start(int nodes) {
        cluster = new SimulatedCluster(1, nodes);
        simulation = cluster.simulation();
    }

    private Gateway gateway(int node) {
        return cluster.gateway(node);
    }

    private Ticket ticket() {
        return simulation.await(gateway(4).ticket());
    }

    private int controller() {
        return Integer.parseInt(
                        Objects.requireNonNull(cluster.status(0).controller()).substring(1))
                - 1;
    }

    private List<Integer> allBut(List<Integer> some) {
        return IntStream.range(0, cluster.size())
                .filter(node -> !some.contains(node))
                .boxed()
                .toList();
    }

    private void cut(List<Integer> some, List<Integer> others) {
        cutOneWay(some, others);
        cutOneWay(others, some);
    }

    private void cutOneWay(List<Integer> senders, List<Integer> receivers) {
        senders.forEach(from -> receivers.forEach(to -> simulation
                .network()
                .cut(cluster.machine(from).address(), cluster.machine(to).address())));
    }

    /** For a request that node 4 is making. */
    private <T> T withFirstReplyLost(CompletableFuture<T> request) {
        cutOneWay(CONTROL, List.of(4));
        simulation.runFor(500);
        simulation.network().healAll();
        return simulation.await(request);
    }

    private static Manifest compile(String manifest) {
        return ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of()));
    }

    private Applied apply(int node, String manifest) {
        return simulation.await(gateway(node).apply(compile(manifest), false));
    }

    private static long fromSlide(Applied applied) {
        return Objects.requireNonNull(applied.streams().getFirst().fromSlide());
    }

    private StreamRoute create(int node, String clock) {
        apply(node, STREAM.formatted("clock: " + clock));
        if (clock.equals("manual")) {
            // Readings of the next few seconds are neither late nor in the future.
            simulation.await(gateway(node).advanceClock("readings", simulation.nowMs() + 2_500));
        }
        return simulation.await(gateway(node).route("readings"));
    }

    private static ResultQuery query(long from, long until) {
        return new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
    }

    private List<CompletableFuture<Verdicts>> send(int node, StreamRoute route, int readings) {
        return send(node, route, batchOf(route, readings));
    }

    /** A reading of the present moment from each of so many new homes. */
    private ReadingBatch batchOf(StreamRoute route, int readings) {
        ReadingBatch batch = new ReadingBatch(route.schema(), readings);
        for (int row = 0; row < readings; row++) {
            batch.addRow();
            batch.longs(0)[row] = simulation.nowMs();
            batch.longs(1)[row] = ++homes;
            batch.longs(2)[row] = homes;
        }
        return batch;
    }

    private List<CompletableFuture<Verdicts>> send(int node, StreamRoute route, ReadingBatch batch) {
        return route.split(batch).stream()
                .map(part -> gateway(node)
                        .ingest(route.id(), part.partition(), part.readings().encode()))
                .toList();
    }

    private void sendEverySecond(StreamRoute route, int seconds) {
        IntStream.range(0, seconds).forEach(second -> simulation.schedule(second * 1_000L, () -> send(0, route, 40)));
    }

    private int savedOf(List<CompletableFuture<Verdicts>> replies) {
        return count(Verdict.SAVED, replies);
    }

    private int count(Verdict verdict, List<CompletableFuture<Verdicts>> replies) {
        return replies.stream()
                .mapToInt(reply ->
                        simulation.await(reply.handle((verdicts, _) -> verdicts == null ? 0 : verdicts.count(verdict))))
                .sum();
    }

    private void assertUnavailable(CompletableFuture<?> request) {
        assertThatThrownBy(() -> simulation.await(request))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
}
