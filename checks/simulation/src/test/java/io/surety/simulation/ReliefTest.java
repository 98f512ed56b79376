package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.edits.Partitioning;
import io.surety.control.catalog.edits.SplitPlan;
import io.surety.control.planning.Loads;
import io.surety.control.planning.Shortfall;
import io.surety.control.planning.Steward;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.NodeLoad;
import io.surety.mesh.Identity;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the controller damps its steps against overload, on made-up surveys 2 s apart. */
class ReliefTest {
    private final Steward steward = new Steward();
    private final Draft draft = new Draft(
            ControlState.founding(Identity.founding(
                    1,
                    false,
                    Stream.of("a", "b", "c")
                            .map(id -> new NodeAddress(id, "", "", "", ""))
                            .toList())),
            1_800_000_000_000L);
    private TaskEntry tolerant;
    private TaskEntry background;
    private long nowMs;
    /** What its operators cost on each node, of one core. */
    private double backgroundCores;

    /** What a survey finds. */
    private enum Scene {
        CALM,
        /** The tolerant task is near its ceiling. */
        STRAINED,
        /** It is late, and background is on time. */
        LATE,
        /** It is late, and so is background. */
        STARVED,
        /** It is only near its ceiling, and background is late. */
        SCRAPING_BY,
        /** The nodes are still busy, but background has caught up. */
        CAUGHT_UP,
        /** Both are far behind, and no node has answered. */
        SILENT
    }

    @BeforeEach
    void apply() {
        CatalogEdits.apply(
                draft,
                LiveCluster.manifest(
                        "", "tolerant priority: 1, fallback: {rank_error: 0.1}", "background priority: 0"));
        tolerant = draft.map().task("tolerant").orElseThrow();
        background = draft.map().task("background").orElseThrow();
    }

    @Test
    void eachRelapseDoublesTheWaitForRestoringUntilTheCalmLasts() {
        List<Integer> waits = new ArrayList<>();
        for (int relapse = 0; relapse < 8; relapse++) {
            waits.add(surveysToRestoreBackground());
        }
        assertThat(waits).containsExactly(4, 8, 16, 32, 64, 128, 256, 256);

        survey(Scene.CALM, 60);
        assertThat(surveysToRestoreBackground()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void aTaskThatIsDueBeforeItsCloseCostsNoEqualItsReplicas(int priority, boolean givesWay) {
        String manifest = """
                streams:
                  meters: {columns: {ts: TIMESTAMP, k: BIGINT, v: BIGINT}, time: ts, key: [k], lateness: 5s, max_rate: 100}
                tasks:
                  now:
                    sql: SELECT MEDIAN(v) AS m FROM HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY window_end
                    contract: {quality: {rank_error: 0.001}, ceiling: 1s, priority: %d}
                """.formatted(priority);
        CatalogEdits.apply(draft, ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())));
        List<TaskEntry> early = List.of(draft.map().task("now").orElseThrow());

        survey(Scene.LATE, new Shortfall(early, early, List.of(background)), 20);

        assertThat(lightened(background)).isTrue();
        assertThat(lightened(tolerant)).isEqualTo(givesWay);
    }

    @Test
    void afterARelapseATaskIsNotRestoredUntilThereIsMoreRoom() {
        backgroundCores = 0.2;
        surveysToRestoreBackground();
        surveysUntil(Scene.STRAINED, () -> lightened(background));

        survey(Scene.CALM, 500);
        assertThat(lightened(background)).isTrue();

        backgroundCores = 0.1;
        assertThat(surveysUntil(Scene.CALM, () -> !lightened(background))).isEqualTo(8);
    }

    @Test
    void eachEarlyReturnDoublesTheWaitForTheFallback() {
        surveysUntil(Scene.STARVED, () -> lightened(tolerant));
        List<Integer> waits = new ArrayList<>();
        for (int relapse = 0; relapse < 6; relapse++) {
            waits.add(surveysUntil(Scene.STARVED, this::onFallback));
            assertThat(surveysUntil(Scene.CAUGHT_UP, () -> !onFallback())).isOne();
        }
        assertThat(waits).containsExactly(4, 8, 16, 32, 64, 64);
    }

    @Test
    void eachFailedTrialDoublesTheWaitForTheNextAndPutsOffNothingElse() {
        surveysUntil(Scene.STARVED, this::onFallback);
        List<Integer> waits = new ArrayList<>();
        for (int trial = 0; trial < 6; trial++) {
            waits.add(surveysUntil(Scene.SCRAPING_BY, () -> !onFallback()));
            assertThat(surveysUntil(Scene.STARVED, this::onFallback)).isEqualTo(4);
        }
        assertThat(waits).containsExactly(32, 64, 128, 256, 512, 512);

        assertThat(surveysUntil(Scene.CALM, () -> !onFallback())).isOne();
        assertThat(surveysUntil(Scene.CALM, () -> !lightened(tolerant))).isEqualTo(4);
        surveysUntil(Scene.STARVED, this::onFallback);
        assertThat(surveysUntil(Scene.SCRAPING_BY, () -> !onFallback())).isEqualTo(32);
    }

