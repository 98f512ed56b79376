package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A seal closes a manual clock's seconds whatever their lateness. */
class SealTest {
    private static final long START = 1_700_000_000;
    private static final int HOMES = 5;
    private static final String MANIFEST = """
            streams:
              readings:
                {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], ahead: 2s, %s}
            tasks:
              total:
                sql: SELECT COUNT(*) AS n, MEDIAN(load) AS m FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                contract: {quality: exact, ceiling: 2h}
            """;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);

    @Test
    void itClosesTheSecondsUpToItAndNoOthers() {
        apply("clock: manual, lateness: 1h");
        assertThat(move(ClockMove.to(START * 1000)).closed()).isEqualTo(START - 3600);
        assertThat(send(START, 1)).isEqualTo(Verdict.SAVED);

        ClockState sealed = seal(START + 1);

        assertThat(sealed.nowMs()).isEqualTo((START + 1) * 1000);
        assertThat(sealed.closed()).isEqualTo(START + 1);
        assertThat(seal(START - 5)).isEqualTo(sealed);
        assertThat(List.of(send(START, 1), send(START, 2), send(START + 1, 2)))
                .containsExactly(Verdict.DUPLICATE, Verdict.LATE, Verdict.SAVED);
        assertThat(rows(START + 1, START + 1)).containsExactly("[[1,1]]");
    }

    @Test
    void itClosesThoseOfAnEarlierAndLongerLatenessToo() {
        apply("clock: manual, lateness: 1h");
        move(ClockMove.to(START * 1000));
        apply("clock: manual, lateness: 2s");

        assertThat(move(ClockMove.to((START + 200) * 1000)).closed()).isLessThan(START);
        assertThat(seal(START + 100).closed()).isEqualTo(START + 100);
        assertThat(rows(START + 100, START + 100)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", max_rate: 7"})
    void aReplayIsExactThroughASplitACutInTheLatenessAndCrashes(String rate) {
        apply("clock: manual, lateness: 1h, partitions: 2" + rate);
        move(ClockMove.to(START * 1000));
        for (int second = 0; second < 40; second++) {
            for (int home = 1; home <= HOMES; home++) {
                assertThat(send(START + second, home)).isIn(Verdict.SAVED, Verdict.DUPLICATE);
            }
            switch (second) {
                case 5 -> apply("clock: manual, lateness: 1h, partitions: 4" + rate);
                case 10 -> cluster.machine(1).kill();
                case 15 -> cluster.restart(1);
                case 20 -> apply("clock: manual, lateness: 1s, partitions: 4" + rate);
                case 30 -> cluster.machine(2).kill();
                default -> cluster.simulation().runFor(500);
            }
            seal(START + second + 1);
            assertThat(send(START + second, HOMES + 1 + second)).isEqualTo(Verdict.LATE);
        }
        assertThat(cluster.status(0).streams().getFirst().partitions()).hasSizeGreaterThanOrEqualTo(4);
        assertThat(rows(START + 1, START + 40)).hasSize(40).containsOnly("[[5,3]]");
    }

    @Test
    void aSealedStreamGoesLive() {
        long second = cluster.simulation().nowMs() / 1000 - 10;
        apply("clock: manual, lateness: 1h");
        seal(second - 1);
        assertThat(send(second - 1, 1)).isEqualTo(Verdict.SAVED);
        seal(second);
        apply("clock: wall, lateness: 1h");

        assertThat(List.of(send(second - 1, 2), send(second, 2))).containsExactly(Verdict.LATE, Verdict.SAVED);
    }

    @Test
    void onlyTheLatestLoadsAreNamedAndNoneGoesBack() {
        apply("clock: manual, lateness: 1s");
        assertThat(move(new ClockMove(null, null, new ClockMove.Progress(0, 0))))
                .isEqualTo(ClockState.UNSTARTED);
        for (int id = 1; id <= 20; id++) {
            move(new ClockMove(null, START + id, new ClockMove.Progress(id, 50)));
        }
        seal(START + 99);

        assertThat(move(new ClockMove(null, START, new ClockMove.Progress(20, 40)))
                        .loads())
                .hasSize(16)
                .endsWith(new ClockState.Load(20, 50, (START + 20) * 1000, START + 20, false));
    }

    @Test
    void aStartOfAllNodesMayBeARestoreAndInterruptsLoads() {
        apply("clock: manual, lateness: 1s");
        move(new ClockMove(null, START, new ClockMove.Progress(1, 50)));
        List.of(0, 1, 2).forEach(node -> cluster.machine(node).kill());
        List.of(0, 1, 2).forEach(cluster::restart);
        cluster.awaitServing();

        assertThat(seal(START).loads()).singleElement().matches(ClockState.Load::interrupted);
        assertThat(move(new ClockMove(null, null, new ClockMove.Progress(1, 60)))
                        .loads())
                .noneMatch(ClockState.Load::interrupted);
    }

    private void apply(String terms) {
        Manifest manifest = ManifestCompiler.compile(MANIFEST.formatted(terms), new Manifest(List.of(), List.of()));
        insist(gateway -> gateway.apply(manifest, false));
    }

    private ClockState seal(long slide) {
        return move(new ClockMove(null, slide, null));
    }

    private ClockState move(ClockMove move) {
        return insist(gateway -> gateway.ticket().thenCompose(ticket -> gateway.moveClock("readings", move, ticket)));
    }

    private Verdict send(long second, long home) {
        return insist(gateway -> gateway.route("readings").thenCompose(route -> {
                    ReadingBatch batch = new ReadingBatch(route.schema(), 1);
                    batch.longs(0)[batch.addRow()] = second * 1000;
                    batch.longs(1)[0] = home;
                    batch.longs(2)[0] = home;
                    return gateway.ingest(
                            route.id(), route.split(batch).getFirst().partition(), batch.encode());
                }))
                .of(0);
    }

    private <T> T insist(Function<Gateway, CompletableFuture<T>> call) {
        for (int attempt = 0; ; attempt++) {
            CompletableFuture<T> reply = call.apply(cluster.gateway(0));
            if (cluster.simulation().await(reply.handle((_, thrown) -> thrown == null)) || attempt == 50) {
                return reply.join();
            }
            cluster.simulation().runFor(200);
        }
    }

    private List<String> rows(long from, long until) {
        ResultQuery query = new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
        return Results.read(cluster, 0, "total", query).stream()
                .map(result -> result.get("rows").toString())
                .toList();
    }
}
