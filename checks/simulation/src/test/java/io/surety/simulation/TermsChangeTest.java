package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.StreamsView;
import io.surety.api.Waited;
import io.surety.platform.sim.NetworkConditions;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SentBackException;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Verdicts stay true while a stream's terms change and its clock moves. */
class TermsChangeTest {
    private static final long T_MS = 1_700_000_000_000L;
    private static final String MANIFEST = """
            streams:
              readings:
                {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], ahead: 2s, %s}
            tasks:
              total:
                sql: SELECT home, COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, home
                contract: {quality: exact, ceiling: %s}
            """;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation();

    @Test
    void aChangeThatIsSentAgainNamesItsSlideAgain() {
        assertThat(apply("lateness: 1s", "2s").streams().getFirst().action()).isEqualTo("created");
        simulation.runFor(5_000);
        Applied first = apply("lateness: 1s, max_rate: 20", "3s");
        simulation.runFor(20_000);

        Applied again = apply("lateness: 1s, max_rate: 20", "3s");

        assertThat(again.streams()).containsExactly(new Applied.Change("readings", "unchanged", fromSlide(first)));
        assertThat(again.tasks())
                .containsExactly(new Applied.Change(
                        "total", "unchanged", first.tasks().getFirst().fromSlide()));
    }

    @Test
    void aShorterLatenessHoldsFromTheNamedSlideAndTheWaitForEarlierOnesIsNoOverload() {
        apply("lateness: 60s", "62s");
        simulation.runFor(70_000);
        long from = fromSlide(apply("lateness: 1s", "3s"));
        simulation.runFor((from + 5) * 1000 - simulation.nowMs());

        assertThat(verdictOf(0, (from - 1) * 1000, 1)).isEqualTo(Verdict.LATE);
        assertThat(verdictOf(0, (from - 1) * 1000 - 1, 1)).isEqualTo(Verdict.SAVED);
        simulation.runFor(70_000);
        assertThat(Results.read(cluster, 0, "total", query(from + 10))
                        .getFirst()
                        .at("/quality/cause")
                        .asString())
                .startsWith("waited for its window to close");
        assertThat(cluster.status(0).decisions())
                .map(ClusterStatus.Decision::action)
                .noneMatch(action -> action.contains("overload"));
    }

    @Test
    void aSlideClosesOnceThoseOfALongerLatenessHave() {
        apply("clock: manual, lateness: 1h", "2h");
        advance(T_MS);
        long from = fromSlide(apply("clock: manual, lateness: 2s", "2h"));

        advance((from - 1 + 3_600) * 1000);

        assertThat(Results.read(cluster, 0, "total", query(from + 100))).hasSize(1);
    }

    @Test
    void leavingOutRememberDeletesNoReadingsUnasked() {
        String stream = "clock: manual, lateness: 1s, partitions: 1";
        apply(stream + ", remember: 7d", "2s");
        advance(T_MS);
        assertThat(verdictOf(0, T_MS, 1)).isEqualTo(Verdict.SAVED);
        advance(T_MS + 86_400_000);

        assertThatThrownBy(() -> apply(stream, "2s")).hasMessageContaining("`remember` falls from 7d to 10m");
        assertThat(apply(stream + ", remember: 2d", "2s").givesUp()).isEmpty();
        assertThat(apply(stream + ", retain: 2d", "2s").givesUp()).isEmpty();
    }

    @Test
    void aChildAdmitsThatItsParentMayHaveSavedWhatIsForgotten() {
        String stream = "clock: manual, lateness: 1s, remember: %s, partitions: %d";
        apply(stream.formatted("10m", 1), "2s");
        advance(T_MS);
        assertThat(verdictOf(0, T_MS, 1)).isEqualTo(Verdict.SAVED);
        apply(stream.formatted("5s", 1), "2s");
        advance(T_MS + 200_000);
        simulation.runFor(20_000);
        apply(stream.formatted("10m", 2), "2s");
        simulation.runFor(20_000);
        advance(T_MS + 220_000);
        simulation.runFor(5_000);

        assertThat(simulation.await(send(0, route(), T_MS, 1)).runs())
                .singleElement()
                .matches(Verdicts.Run::forgotten);
    }

