package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.ResultQuery;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Holds that begin as a partition splits, before its children have reported any rows to a task's root. */
class SplitInHoldTest {
    private static final int HOMES = 400;

    /** No partition has the ten with which one empty second is short. */
    private static final int FEW_HOMES = 9;

    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 3s
                outage: {below: 0.95, lateness: 15m}
                partitions: %d
            tasks:
              homes:
                sql: SELECT home, COUNT(*) AS n FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '2' MINUTE) GROUP BY window_end, home
                contract: {ceiling: 5s, fallback: {min_coverage: 0.5}}
            """;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private int homes = HOMES;
    private BiPredicate<Long, Long> isSilent = (_, _) -> false;
    private long nextSlide = cluster.simulation().nowMs() / 1000 + 1;

    @Test
    void rowsAreStillWithheldWhenAHoldBeginsAtASplitsHandover() {
        LiveCluster live = new LiveCluster(1, 3);
        String task = "outliers fallback: {rank_error: 0.45, min_coverage: 0.5}";
        live.streamField = "outage: {below: 0.95, lateness: 15m}\n    max_rate: 120";
        live.start(task);
        live.streamField += "\n    partitions: 7";
        live.apply(task);
        live.runUntil("the split", 60, () -> !live.actions("split").isEmpty());
        live.deadPartition = Integer.parseInt(live.actions("split").getFirst().split(" ", -1)[2]);
        live.run(30);
        assertThat(live.status().tasks().getFirst().lagSeconds()).isLessThanOrEqualTo(1);
        assertThat(live.checkedLabels("outliers").getLast()).isEqualTo("approximate degraded by outage");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 120})
    void aParentThatIsHeldLeavesItsCountToItsChildren(int slideSeconds) {
        ClusterStatus.PartitionStatus parent = split(slideSeconds);
        silence(parent.hashes(), Objects.requireNonNull(parent.lastSlide()));

        assertWithholdsThroughAChangeOfRoot(slideSeconds, parent.hashes(), parent.hashes());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 120})
    void aChildThatIsHeldHasItsOwnCountIfItHasMadeAResultAndOtherwiseItsParents(int slideSeconds) {
        ClusterStatus.PartitionStatus parent = split(slideSeconds);
        HashRange child = partitions().getLast().hashes();
        silence(child, Objects.requireNonNull(parent.lastSlide()) + 1);

        assertWithholdsThroughAChangeOfRoot(slideSeconds, child, slideSeconds == 1 ? child : parent.hashes());
    }

    @Test
    void aSmallPartitionSavesTheBacklogOfASilenceThatBeginsInItsLastSecond() {
        homes = FEW_HOMES;
        ClusterStatus.PartitionStatus parent = split(1);
        long fence = Objects.requireNonNull(parent.lastSlide());
        assertThat(nextSlide).isLessThanOrEqualTo(fence);
        silence(parent.hashes(), fence);
        run(10);
        replaceRoot();
        run(20);

        isSilent = (home, _) -> !parent.hashes().contains(Routing.hashOf(home));
        LongStream.range(fence, nextSlide).forEach(this::send);
        isSilent = (_, _) -> false;
        run(10);
        assertThat(cluster.status(0).streams().getFirst().held()).isNull();
    }

    @Test
    void aSmallPartitionThatMissesItsLastSecondIsNotHeld() {
        homes = FEW_HOMES;
        ClusterStatus.PartitionStatus parent = split(1);
        long fence = Objects.requireNonNull(parent.lastSlide());
        isSilent = (home, slide) -> slide == fence && parent.hashes().contains(Routing.hashOf(home));
        run(10);
        assertThat(cluster.status(0).streams().getFirst().held()).isNull();
    }

    private ClusterStatus.PartitionStatus split(int slideSeconds) {
        apply(4, slideSeconds);
        run(130);
        apply(5, slideSeconds);
        for (int second = 0;
                second < 60 && partitions().stream().allMatch(each -> each.lastSlide() == null);
                second++) {
            run(1);
        }
        return partitions().stream()
                .filter(each -> each.lastSlide() != null)
                .findFirst()
                .orElseThrow();
    }

    private void assertWithholdsThroughAChangeOfRoot(int slideSeconds, HashRange withheld, HashRange counted) {
        run(10);
        replaceRoot();
        run(slideSeconds + 10);
        assertWithholds(slideSeconds, withheld, counted);
        replaceRoot();
        run(slideSeconds + 10);
        assertWithholds(slideSeconds, withheld, counted);
    }

    private void assertWithholds(int slideSeconds, HashRange withheld, HashRange counted) {
        long newest =
                Objects.requireNonNull(cluster.status(0).tasks().getFirst().newest());
        assertThat(newest).isGreaterThan(cluster.simulation().nowMs() / 1000 - slideSeconds - 6);
        JsonNode result = Results.read(
                        cluster,
                        0,
                        "homes",
                        new ResultQuery(newest, newest, ResultQuery.Rows.ALL, 1, 1, List.of(), false))
                .getFirst();
        double rows = HOMES - homesIn(withheld);
        assertThat(result.get("rows").size()).isEqualTo((int) rows);
        assertThat(result.at("/quality/coverage").asDouble())
                .isEqualTo(Math.min(
                        rows / (rows + homesIn(counted)), 1 - (double) withheld.width() / HashRange.ALL.width()));
    }

    private static int homesIn(HashRange keys) {
        return (int) LongStream.range(0, HOMES)
                .filter(home -> keys.contains(Routing.hashOf(home)))
                .count();
    }

    private void silence(HashRange keys, long fromSlide) {
        isSilent = (home, slide) -> slide >= fromSlide && keys.contains(Routing.hashOf(home));
    }

    private void replaceRoot() {
        int node = Integer.parseInt(
                        Objects.requireNonNull(cluster.status(0).controller()).substring(1))
                - 1;
        cluster.machine(node).powerLoss();
        cluster.restart(node);
        cluster.awaitServing();
    }

    private List<ClusterStatus.PartitionStatus> partitions() {
        return cluster.status(0).streams().getFirst().partitions();
    }

    private void apply(int partitions, int slideSeconds) {
        Manifest manifest = ManifestCompiler.compile(
                MANIFEST.formatted(partitions, slideSeconds), new Manifest(List.of(), List.of()));
        cluster.simulation().await(cluster.gateway(0).apply(manifest, false));
    }

    /** Sends each second's readings as it ends, and catches up after a stop. */
    private void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.simulation().runFor(1_000);
            for (; nextSlide <= cluster.simulation().nowMs() / 1000; nextSlide++) {
                send(nextSlide);
            }
        }
    }

    private void send(long slide) {
        StreamRoute route = cluster.simulation().await(cluster.gateway(0).route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), HOMES);
        for (long home = 0; home < homes; home++) {
            if (!isSilent.test(home, slide)) {
                int row = batch.addRow();
                batch.longs(0)[row] = slide * 1000 - 1;
                batch.longs(1)[row] = home;
            }
        }
        for (ReadingBatch.Part part : route.split(batch)) {
            Verdicts verdicts = cluster.simulation()
                    .await(cluster.gateway(0)
                            .ingest(
                                    route.id(),
                                    part.partition(),
                                    part.readings().encode()));
            assertThat(verdicts).isEqualTo(Verdicts.allSaved(part.readings().size()));
        }
    }
}