    @Test
    void aTaskThatIsLateOnItsFallbackIsNotTriedWithoutIt() {
        surveysUntil(Scene.STARVED, this::onFallback);
        survey(Scene.STARVED, 600);

        assertThat(draft.map().decisions())
                .noneMatch(decision -> decision.action().startsWith("returned"));
    }

    @Test
    void aLowerPriorityThatIsBehindOnlyNowAndThenDoesNotStartTheFallback() {
        for (int round = 0; round < 25; round++) {
            survey(Scene.STARVED, 3);
            survey(Scene.LATE, 1);
        }
        assertThat(draft.map().decisions())
                .noneMatch(decision -> decision.action().endsWith("fallback"));

        survey(Scene.STARVED, 5);
        assertThat(onFallback()).isTrue();
    }

    @Test
    void aTaskMovesToItsFallbackIfItIsLateMoreOftenThanNot() {
        surveysUntil(Scene.STRAINED, () -> lightened(tolerant));
        for (int round = 0; round < 25; round++) {
            survey(Scene.STARVED, 1);
            survey(Scene.SCRAPING_BY, 1);
        }
        assertThat(onFallback()).isFalse();

        for (int round = 0; round < 5; round++) {
            survey(Scene.STARVED, 2);
            survey(Scene.SCRAPING_BY, 1);
        }
        assertThat(onFallback()).isTrue();
    }

    @Test
    void nodesThatAreTooBusyToAnswerAreNotTakenToBeIdle() {
        surveysUntil(Scene.STARVED, this::onFallback);
        survey(Scene.SILENT, 100);
        assertThat(onFallback()).isTrue();
    }

    @Test
    void aSplitPutsOffRestoringButNotForEver() {
        surveysUntil(Scene.STRAINED, () -> lightened(background));
        StreamEntry stream = draft.map().streams().getFirst();
        Partitioning.split(
                draft, stream.id(), SplitPlan.toReach(stream.partitions(), 12).orElseThrow(), Set.of());

        assertThat(surveysUntil(Scene.CALM, () -> !lightened(background))).isEqualTo(150 + 4);
    }

    @ParameterizedTest
    @CsvSource({"0.1, 4", "0.2, 154"})
    void aMovePutsOffRestoringOnlyWhereThereIsNoRoomForBoth(double cores, int surveys) {
        backgroundCores = cores;
        surveysUntil(Scene.STRAINED, () -> lightened(background));
        draft.put(new NodeAddress("d", "", "", "", ""));
        Part.placeAll(
                draft,
                part -> part.kind() == Part.Kind.PARTITION ? part.placement().startMove("a", "d") : part.placement());

        assertThat(surveysUntil(Scene.CALM, () -> !lightened(background))).isEqualTo(surveys);
        assertThat(surveysUntil(Scene.CALM, () -> !draft.map().overload().declared()))
                .isEqualTo(4);
        assertThat(Part.anyMoving(draft.map())).isTrue();
    }

    private int surveysToRestoreBackground() {
        surveysUntil(Scene.STRAINED, () -> lightened(background));
        return surveysUntil(Scene.CALM, () -> !lightened(background));
    }

    private boolean lightened(TaskEntry task) {
        return draft.map().overload().lightens(task.id());
    }

    private boolean onFallback() {
        return draft.map().overload().degrades(tolerant.id());
    }

    private int surveysUntil(Scene scene, BooleanSupplier reached) {
        int surveys = 0;
        while (!reached.getAsBoolean()) {
            assertThat(++surveys).isLessThan(1_000);
            survey(scene, 1);
        }
        return surveys;
    }

    private void survey(Scene scene, int times) {
        List<TaskEntry> both = List.of(tolerant, background);
        List<TaskEntry> lowest = List.of(background);
        Shortfall shortfall = switch (scene) {
            case CALM, CAUGHT_UP -> new Shortfall(List.of(), List.of(), lowest);
            case STRAINED -> new Shortfall(both, List.of(), lowest);
            case SCRAPING_BY -> new Shortfall(both, lowest, both);
            case LATE -> new Shortfall(both, both, lowest);
            case STARVED, SILENT -> new Shortfall(both, both, both);
        };
        survey(scene, shortfall, times);
    }

    private void survey(Scene scene, Shortfall shortfall, int times) {
        double busy = scene == Scene.CALM ? 0.1 : 1;
        SortedMap<String, NodeLoad> nodes = new TreeMap<>();
        for (String node : backgroundCores == 0 ? List.<String>of() : List.of("a", "b", "c")) {
            nodes.put(
                    node,
                    new NodeLoad(
                            0,
                            1,
                            busy,
                            1,
                            1,
                            DiskWatch.State.WELL,
                            new TreeMap<>(),
                            new TreeMap<>(Map.of(background.id(), backgroundCores)),
                            new TreeMap<>()));
        }
        Loads loads =
                new Loads(nodes, scene == Scene.SILENT ? Map.of() : Map.of("a", busy, "b", busy, "c", busy), Set.of());
        for (int survey = 0; survey < times; survey++) {
            nowMs += 2_000;
            steward.plan(draft, loads, shortfall, nowMs);
        }
    }
}
