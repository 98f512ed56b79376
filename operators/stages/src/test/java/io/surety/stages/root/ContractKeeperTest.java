package io.surety.stages.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.CatalogEdits;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Overload;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.FailedSlides;
import io.surety.dataflow.Quality;
import io.surety.mesh.Identity;
import io.surety.operators.Globals;
import io.surety.platform.Loop;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.HashRange;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One result, which ends at {@link #END}, closes 5 s later and is due after 6 s, with inputs that the test makes up. */
class ContractKeeperTest {
    private static final long END = 1_000;
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 5s
                max_rate: 1000
            tasks:
              t:
                sql: %s
                contract: {%s}
            """;
    private static final String WINDOW =
            " FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY window_end";
    private static final String MEDIAN = "SELECT MEDIAN(load) AS m" + WINDOW;
    private static final String SUMS = "SELECT home, SUM(load) AS s" + WINDOW + ", home";
    private static final String EXACT = "quality: exact, ceiling: 6s";

    private final Simulation simulation = new Simulation(1);
    private final World world = new World();
    private final Loop loop = simulation.machine("n1").boot().mainLoop();
    private final List<Long> wokenAtMs = new ArrayList<>();
    private final ContractKeeper keeper =
            new ContractKeeper(loop, world, world, world, () -> wokenAtMs.add(world.nowMs() - END * 1000));

    private StreamEntry stream;
    private TaskEntry task;

    private final class World implements ContractKeeper.Windows, ContractKeeper.Rows, Circumstances {
        final long offsetMs = END * 1000 - simulation.nowMs();
        Overload overload = Overload.NONE;
        long tookOverAtMs;
        boolean held;
        Globals estimate;
        Tally tally;
        int asked;

        @Override
        public long nowMs() {
            return simulation.nowMs() + offsetMs;
        }

        @Override
        public CompletableFuture<Optional<Globals>> estimate(Loop loop, StreamEntry stream, long slide) {
            asked++;
            return CompletableFuture.completedFuture(Optional.ofNullable(estimate));
        }

        @Override
        public CompletableFuture<Optional<Tally>> tallyAt(long slide, boolean countsReadings) {
            asked++;
            return CompletableFuture.completedFuture(Optional.ofNullable(tally));
        }

        @Override
        public Overload overload() {
            return overload;
        }

        @Override
        public boolean heldLately(StreamEntry stream) {
            return held;
        }

        @Override
        public double shareHeld(StreamEntry stream, long slide) {
            return held ? 1 : 0;
        }

        @Override
        public String silentNodes() {
            return "n3";
        }

        @Override
        public String controller() {
            return "n1";
        }

        @Override
        public long ledForMs() {
            return nowMs() - tookOverAtMs;
        }

        @Override
        public String waitingFor() {
            return "counts";
        }

        @Override
        public Globals rounded(long taskId, long slide, Globals exact, double error) {
            return exact;
        }

        @Override
        public long progressedAtMs() {
            return 0;
        }

        @Override
        public String waitingFor(long slide) {
            return "rows";
        }

        @Override
        public long laggardsProgressedAtMs(long slide) {
            return 0;
        }

        @Override
        public List<Long> countsAt(TaskEntry task, long slide) {
            return List.of(3L, 1L);
        }
    }

    @Test
    void anExactContractWaitsHoweverGoodTheEstimate() {
        declare(MEDIAN, EXACT);
        world.estimate = estimate(1e-9);

        assertThat(globalsAt(7_000)).isNull();
        assertThat(world.asked).isZero();
        assertThat(header(END).delayed(END)).isTrue();
        assertThat(header(END).cause()).startsWith("waited for counts while n3 did not answer");
    }

    @Test
    void aFallbackIsTakenOnlyNearTheCeilingAndWithinItsError() {
        declare(MEDIAN, EXACT + ", fallback: {rank_error: 0.01}");
        world.estimate = estimate(0.02);

        assertThat(globalsAt(5_100)).isNull();
        assertThat(world.asked).isZero();
        assertThat(globalsAt(5_700)).isNull();
        assertThat(wokenAtMs.getFirst()).isBetween(5_650L, 5_652L);
        world.estimate = estimate(0.01);
        assertThat(globalsAt(5_850)).isEqualTo(world.estimate);
        assertThat(header(END).delayed(END)).isFalse();
        assertThat(header(END).degraded(world.estimate)).isTrue();
    }

    @Test
    void anEarlyAnswerSettlesForItsFallbackOnlyAtTheLastMoment() {
        declare(MEDIAN, "quality: {rank_error: 0.001}, ceiling: 1s, fallback: {rank_error: 0.01}");
        Globals best = estimate(0.005);
        world.estimate = best;

        assertThat(globalsAt(400)).isNull();
        world.estimate = estimate(0.009);
        assertThat(globalsAt(800)).isNull();
        assertThat(globalsAt(860)).isEqualTo(best);
    }

    @Test
    void rowsAreWithheldOnlyAtTheCeilingAndDownToTheLeastCoverage() {
        declare(SUMS, EXACT + ", fallback: {min_coverage: 0.75}");
        world.tally = without(0.3);

        assertThat(coverageAt(5_800)).isNull();
        assertThat(world.asked).isZero();
        assertThat(coverageAt(5_950)).isNull();
        world.tally = without(0.2);
        assertThat(coverageAt(6_300)).isEqualTo(world.tally);
    }

    @Test
    void noRowIsWithheldWithoutAFallbackThatAllowsIt() {
        declare(SUMS, EXACT);
        world.tally = without(0.01);

        assertThat(coverageAt(9_000)).isNull();
        assertThat(header(END).cause()).startsWith("waited for rows");
    }

    @Test
    void aRunOfResultsIsCutWhereItsFailureChanges() {
        declare(SUMS, EXACT);
        Quality inputs = Quality.exact(END + 9)
                .and(Quality.exact(END + 12, List.of(new FailedSlides(END + 2, END + 4, "overflow"))));

        assertThat(keeper.label(stream, task, END - 1, inputs, null).items())
                .extracting(item -> item.slide() - END + " "
                        + ResultHeader.decode(item.value()).failure())
                .containsExactly("2 null", "4 overflow", "9 null");
    }

    @Test
    void theBacklogOfAStoppedClusterIsNotBlamedOnTheWorkOfCatchingUp() {
        declare(SUMS, EXACT);
        world.tookOverAtMs = (END + 60) * 1000;
        assertThat(globalsAt(61_000)).isNull();
        world.overload = new Overload("CPU is short on n1, n2", List.of(), List.of());
        assertThat(globalsAt(70_000)).isNull();

        assertThat(header(END).cause()).startsWith("it was still undecided when n1 took over");
        for (long slide = END + 1; world.nowMs() > slide * 1000 + 6_000; slide++) {
            assertThat(header(slide).cause()).isNotEmpty().doesNotStartWith("overload");
            simulation.runFor(300);
        }
    }

    @Test
    void anOverloadIsTheCauseOnceTheTaskLosesGround() {
        declare(SUMS, EXACT);
        world.held = true;
        assertThat(globalsAt(20_000)).isNull();
        world.held = false;
        world.overload = new Overload("CPU is short on n1, n2", List.of(), List.of());

        List<String> causes = new ArrayList<>();
        for (long slide = END; slide < END + 20; slide++) {
            simulation.runFor(2_000);
            causes.add(header(slide).cause());
        }
        assertThat(causes.getFirst()).startsWith("outage");
        assertThat(causes.getLast()).isEqualTo("overload: CPU is short on n1, n2");
    }

    @Test
    void aResultThatAnOverloadDegradesInTimeSaysSoEvenAfterAnOutage() {
        declare(MEDIAN, EXACT + ", fallback: {rank_error: 0.01}");
        world.held = true;
        world.overload = new Overload("CPU is short on n1, n2", List.of(), List.of());
        simulation.runFor(5_100);

        var _ = keeper.affordable(task, END, estimate(0), true);

        assertThat(header(END).cause()).startsWith("overload");
        assertThat(header(END + 1).cause()).startsWith("outage");
    }

    private void declare(String sql, String contract) {
        Manifest manifest =
                ManifestCompiler.compile(MANIFEST.formatted(sql, contract), new Manifest(List.of(), List.of()));
        List<NodeAddress> nodes = Stream.of("n1", "n2", "n3")
                .map(id -> new NodeAddress(id, id, id, id))
                .toList();
        Draft draft = new Draft(ControlState.founding(Identity.founding(1, true, nodes)), 0);
        var _ = CatalogEdits.apply(draft, manifest);
        stream = draft.map().streams().getFirst();
        task = draft.map().tasks().getFirst();
    }

    /** Asks as the root does: once, and again when the answer to that has come. */
    private <T> T askAt(long sinceEndMs, Supplier<T> question) {
        simulation.runFor(END * 1000 + sinceEndMs - world.nowMs());
        var _ = question.get();
        simulation.runFor(2);
        return question.get();
    }

    private Globals globalsAt(long sinceEndMs) {
        return askAt(sinceEndMs, () -> keeper.approximateGlobals(stream, task, END));
    }

    private Tally coverageAt(long sinceEndMs) {
        return askAt(sinceEndMs, () -> keeper.partialCoverage(stream, task, END, () -> false));
    }

    private ResultHeader header(long slide) {
        return ResultHeader.decode(keeper.label(stream, task, slide - 1, Quality.exact(slide), null)
                .items()
                .getFirst()
                .value());
    }

    private static Globals estimate(double rankError) {
        return new Globals(List.of(7L), 10, rankError, null);
    }

    private static Tally without(double share) {
        HashRange keys = new HashRange(0, (long) (share * HashRange.ALL.width()));
        return new Tally(ResultHeader.Coverage.of(List.of(new ResultHeader.Withheld(0, keys)), List.of(0L, 1L)), 10);
    }
}
