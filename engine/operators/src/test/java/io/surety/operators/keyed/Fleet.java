package io.surety.operators.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.Globals;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.operators.rows.RowChanges;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.Tiles;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** Plugs in real blocks, and tasks that compare each one's median with a threshold. Blocks that are read are counted. */
final class Fleet implements BlockSource {
    private record Second(int[] plugs, long[] loads) {}

    private final int plugCount;
    private final int windowSeconds;
    private final BlockStore store;
    private final NavigableMap<Long, Second> seconds = new TreeMap<>();
    private long reads;

    Fleet(int plugCount, int windowSeconds) {
        this.plugCount = plugCount;
        this.windowSeconds = windowSeconds;
        Platform platform = new Simulation(0).machine("blocks").boot();
        SlideLog log = SlideLog.open(platform.disk(), "blocks", platform.mainLoop());
        store = new BlockStore(Sample.SCHEMA, () -> log, 0, 1);
    }

    void close(long slide, int[] plugs, long[] loads) {
        ReadingBatch batch = new ReadingBatch(Sample.SCHEMA, plugs.length);
        for (int i = 0; i < plugs.length; i++) {
            int row = batch.addRow();
            batch.longs(Sample.TIME)[row] = (slide - 1) * 1000 + 1000L * i / plugs.length;
            batch.strings(Sample.SITE)[row] = "a";
            batch.longs(Sample.DEVICE)[row] = plugs[i];
            batch.longs(Sample.LOAD)[row] = loads[i];
        }
        store.addAll(batch);
        store.closeThrough(slide);
        seconds.put(slide, new Second(plugs, loads));
    }

    /** How many stretches of blocks were read since the last call. */
    long takeReads() {
        long count = reads;
        reads = 0;
        return count;
    }

    /** One task, and the rows that a reader of its changes has: 0 for none, 1 for at most the threshold, and 2. */
    final class Task {
        private final QueryPlan plan;
        private final LongUnaryOperator thresholds;
        private final byte[] rows = new byte[plugCount];
        KeyedOperators operators;
        long position;

        /** @param leaps whether the threshold comes from a shorter window */
        Task(boolean leaps, LongUnaryOperator thresholds) {
            Expression load = new Expression.Input(Sample.LOAD, ColumnType.BIGINT);
            QueryPlan ofSecond = Plans.of(1, List.of(Plans.byKey(windowSeconds, Kind.QUANTILE_EXCEEDS, load)));
            this.plan = leaps ? ofSecond : Plans.withGlobalOver(windowSeconds, ofSecond);
            this.thresholds = thresholds;
        }

        Task start(ValueIndexes indexes, long sliceReadings) {
            if (operators != null) {
                operators.close();
            }
            operators =
                    new KeyedOperators(plan, Fleet.this, indexes, 0, 1, position, globalsAt(position), sliceReadings);
            return this;
        }

        /** Makes one call towards the next result, and says whether that finished it. */
        boolean step() {
            long slide = position + 1;
            Span changes = operators.advance(new Span(
                    position,
                    slide,
                    List.of(new Span.Item(slide, globalsAt(slide).encode()))));
            changes.items().forEach(item -> take(RowChanges.decode(plan.keyed(), item.value())));
            position = changes.through();
            return position == slide;
        }

        void advance() {
            for (int calls = 0; !step(); calls++) {
                assertThat(calls).isLessThan(100_000);
            }
        }

        void prepare() {
            for (int calls = 0; operators.prepare(); calls++) {
                assertThat(calls).as("preparing comes to an end").isLessThan(100_000);
            }
        }

        void check() {
            long threshold = thresholds.applyAsLong(position);
            int[] totals = new int[plugCount];
            int[] above = new int[plugCount];
            for (Second second : seconds.subMap(position - windowSeconds, false, position, true)
                    .values()) {
                for (int i = 0; i < second.plugs.length; i++) {
                    totals[second.plugs[i]]++;
                    above[second.plugs[i]] += second.loads[i] > threshold ? 1 : 0;
                }
            }
            byte[] expected = new byte[plugCount];
            for (int plug = 0; plug < plugCount; plug++) {
                expected[plug] = (byte) (totals[plug] == 0 ? 0 : 2 * above[plug] > totals[plug] ? 2 : 1);
            }
            assertThat(Arrays.mismatch(rows, expected))
                    .as("the first wrong plug at %d", position)
                    .isEqualTo(-1);
        }

        private void take(RowChanges changes) {
            if (changes.base()) {
                Arrays.fill(rows, (byte) 0);
            }
            changes.feeds().getFirst().removedKeys().forEach(key -> rows[(int) key.number(1)] = 0);
            changes.feeds()
                    .getFirst()
                    .upserted()
                    .forEach(row -> rows[(int) row.number(1)] = (byte) (1 + row.number(2)));
        }

        private Globals globalsAt(long slide) {
            return new Globals(List.of(thresholds.applyAsLong(slide)), 0, 0, null);
        }
    }

    @Override
    public StreamSchema schema() {
        return store.schema();
    }

    @Override
    public KeyTable keys() {
        return store.keys();
    }

    @Override
    public long nextBlock(long after) {
        return store.nextBlock(after);
    }

    @Override
    public Block read(long slide) {
        throw new AssertionError("a whole block is too much for one step");
    }

    @Override
    public Tiles readTiles(long slide, int fromTile, int toTile) {
        reads++;
        return store.readTiles(slide, fromTile, toTile);
    }
}
