package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.operators.Globals;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.keyed.GroupEstimate;
import io.surety.operators.keyed.IndexDisk;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.keyed.OutOfRoomException;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.BlockStore;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds what each kind of state says of its size against what the collector frees when that state is dropped. */
class HeapChargeTest {
    private static final int KEYS = 20_000;
    private static final int SITES = KEYS / 4;
    private static final int SLIDES = 12;
    private static final String HOP = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)";

    private final SingleMachine machine = new SingleMachine(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final SlideLog log = SlideLog.open(machine.disk(), "blocks", machine.loop());

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT site, rack, device, COUNT(*) AS n, AVG(load) AS a FROM HOP GROUP BY window_end, site, rack, device | 20000",
                "SELECT site, rack, device, MIN(load) AS a, MAX(ts) AS b FROM HOP GROUP BY window_end, site, rack, device | 20000",
                "SELECT site, rack, device, MEDIAN(load) AS m FROM HOP GROUP BY window_end, site, rack, device | 20000",
                "SELECT site, SUM(load) AS s FROM HOP GROUP BY window_end, site | 5000",
                "SELECT site, MEDIAN(load) AS m FROM HOP GROUP BY window_end, site | 5000",
                "SELECT site, COUNT(DISTINCT load) AS n FROM HOP GROUP BY window_end, site | 5000",
                "SELECT rack, COUNT(DISTINCT load) AS n FROM HOP GROUP BY window_end, rack | 200000",
                "SELECT device, SUM(load) AS s FROM HOP GROUP BY window_end, device | 20000",
                "SELECT rack, MEDIAN(load) AS m FROM HOP GROUP BY window_end, rack | 200000",
                "SELECT site, rack, device, SUM(load) AS s FROM HOP GROUP BY window_end, site, rack, device ORDER BY s LIMIT 5 | 20000",
                "WITH d AS (SELECT window_end, site, rack, device, SUM(load) AS s FROM HOP GROUP BY window_end, site, rack, device)"
                        + " SELECT site, MEDIAN(s) AS m, SUM(s) AS total FROM d GROUP BY window_end, site | 20000",
                "WITH d AS (SELECT window_end, site, rack, device, MEDIAN(load) AS m FROM HOP GROUP BY window_end, site, rack, device),"
                        + " f AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end)"
                        + " SELECT site, COUNT(*) FILTER (WHERE m > fleet) AS above FROM d JOIN f USING (window_end) GROUP BY window_end, site | 20000",
                "WITH d AS (SELECT window_end, site, rack, device, SUM(load) AS s FROM HOP GROUP BY window_end, site, rack, device),"
                        + " f AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end)"
                        + " SELECT site, rack, device, s - fleet AS gap FROM d JOIN f USING (window_end) | 20000",
            })
    void keyedOperatorsKnowTheirSizeAndThePlanForetellsIt(String sql, long groups) {
        QueryPlan plan = Reading.plan(sql.replace("HOP", HOP));
        BlockStore blocks = blocks(1_000_000, SLIDES);
        AtomicReference<KeyedOperators> operators = new AtomicReference<>(operators(plan, blocks));
        run(Objects.requireNonNull(operators.get()), plan);

        GroupEstimate estimate = GroupEstimate.of(plan, 0, Reading.SCHEMA);
        long bytesPerValue = estimate.quantileMeasures() * GroupEstimate.QUANTILE_BYTES_PER_VALUE
                + estimate.distinctMeasures() * GroupEstimate.DISTINCT_BYTES_PER_VALUE;
        double foretold =
                groups * estimate.bytesPerGroup() + SITES * estimate.bytesPerOuterGroup() + 10L * KEYS * bytesPerValue;
        assertThat(foretold / Objects.requireNonNull(operators.get()).heapBytes())
                .isBetween(0.7, 1.5);
        assertCharge(operators, KeyedOperators::heapBytes, 1.7);
        assertThat(blocks.closedThrough()).isEqualTo(SLIDES);
    }

    @Test
    void thePlanForetellsTheIndexOfAFullWindow() {
        int seconds = 1_200;
        String hop = HOP.replace("'10' SECOND", "'" + seconds + "' SECOND(4)");
        QueryPlan plan = Reading.plan(
                ("WITH d AS (SELECT window_end, site, rack, device, MEDIAN(load) AS m FROM HOP GROUP BY window_end, site, rack, device),"
                                + " f AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end)"
                                + " SELECT site, COUNT(*) FILTER (WHERE m > fleet) AS above FROM d JOIN f USING (window_end) GROUP BY window_end, site")
                        .replace("HOP", hop));
        BlockStore blocks = new BlockStore(Reading.SCHEMA, () -> log, 0, 1);
        KeyedOperators operators = operators(plan, blocks);
        ReadingBatch batch = new ReadingBatch(Reading.SCHEMA, KEYS);
        for (int key = 0; key < KEYS; key++) {
            int row = batch.addRow();
            batch.strings(1)[row] = "site " + key / 40;
            batch.longs(3)[row] = key;
        }
        GroupEstimate estimate = GroupEstimate.of(plan, 0, Reading.SCHEMA);
        for (long slide = 1; slide <= seconds; slide++) {
            for (int row = 0; row < KEYS; row++) {
                batch.longs(0)[row] = slide * 1000 - 1000;
                batch.longs(4)[row] = row / 16L + random.nextInt(4);
            }
            blocks.addAll(batch);
            blocks.closeThrough(slide);
            long threshold = KEYS / 32 + slide % 3;
            byte[] globals =
                    new Globals(plan.globals().stream().map(_ -> threshold).toList(), 0, 0, null).encode();
            Span input = new Span(slide - 1, slide, List.of(new Span.Item(slide, globals)));
            while (operators.advance(input).through() < slide) {}
        }
        double foretold = KEYS * estimate.bytesPerGroup()
                + KEYS / 40.0 * estimate.bytesPerOuterGroup()
                + estimate.indexHeapBytes((double) KEYS * seconds)
                + estimate.indexHeapBytesPerPartition();
        assertThat(foretold / operators.heapBytes()).isBetween(0.9, 1.5);
    }

    @Test
    void keyedOperatorsAskBeforeTheyMakeRoomForManyGroups() {
        QueryPlan plan = Reading.plan("SELECT site, rack, device, MEDIAN(load) AS m FROM " + HOP
                + " GROUP BY window_end, site, rack, device");
        KeyedOperators operators = operators(plan, blocks(1_000, 1));
        operators.growOnlyIf(bytes -> bytes < 1 << 20);

        assertThatThrownBy(() -> operators.advance(Span.empty(0, 1))).isInstanceOf(OutOfRoomException.class);
        assertThat(operators.heapBytes()).isLessThan(1 << 20);
    }

    @Test
    void keyedOperatorsAskBeforeTheirTablesOfDistinctValuesDouble() {
        QueryPlan plan =
                Reading.plan("SELECT site, COUNT(DISTINCT load) AS n FROM " + HOP + " GROUP BY window_end, site");
        KeyedOperators operators = operators(plan, blocks(1_000_000, SLIDES));
        operators.growOnlyIf(bytes -> bytes < 6 << 20);

        assertThatThrownBy(() -> run(operators, plan)).isInstanceOf(OutOfRoomException.class);
        assertThat(operators.heapBytes()).isLessThan(6 << 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000_000, 100_000_000, Long.MAX_VALUE})
    void aCountTreeKnowsItsSize(long values) {
        QueryPlan plan = Reading.plan("SELECT MEDIAN(level) AS m FROM " + HOP + " GROUP BY window_end");
        BlockStore blocks = blocks(values, SLIDES);
        SlideLog ring = SlideLog.open(machine.disk(), "ring", machine.loop());
        for (long slide = 1; slide <= SLIDES; slide++) {
            byte[] counts = SlideCounts.of(
                    plan.globals().getFirst().measure(),
                    Reading.SCHEMA,
                    blocks.read(slide),
                    blocks.keys(),
                    blocks.buffers());
            ring.append(new Span(slide - 1, slide, List.of(new Span.Item(slide, Objects.requireNonNull(counts)))));
        }
        AtomicReference<RangeWindow> window = new AtomicReference<>(new RangeWindow(ring, 0, 10, true));
        for (long slide = 1; slide <= SLIDES; ) {
            slide += Objects.requireNonNull(window.get()).seek(slide) ? 1 : 0;
        }

        assertCharge(window, RangeWindow::heapBytes, 1.3);
        assertThat(ring.heldThrough(0)).isEqualTo(SLIDES);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, SLIDES / 2, SLIDES})
    void aPartitionKnowsItsSize(int closedThrough) {
        AtomicReference<BlockStore> blocks = new AtomicReference<>(blocks(1_000_000, closedThrough));
        LongStream.rangeClosed(1, closedThrough)
                .forEach(slide ->
                        Objects.requireNonNull(blocks.get()).read(slide).column(4));

        assertCharge(blocks, store -> store.keys().heapBytes() + store.openBytes() + store.cachedBytes(), 1.3);
    }

    private static <T> void assertCharge(AtomicReference<T> only, ToLongFunction<T> charge, double mostTimes) {
        long charged = charge.applyAsLong(Objects.requireNonNull(only.get()));
        long with = liveBytes();
        only.set(null);
        long measured = with - liveBytes();
        assertThat(measured).isGreaterThan(500_000);
        assertThat((double) charged / measured).isBetween(0.9, mostTimes);
    }

    static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getCollectionUsage() != null)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }

    private static KeyedOperators operators(QueryPlan plan, BlockStore blocks) {
        return new KeyedOperators(plan, blocks, new IndexDisk().indexes(), 0, 1, 0, Globals.ofEmptyWindows(plan));
    }

    private static void run(KeyedOperators operators, QueryPlan plan) {
        byte[] globals = new Globals(plan.globals().stream().map(_ -> 500_000L).toList(), 0, 0, null).encode();
        List<Span.Item> items = new ArrayList<>();
        LongStream.rangeClosed(1, SLIDES).forEach(slide -> items.add(new Span.Item(slide, globals)));
        Span input = new Span(0, SLIDES, items);
        for (long position = 0; position < SLIDES; ) {
            position = operators.advance(input.slice(position, SLIDES)).through();
        }
    }

    /** A reading a second from each key: four devices a site, in twenty racks. */
    private BlockStore blocks(long values, long closedThrough) {
        BlockStore blocks = new BlockStore(Reading.SCHEMA, () -> log, 0, 1);
        for (int second = 0; second < SLIDES; second++) {
            ReadingBatch batch = new ReadingBatch(Reading.SCHEMA, KEYS);
            for (int key = 0; key < KEYS; key++) {
                int row = batch.addRow();
                batch.longs(0)[row] = second * 1000L;
                batch.strings(1)[row] = "site " + key / 4;
                batch.longs(2)[row] = key % 20;
                batch.longs(3)[row] = key;
                batch.longs(4)[row] = random.nextLong(1_000_000);
                batch.longs(5)[row] = random.nextLong(values);
            }
            blocks.addAll(batch);
        }
        blocks.closeThrough(closedThrough);
        return blocks;
    }
}
