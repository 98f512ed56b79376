package io.surety.operators.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.operators.Globals;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.operators.rows.RowChanges;
import io.surety.operators.stage.Row;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class KeyedOperatorsTest {
    private static final int MAX_PREPARES = 500;
    private static final int TINY_RUNS = 20;

    private final IndexDisk disk = new IndexDisk();

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 100));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyAggregatesMatchTheirDefinition(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        check(Plans.random(random), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aggregatesThatFollowTheOrderOfReadingsMatchTheirDefinition(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        check(Plans.randomInOrder(random), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aThresholdMatchesItsDefinition(long seed) {
        check(Plans.of(1, List.of(Plans.byKey(60, Kind.QUANTILE_EXCEEDS, Plans.LOAD))), new SplittableRandom(~seed));
    }

    /** With a hundred readings a second, the values are in a tree. */
    @ParameterizedTest
    @CsvSource({"QUANTILE, 2", "QUANTILE, 100", "MAX, 2", "COUNT_DISTINCT, 2"})
    void aForkDoesNotReadTheWindowAgain(Kind kind, int perSlide) {
        SplittableRandom random = new SplittableRandom(1);
        NavigableMap<Long, List<Sample>> slides = new TreeMap<>();
        LongStream.rangeClosed(1, 500)
                .forEach(slide -> slides.put(
                        slide,
                        random.longs(perSlide, 0, 1_000_000)
                                .sorted()
                                .mapToObj(load -> new Sample(0, "a", 1, load, 0))
                                .toList()));
        SampleBlocks blocks = new SampleBlocks(slides, 0, random, 0);
        blocks.closeThrough(500);
        QueryPlan plan = Plans.of(1, List.of(Plans.byKey(200, kind, Plans.LOAD)));
        Globals none = Globals.ofEmptyWindows(plan);
        KeyedOperators exact = new KeyedOperators(plan, blocks, disk.indexes(), 0, 1, 250, none);
        settle(exact);
        long loaded = blocks.readingsRead();

        KeyedOperators fork = exact.fork(blocks, disk.indexes().fork(250), 0, 250, none);
        settle(fork);

        assertThat(blocks.readingsRead()).isEqualTo(loaded);
        for (long end = 250; end <= 500; end++) {
            assertThat(rowsAt(exact, end, none)).isEqualTo(rowsAt(fork, end, none));
        }
    }

    @Test
    void idleYearsTakeOneCall() {
        long later = 1_000_000_000;
        NavigableMap<Long, List<Sample>> slides = new TreeMap<>();
        slides.put(1L, List.of(new Sample(0, "a", 1, 5, 0)));
        slides.put(later + 1, List.of(new Sample(later * 1000, "b", 1, 7, 0)));
        SampleBlocks blocks = new SampleBlocks(slides, 0, new SplittableRandom(0), 0);
        blocks.closeThrough(2 * later);
        QueryPlan plan = Plans.of(1, List.of(Plans.byKey(10, Kind.SUM, Plans.LOAD)));

        Span changes = new KeyedOperators(plan, blocks, disk.indexes(), 0, 1, 0, Globals.ofEmptyWindows(plan))
                .advance(Span.empty(0, 2 * later));

        assertThat(changes.through()).isEqualTo(2 * later);
        assertThat(changes.items()).extracting(Span.Item::slide).containsExactly(1L, 11L, later + 1, later + 11);
    }

    @Test
    void theChangesAtALargeBaseComeBeforeItsRows() {
        NavigableMap<Long, List<Sample>> slides = new TreeMap<>();
        slides.put(
                299L,
                IntStream.range(0, 5_000)
                        .mapToObj(plug -> new Sample(0, "a", plug, 5, 0))
                        .toList());
        slides.put(300L, List.of(new Sample(0, "a", 17, 7, 0)));
        SampleBlocks blocks = new SampleBlocks(slides, 0, new SplittableRandom(0), 0);
        blocks.closeThrough(300);
        QueryPlan plan = Plans.of(1, List.of(Plans.byKey(10, Kind.SUM, Plans.LOAD)));
        KeyedOperators operators =
                new KeyedOperators(plan, blocks, disk.indexes(), 0, 1, 299, Globals.ofEmptyWindows(plan));
        prepare(operators, MAX_PREPARES);

        assertThat(operators.advance(Span.empty(299, 300)).through()).isEqualTo(299);
        RowChanges changes = RowChanges.decode(
                plan.keyed(), operators.changesAtBase().items().getFirst().value());
        RowChanges base = RowChanges.decode(
                plan.keyed(),
                operators.advance(Span.empty(299, 300)).items().getFirst().value());

        assertThat(changes.base()).isFalse();
        assertThat(changes.feeds().getFirst().upserted()).hasSize(1);
        assertThat(base.base()).isTrue();
        assertThat(base.feeds().getFirst().upserted())
                .hasSize(changes.rowCount())
                .hasSize(5_000)
                .containsAll(changes.feeds().getFirst().upserted());
    }

    /** A global of the same window is not expected to leap, so its index starts narrow and is widened from the blocks. */
    @ParameterizedTest
    @CsvSource({"1, 3", "300, 4"})
    void aDriftingThresholdReadsWhatItCrossesAndNotTheWindow(long globalSeconds, long mostPasses) {
        int perSlide = 200;
        int seconds = 600;
        SplittableRandom random = new SplittableRandom(1);
        NavigableMap<Long, List<Sample>> slides = new TreeMap<>();
        NavigableMap<Long, Globals> globals = new TreeMap<>();
        for (long slide = 1; slide <= seconds; slide++) {
            slides.put(
                    slide,
                    random.longs(perSlide, 0, 1_000_000)
                            .sorted()
                            .mapToObj(load -> new Sample(0, "a", random.nextInt(20), load, 0))
                            .toList());
            globals.put(slide, new Globals(List.of(slide * 1_000_000 / seconds), 0, 0, null));
        }
        QueryPlan plan = Plans.withGlobalOver(
                globalSeconds, Plans.of(1, List.of(Plans.byKey(300, Kind.QUANTILE_EXCEEDS, Plans.LOAD))));
        Scenario scenario = new Scenario(slides, globals, 0, seconds);
        SampleBlocks blocks = new SampleBlocks(slides, 0, random, 0);
        KeyedOperators operators =
                new KeyedOperators(plan, blocks, disk.indexes(), 0, 1, 0, Globals.ofEmptyWindows(plan), 1 << 30);
        for (long slide = 1; slide <= seconds; slide++) {
            blocks.closeThrough(slide);
            assertThat(operators.advance(scenario.span(plan, slide - 1, slide)).through())
                    .isEqualTo(slide);
            operators.prepare();
        }
        // Entering and expiry alone read 1.5 times the stream, and one scan of the window reads half of it.
        assertThat(blocks.readingsRead()).isLessThan(mostPasses * perSlide * seconds);
    }

    @Test
    void aRestartFromACheckpointReadsOnlyTheSlidesSince() {
        NavigableMap<Long, List<Sample>> slides = new TreeMap<>();
        for (long slide = 1; slide <= 205; slide++) {
            slides.put(slide, List.of(new Sample(0, "a", 1, slide, 0)));
        }
        SampleBlocks blocks = new SampleBlocks(slides, 0, new SplittableRandom(1), 0);
        blocks.closeThrough(205);
        QueryPlan plan = Plans.of(1, List.of(Plans.byKey(100, Kind.SUM, Plans.LOAD)));
        Globals globals = Globals.ofEmptyWindows(plan);
        KeyedOperators first = new KeyedOperators(plan, blocks, disk.indexes(), 0, 1, 199, globals);
        first.advance(Span.empty(199, 200));
        byte[] checkpoint = first.checkpoint();
        Span expected = first.advance(Span.empty(200, 205));
        long readBefore = blocks.readingsRead();

        KeyedOperators second = new KeyedOperators(plan, blocks, disk.indexes(), 0, 1, 204, globals);
        byte[] later = checkpoint.clone();
        later[later.length - 1]++;
        assertThatThrownBy(() -> second.restore(later)).hasMessageContaining("of a later release");
        second.restore(checkpoint);
        assertThat(second.needsOlderBlocks()).isTrue();
        Span changes = second.advance(Span.empty(204, 205));

        assertThat(changes.items().getFirst().value())
                .isEqualTo(expected.items().getLast().value());
        assertThat(blocks.readingsRead() - readBefore).isEqualTo(10);
        assertThat(second.needsOlderBlocks()).isFalse();
    }

    private static void check(QueryPlan plan, SplittableRandom random) {
        Scenario scenario = Scenario.random(random);
        long firstResult = plan.resultAfter(scenario.origin() + Plans.pick(random, 0, 0, 49));
        NavigableMap<Long, byte[]> items = run(plan, scenario, firstResult, random, false);
        assertThat(items.keySet())
                .allMatch(slide -> slide >= firstResult && slide % plan.slideSeconds() == plan.offsetSeconds());
        checkRows(plan, scenario, firstResult, items);
        checkForks(
                plan,
                scenario,
                firstResult,
                new SplittableRandom(scenario.slides().size()));
        for (QueryPlan each : List.of(plan, Plans.withGlobalOver(3600, plan))) {
            assertThat(run(each, scenario, firstResult, random, true)).containsExactlyEntriesOf(items);
            assertThat(runFromCheckpoints(each, scenario, firstResult, random)).containsExactlyEntriesOf(items);
        }
    }

    /** Forks every few results. Both then run on, and must not disturb each other. */
    private static void checkForks(QueryPlan plan, Scenario scenario, long firstResult, SplittableRandom random) {
        long origin = scenario.origin();
        SampleBlocks blocks = new SampleBlocks(scenario.slides(), origin, random, 0);
        ValueIndexes indexes = new IndexDisk().indexes(TINY_RUNS);
        KeyedOperators exact =
                new KeyedOperators(plan, blocks, indexes, origin, firstResult, origin, Globals.ofEmptyWindows(plan));
        KeyedOperators fork = null;
        for (long end = firstResult; end <= scenario.end(); end += plan.slideSeconds()) {
            Globals globals = scenario.globalsAt(plan, end);
            while (fork == null) {
                fork = exact.fork(blocks, indexes.fork(end - plan.slideSeconds()), origin, end, globals);
            }
            blocks.closeThrough(end);
            assertThat(rowsAt(exact, end, globals)).isEqualTo(rowsAt(fork, end, globals));
            if (random.nextInt(25) == 0) {
                fork.close();
                fork = null;
            }
        }
    }

    private static RowChanges rowsAt(KeyedOperators operators, long windowEnd, Globals globals) {
        settle(operators);
        operators.skipTo(windowEnd, globals);
        settle(operators);
        return operators.wholeRows();
    }

    private static void settle(KeyedOperators operators) {
        assertThat(IntStream.range(0, 100_000).anyMatch(_ -> operators.settle()))
                .isTrue();
    }

    /** Restarts every few slides, from the last of the checkpoints that it takes now and then. */
    private static NavigableMap<Long, byte[]> runFromCheckpoints(
            QueryPlan plan, Scenario scenario, long firstResult, SplittableRandom random) {
        NavigableMap<Long, byte[]> items = new TreeMap<>();
        SampleBlocks blocks = new SampleBlocks(scenario.slides(), scenario.origin(), random, 0);
        byte[] checkpoint = null;
        IndexDisk disk = new IndexDisk();
        long position = scenario.origin();
        while (position < scenario.end()) {
            Globals globals = scenario.globalsAt(plan, plan.resultThrough(position));
            KeyedOperators operators = new KeyedOperators(
                    plan, blocks, disk.indexes(TINY_RUNS), scenario.origin(), firstResult, position, globals, 4000);
            if (checkpoint != null) {
                operators.restore(checkpoint);
            }
            long stop = Math.min(scenario.end(), position + random.nextInt(1, 40));
            while (position < stop) {
                blocks.closeThrough(position + 1);
                prepare(operators, random.nextInt(3));
                Span changes = operators.advance(scenario.span(plan, position, position + 1));
                changes.items().forEach(item -> items.put(item.slide(), item.value()));
                position = changes.through();
                if (random.nextInt(3) == 0 && operators.canCheckpoint()) {
                    checkpoint = operators.checkpoint();
                    blocks.dropThrough(KeyedOperators.readsAfter(plan, KeyedOperators.slideOf(checkpoint)));
                }
            }
        }
        return items;
    }

    /** A troubled run has restarts, holes, tiny slices, tiny runs and spans of any length. */
    private static NavigableMap<Long, byte[]> run(
            QueryPlan plan, Scenario scenario, long firstResult, SplittableRandom random, boolean troubled) {
        NavigableMap<Long, byte[]> items = new TreeMap<>();
        long position = scenario.origin();
        ValueIndexes indexes = new IndexDisk().indexes(troubled || random.nextBoolean() ? TINY_RUNS : 100_000);
        while (position < scenario.end()) {
            long stop = troubled ? Math.min(scenario.end(), position + random.nextInt(1, 150)) : scenario.end();
            long floor = Math.max(scenario.origin(), KeyedOperators.readsAfter(plan, position));
            SampleBlocks blocks = new SampleBlocks(scenario.slides(), floor, random, troubled ? 0.03 : 0);
            KeyedOperators operators = new KeyedOperators(
                    plan,
                    blocks,
                    indexes,
                    scenario.origin(),
                    firstResult,
                    position,
                    scenario.globalsAt(plan, plan.resultThrough(position)),
                    troubled ? Plans.pick(random, 50, 4000, 30_000) : 1 << 30);
            while (position < stop) {
                long through = Math.min(stop, position + Plans.pick(random, 1, 1, 1, 3, 30));
                blocks.closeThrough(through);
                try {
                    prepare(operators, troubled ? random.nextInt(6) : MAX_PREPARES);
                    Span changes = operators.advance(scenario.span(plan, position, through));
                    assertThat(changes.after()).isEqualTo(position);
                    changes.items().forEach(item -> items.put(item.slide(), item.value()));
                    position = changes.through();
                    blocks.dropThrough(KeyedOperators.readsAfter(plan, position));
                } catch (MissingSlidesException missing) {
                    assertThat(troubled).isTrue();
                }
            }
            operators.close();
        }
        return items;
    }

    private static void prepare(KeyedOperators operators, int maxCalls) {
        int calls = 0;
        while (calls < maxCalls && operators.prepare()) {
            calls++;
        }
        assertThat(calls).as("preparing comes to an end").isLessThan(MAX_PREPARES);
    }

    private static void checkRows(QueryPlan plan, Scenario scenario, long firstResult, Map<Long, byte[]> items) {
        List<WindowAggregation> windows = plan.keyed().windows();
        List<Map<Row, Row>> tables = new ArrayList<>();
        windows.forEach(_ -> tables.add(new TreeMap<>()));
        String failure = null;
        for (long slide = firstResult; slide <= scenario.end(); slide += plan.slideSeconds()) {
            if (KeyedOperators.baseOf(plan, firstResult, slide) == slide) {
                tables.forEach(Map::clear);
                failure = null;
            }
            if (items.containsKey(slide)) {
                RowChanges changes = RowChanges.decode(plan.keyed(), items.get(slide));
                failure = changes.failure();
                for (int feed = 0; feed < tables.size(); feed++) {
                    Map<Row, Row> table = tables.get(feed);
                    int keyCount = plan.keyed().feeds().get(feed).keyCount();
                    changes.feeds().get(feed).removedKeys().forEach(table::remove);
                    changes.feeds().get(feed).upserted().forEach(row -> table.put(row.key(keyCount), row));
                }
            }
            List<List<Row>> expected = expectedRows(plan, scenario, slide);
            assertThat(failure != null).as("failure at %d", slide).isEqualTo(expected.isEmpty());
            for (int feed = 0; feed < expected.size(); feed++) {
                assertThat(List.copyOf(tables.get(feed).values()))
                        .as("%s at %d", windows.get(feed), slide)
                        .isEqualTo(expected.get(feed));
            }
        }
    }

    /** Each window's rows, or no windows if the slide fails. */
    private static List<List<Row>> expectedRows(QueryPlan plan, Scenario scenario, long slide) {
        Globals globals = scenario.globalsAt(plan, slide);
        try {
            return plan.keyed().windows().stream()
                    .filter(_ -> globals.failure() == null)
                    .map(window -> Recomputation.rows(window, scenario.slides(), slide, globals))
                    .toList();
        } catch (ArithmeticException failed) {
            return List.of();
        }
    }
}