    @Test
    void noResendIsToldFutureByAPartitionThatHasNotHeardOfTheTime() {
        apply("clock: manual, lateness: 1s, partitions: 6", "2s");
        advance(T_MS);
        simulation.runFor(3_000);
        StreamRoute route = route();
        int controller = Integer.parseInt(
                        Objects.requireNonNull(cluster.status(0).controller()).substring(1))
                - 1;
        int behind = (controller + 1) % 3;
        simulation
                .network()
                .cut(
                        cluster.machine(controller).address(),
                        cluster.machine(behind).address());
        var _ = gateway(controller).advanceClock("readings", T_MS + 3_000);
        simulation.runFor(30);
        List<CompletableFuture<Boolean>> toldFuture = new ArrayList<>();
        for (int home = 0; home < 30; home++) {
            var _ = send(controller, route, T_MS + 4_500, home);
            toldFuture.add(isFuture(send(behind, route, T_MS + 4_500, home)));
        }
        simulation.runFor(1_000);
        simulation.network().healAll();

        assertThat(toldFuture).noneMatch(simulation::await);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 400})
    void aSendThatWaitedOutAShortPauseDoesNotCountAfterItsResendWasRefusedAsFuture(int pauseMs) {
        apply("lateness: 5s, partitions: 1", "6s");
        simulation.runFor(3_000);
        StreamRoute route = route();
        int paused = follower();
        long wakesAtMs = simulation.nowMs() + pauseMs;
        long timeMs = wakesAtMs + 2_000 - 20;

        cluster.machine(paused).pause(pauseMs);
        assertThat(simulation.await(send((paused + 1) % 3, route, timeMs, 1)).of(0))
                .isEqualTo(Verdict.FUTURE);
        simulation.runFor(wakesAtMs + 10 - simulation.nowMs());
        var _ = send(paused, route, timeMs, 1);
        simulation.runFor(3_000);

        assertNoSendGotThrough(paused, timeMs);
    }

    @Test
    void aSendThatIsHandedBackDoesNotCountAfterItsResendWasRefusedAsFuture() {
        apply("lateness: 5s, partitions: 1", "6s");
        simulation.runFor(3_000);
        StreamRoute route = route();
        int node = follower();
        long timeMs = simulation.nowMs() + 2_150;

        simulation.network().setConditions(new NetworkConditions(250_000, 250_000, 0, 0, 1));
        var _ = send(node, route, timeMs, 1);
        simulation.runFor(1);
        simulation.network().setConditions(NetworkConditions.HEALTHY);
        assertThat(simulation.await(send(leader(), route, timeMs, 1)).of(0)).isEqualTo(Verdict.FUTURE);
        simulation.runFor(3_000);

        assertNoSendGotThrough(node, timeMs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSendThatWaitedInARunningNodeDoesNotCountAfterItsResendWasRefusedAsFuture(boolean whole) {
        apply("lateness: 5s, partitions: 1", "6s");
        simulation.runFor(3_000);
        StreamRoute route = route();
        long timeMs = simulation.nowMs() + 2_150;
        Waited waited = new Waited.InNode(gateway(0).streams(), whole);
        assertThat(verdictOf(1, timeMs, 1)).isEqualTo(Verdict.FUTURE);
        simulation.runFor(300);

        var first = gateway(0).ingest(route.id(), 0, batchOf(route, timeMs, 1).encode(), waited);

        assertThat(simulation.await(isFuture(first))).isEqualTo(whole);
        assertNoSendGotThrough(0, timeMs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lateness: 20s", "lateness: 20s, clock: manual"})
    void aHeldUpSendThatCarriesASightingDoesNotCountAfterItsResendWasRefusedAsFuture(String fields) {
        apply(fields, "21s");
        boolean manual = fields.contains("manual");
        long timeMs = simulation.nowMs() + 4_000;
        if (manual) {
            advance(simulation.nowMs());
        }
        Waited sent = new Waited.OnTheWay(sighting(), true);
        assertThat(verdictOf(1, timeMs, 1)).isEqualTo(Verdict.FUTURE);
        simulation.runFor(10_000);
        if (manual) {
            advance(simulation.nowMs());
        }

        simulation.await(isFuture(send(timeMs, 1, sent)));

        assertThat(simulation.await(send(timeMs + 1_000, 1, sent)).of(0))
                .as("a row of a second that has had no refusal")
                .isEqualTo(Verdict.SAVED);
        assertThat(simulation
                        .await(send(timeMs, 1, new Waited.OnTheWay(sighting(), true)))
                        .of(0))
                .as("a new send, which finds that the held-up one has not counted")
                .isEqualTo(Verdict.SAVED);
    }

    @Test
    void aRowWhoseTimeCameOnItsWayIsRefusedAndNotSentBackIfItsSightingIsFresh() {
        apply("lateness: 20s", "21s");
        long timeMs = simulation.nowMs() + 2_200;
        Waited sent = new Waited.OnTheWay(sighting(), true);
        assertThat(verdictOf(1, timeMs, 1)).isEqualTo(Verdict.FUTURE);
        simulation.runFor(1_000);

        assertThat(simulation.await(send(timeMs, 1, sent)).of(0)).isEqualTo(Verdict.FUTURE);
    }

    @Test
    void soIsOneThatAManualClockReachedOnItsWay() {
        apply("lateness: 20s, clock: manual", "21s");
        advance(T_MS);
        Waited sent = new Waited.OnTheWay(sighting(), true);
        assertThat(verdictOf(1, T_MS + 2_200, 2)).isEqualTo(Verdict.FUTURE);
        advance(T_MS + 10_000);

        assertThat(simulation.await(send(T_MS + 2_200, 2, sent)).of(0)).isEqualTo(Verdict.FUTURE);
    }

    @Test
    void aHeldUpSendDoesNotCountAfterAShorterAheadHasRefusedItsResend() {
        apply("lateness: 20s", "21s");
        simulation.await(gateway(0).apply(compile(MANIFEST.replace("2s", "60s"), "lateness: 20s", "21s"), false));
        long timeMs = simulation.nowMs() + 50_000;
        Waited sent = new Waited.OnTheWay(sighting(), false);
        apply("lateness: 20s", "21s");
        assertThat(verdictOf(1, timeMs, 1)).isEqualTo(Verdict.FUTURE);
        simulation.runFor(timeMs - simulation.nowMs());

        simulation.await(isFuture(send(timeMs, 1, sent)));

        assertNoSendGotThrough(1, timeMs);
    }

    /** The row has not even been sent back yet, so its send's date alone has stopped it. */
    private void assertNoSendGotThrough(int node, long timeMs) {
        assertThatThrownBy(() -> verdictOf(node, timeMs, 1)).isInstanceOf(SentBackException.class);
        assertThat(verdictOf(node, timeMs, 1)).isEqualTo(Verdict.SAVED);
    }

    private Sighting sighting() {
        return gateway(0).streams().sighting(route().id());
    }

    private CompletableFuture<Verdicts> send(long timeMs, long home, Waited waited) {
        StreamRoute route = route();
        ReadingBatch batch = batchOf(route, timeMs, home);
        return gateway(0).ingest(route.id(), route.split(batch).getFirst().partition(), batch.encode(), waited);
    }

    /** It may as well be an honest resend, which the next try saves. */
    @ParameterizedTest
    @ValueSource(strings = {"nothing", "a restart", "a split"})
    void aSendThatTheNetworkHeldUpDoesNotCountAfterItsResendWasRefusedAsFuture(String meanwhile) {
        apply("lateness: 5s, partitions: 1", "6s");
        long timeMs = simulation.nowMs() + 40_000;
        assertThat(verdictOf(1, timeMs, 1)).isEqualTo(Verdict.FUTURE);
        assertThat(verdictOf(1, timeMs, 2)).isEqualTo(Verdict.FUTURE);
        assertThat(verdictOf(1, simulation.nowMs(), 2))
                .as("its key has an id now")
                .isEqualTo(Verdict.SAVED);
        if (meanwhile.equals("a split")) {
            apply("lateness: 5s, partitions: 4", "6s");
        }
        for (int node = 0; node < 3 && meanwhile.equals("a restart"); node++) {
            cluster.machine(node).kill();
            cluster.restart(node);
        }
        simulation.runFor(timeMs - simulation.nowMs());
        assertThat(route().partitions()).hasSize(meanwhile.equals("a split") ? 4 : 1);

        assertThat(verdictOf(0, timeMs, 3)).as("another key of that second").isEqualTo(Verdict.SAVED);
        assertThatThrownBy(() -> verdictOf(0, timeMs, 1)).isInstanceOf(SentBackException.class);
        assertThatThrownBy(() -> verdictOf(0, timeMs, 2)).isInstanceOf(SentBackException.class);
        assertThat(verdictOf(2, timeMs, 2)).isEqualTo(Verdict.SAVED);
        simulation.runFor(10_000);
        assertThat(resultAt(StreamSchema.slideOf(timeMs)).get("rows"))
                .map(row -> row.get(0).asInt())
                .containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void norIfItsNodeLosesTheReplyAndTriesAgain() {
        apply("lateness: 20s, partitions: 1", "21s");
        long timeMs = simulation.nowMs() + 4_000;
        assertThat(verdictOf(1, timeMs, 1)).isEqualTo(Verdict.FUTURE);
        simulation.runFor(4_000);
        StreamRoute route = route();
        int node = follower();

        simulation
                .network()
                .cut(cluster.machine(leader()).address(), cluster.machine(node).address());
        var _ = send(node, route, timeMs, 1);
        simulation.runFor(50);
        cluster.machine((node + 1) % 3).kill();
        simulation.network().healAll();
        simulation.runFor(5_000);

        assertThat(simulation.await(send(node, route, timeMs, 1)).of(0)).isEqualTo(Verdict.SAVED);
    }

    @Test
    void norBehindAnotherRowOrACopyOfItself() {
        apply("lateness: 5s, partitions: 1", "6s");
        long timeMs = simulation.nowMs() + 4_000;
        assertThat(verdictOf(1, simulation.nowMs(), 1)).isEqualTo(Verdict.SAVED);
        assertThat(verdictOf(1, timeMs, 1)).isEqualTo(Verdict.FUTURE);
        simulation.runFor(4_000);
        ReadingBatch batch = batchOf(route(), timeMs, 2);
        batch.addRow(batchOf(route(), timeMs, 1), 0);
        batch.addRow(batchOf(route(), timeMs, 1), 0);

        assertThatThrownBy(() -> simulation.await(gateway(0).ingest(route().id(), 0, batch.encode())))
                .isInstanceOfSatisfying(
                        SentBackException.class,
                        sentBack -> assertThat(sentBack.rows()).containsExactly(1, 2));
    }

    @Test
    void noCopyWithAnOldTicketCountsAndANewTicketSavesAtOnce() {
        apply("lateness: 20s", "21s");
        long timeMs = simulation.nowMs() + 4_000;
        Waited ticket = new Waited.SinceTicket(sighting());
        assertThat(simulation.await(send(timeMs, 1, ticket)).of(0)).isEqualTo(Verdict.FUTURE);
        simulation.runFor(10_000);

        for (int copy = 0; copy < 3; copy++) {
            assertThatThrownBy(() -> simulation.await(send(timeMs, 1, ticket)))
                    .isInstanceOfSatisfying(
                            SuretyException.class,
                            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.STALE_TICKET));
        }
        assertThat(simulation
                        .await(send(timeMs, 1, new Waited.SinceTicket(sighting())))
                        .of(0))
                .isEqualTo(Verdict.SAVED);
    }

    /** Its resend would wait as long, so it needs verdicts and not a 503. */
    @Test
    void aLargeRequestWithARowInEveryMillisecondIsJudgedByTheWallClockAtItsArrival() {
        apply("lateness: 20s, partitions: 1", "21s");
        simulation.runFor(3_013);
        StreamRoute route = route();
        ReadingBatch batch = new ReadingBatch(route.schema(), 5_000);
        while (batch.size() < 5_000) {
            batch.addRow(batchOf(route, simulation.nowMs() + batch.size(), 1), 0);
        }
        simulation.await(gateway(1)
                .ingest(
                        route.id(),
                        0,
                        batchOf(route, simulation.nowMs() + 2_100, 2).encode()));
        simulation.await(gateway(1)
                .ingest(
                        route.id(),
                        0,
                        batchOf(route, simulation.nowMs() + 3_100, 2).encode()));
        simulation.runFor(100);
        StreamsView arrival = gateway(0).streams();
        simulation.runFor(700);

        Verdicts verdicts =
                simulation.await(gateway(0).ingest(route.id(), 0, batch.encode(), new Waited.InNode(arrival, true)));

        int saved = (int) (arrival.clockMs(route.id()) + 2_001 - batch.longs(0)[0]);
        assertThat(verdicts.count(Verdict.SAVED)).isEqualTo(saved);
        assertThat(verdicts.count(Verdict.FUTURE)).isEqualTo(5_000 - saved);
    }

    /** The node has just been paused, or its view of a manual clock may be old. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLargeRequestIsSentAgainIfTheClockAtItsArrivalIsInDoubt(boolean manual) {
        apply("lateness: 20s, partitions: 1" + (manual ? ", clock: manual" : ""), "21s");
        simulation.runFor(3_000);
        long timeMs = simulation.nowMs() + 2_500;
        if (manual) {
            advance(timeMs - 2_500);
        }
        assertThat(verdictOf(1, timeMs, 1)).isEqualTo(Verdict.FUTURE);
        if (!manual) {
            cluster.machine(0).pause(1_000);
            simulation.runFor(1_010);
        }
        Waited waited = new Waited.InNode(gateway(0).streams(), true);
        simulation.runFor(3_000);
        if (manual) {
            advance(timeMs);
        }

        assertThatThrownBy(() -> simulation.await(send(timeMs, 1, waited))).hasMessageContaining("held up");
        assertNoSendGotThrough(0, timeMs);
    }

    @Test
    void resultsFromTheSlideOfAShorterLatenessWaitOnlyForEarlierOnesAndSaySo() {
        apply("lateness: 60s", "62s");
        long from = fromSlide(apply("lateness: 1s", "3s"));
        long lastOldClosesMs = (from - 1 + 60) * 1000;
        simulation.runFor(lastOldClosesMs - 500 - simulation.nowMs());
        assertThat(verdictOf(0, (from - 1) * 1000 - 1, 1)).isEqualTo(Verdict.SAVED);
        assertThat(verdictOf(0, from * 1000 - 1, 1)).isEqualTo(Verdict.LATE);
        simulation.runFor(10_000);

        assertThat(resultAt(from - 1).get("slide_readings").asLong()).isEqualTo(1);
        for (long slide = from; slide < from + 64; slide++) {
            JsonNode result = resultAt(slide);
            long decidedAtMs = Math.round(result.get("decided_at").asDouble() * 1000);
            long earliestMs = Math.max(lastOldClosesMs, slide * 1000 + 1_000);
            assertThat(decidedAtMs).isBetween(earliestMs, earliestMs + 2_000);
            boolean delayed = decidedAtMs > slide * 1000 + 3_000;
            assertThat(result.at("/quality/delayed").asBoolean()).isEqualTo(delayed);
            assertThat(result.at("/quality/cause").asString("").contains("its window to close"))
                    .isEqualTo(delayed);
        }
    }

    private JsonNode resultAt(long slide) {
        return Results.read(cluster, 0, "total", query(slide)).getFirst();
    }

    private int leader() {
        String id =
                cluster.status(0).streams().getFirst().partitions().getFirst().leader();
        return Integer.parseInt(Objects.requireNonNull(id).substring(1)) - 1;
    }

    private int follower() {
        return (leader() + 2) % 3;
    }

    private static CompletableFuture<Boolean> isFuture(CompletableFuture<Verdicts> reply) {
        return reply.handle((verdicts, _) -> verdicts != null && verdicts.of(0) == Verdict.FUTURE);
    }

    private Gateway gateway(int node) {
        return cluster.gateway(node);
    }

    private Applied apply(String fields, String ceiling) {
        return simulation.await(gateway(0).apply(compile(MANIFEST, fields, ceiling), false));
    }

    private static Manifest compile(String manifest, String fields, String ceiling) {
        return ManifestCompiler.compile(manifest.formatted(fields, ceiling), new Manifest(List.of(), List.of()));
    }

    private static long fromSlide(Applied applied) {
        return Objects.requireNonNull(applied.streams().getFirst().fromSlide());
    }

    private void advance(long nowMs) {
        simulation.await(gateway(0).advanceClock("readings", nowMs));
    }

    private StreamRoute route() {
        return simulation.await(gateway(0).route("readings"));
    }

    private Verdict verdictOf(int node, long timeMs, long home) {
        return simulation.await(send(node, route(), timeMs, home)).of(0);
    }

    private CompletableFuture<Verdicts> send(int node, StreamRoute route, long timeMs, long home) {
        ReadingBatch batch = batchOf(route, timeMs, home);
        return gateway(node).ingest(route.id(), route.split(batch).getFirst().partition(), batch.encode());
    }

    private static ReadingBatch batchOf(StreamRoute route, long timeMs, long home) {
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        batch.longs(0)[batch.addRow()] = timeMs;
        batch.longs(1)[0] = home;
        return batch;
    }

    private static ResultQuery query(long slide) {
        return new ResultQuery(slide, slide, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
    }
}
