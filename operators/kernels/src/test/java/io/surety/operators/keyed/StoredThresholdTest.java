package io.surety.operators.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.Globals;
import io.surety.operators.keyed.threshold.BandLimits;
import io.surety.operators.rows.RowChanges;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A threshold over real blocks, large enough for bitmaps and trees, on fleets that once stalled results. */
class StoredThresholdTest {
    private static final int PLUGS = 1500;
    private static final int WINDOW = 60;
    private static final int SECONDS = 200;
    private static final int SILENT = -1;
    private static final int TIE = 500_000;
    private static final QueryPlan PLAN = Plans.of(1, List.of(Plans.byKey(WINDOW, Kind.QUANTILE_EXCEEDS, Plans.LOAD)));

    enum Fleet {
        /** About half of the loads lie beyond a wide gap, which the median jumps. */
        GAP,
        /** Half of the loads are equal, and the threshold crosses them every second. */
        TIED,
        /** A third of the plugs report, and then all do, with higher loads. */
        TRIPLED,
        /** The threshold leaps anywhere, so blocks must be searched. */
        LEAPING
    }

    @ParameterizedTest
    @EnumSource
    void verdictsAreRightAndAResultSearchesFewBlocks(Fleet fleet) {
        SingleMachine machine = new SingleMachine(1);
        SlideLog log = SlideLog.open(machine.disk(), "blocks", machine.loop());
        BlockStore store = new BlockStore(Sample.SCHEMA, () -> log, 0, 1);
        Watched blocks = new Watched(store);
        KeyedOperators operators = new KeyedOperators(
                PLAN, blocks, 0, 1, 0, Globals.ofEmptyWindows(PLAN), 20_000, new BandLimits(1, 8, 1 << 20));
        SplittableRandom random = new SplittableRandom(1);
        List<int[]> loads = new ArrayList<>();
        Map<Long, Boolean> verdicts = new TreeMap<>();
        int mostSearched = 0;
        int allSearched = 0;
        for (int slide = 1; slide <= SECONDS; slide++) {
            loads.add(loadsOf(fleet, slide, random));
            store.addAll(batchOf(slide, loads.getLast()));
            store.closeThrough(slide);
            List<int[]> window = loads.subList(Math.max(0, slide - WINDOW), slide);
            long threshold = thresholdOf(fleet, slide, window, random);
            while (operators.prepare()) {
                assertThat(blocks.searched).as("preparing comes to an end").isLessThan(10 * WINDOW);
            }
            blocks.searched = 0;
            Span globals = new Span(
                    slide - 1,
                    slide,
                    List.of(new Span.Item(slide, new Globals(List.of(threshold), 0, 0, null).encode())));
            Span changes;
            do {
                changes = operators.advance(globals);
            } while (changes.through() < slide);
            mostSearched = slide > WINDOW ? Math.max(mostSearched, blocks.searched) : 0;
            allSearched += slide > WINDOW ? blocks.searched : 0;
            for (Span.Item item : changes.items()) {
                RowChanges.decode(PLAN.keyed(), item.value())
                        .feeds()
                        .getFirst()
                        .upserted()
                        .forEach(row -> verdicts.put(row.number(1), row.number(2) == 1));
            }
            assertThat(verdicts).as("at %d", slide).isEqualTo(expected(window, threshold));
        }
        assertThat(mostSearched).isLessThanOrEqualTo(fleet == Fleet.LEAPING ? WINDOW : WINDOW / 3);
        if (fleet != Fleet.LEAPING) {
            assertThat(allSearched).as("bands are loaded ahead of need").isLessThan(WINDOW);
        }
    }

    private static int[] loadsOf(Fleet fleet, int slide, SplittableRandom random) {
        int[] loads = new int[PLUGS];
        Arrays.setAll(loads, plug -> {
            int load = plug * 500 + random.nextInt(250_000);
            return switch (fleet) {
                case GAP -> load + (random.nextInt(100) < (slide / 40 % 2 == 0 ? 35 : 65) ? 2_000_000_000 : 0);
                case TIED -> random.nextBoolean() ? TIE : load;
                case TRIPLED -> plug % 3 == 0 ? load : slide > 100 ? load + 100_000 : SILENT;
                case LEAPING -> slide > 1 && random.nextInt(10) == 0 ? SILENT : load;
            };
        });
        return loads;
    }

    private static long thresholdOf(Fleet fleet, int slide, List<int[]> window, SplittableRandom random) {
        return switch (fleet) {
            case TIED -> TIE - slide % 2;
            case LEAPING -> random.nextInt(1_000_000);
            case GAP, TRIPLED -> {
                int[] all = window.stream()
                        .flatMapToInt(Arrays::stream)
                        .filter(load -> load != SILENT)
                        .sorted()
                        .toArray();
                yield all[(all.length - 1) / 2];
            }
        };
    }

    private static ReadingBatch batchOf(int slide, int[] loads) {
        ReadingBatch batch = new ReadingBatch(Sample.SCHEMA, PLUGS);
        for (int plug = 0; plug < PLUGS; plug++) {
            if (loads[plug] != SILENT) {
                int row = batch.addRow();
                batch.longs(Sample.TIME)[row] = (slide - 1) * 1000L;
                batch.strings(1)[row] = "site";
                batch.longs(Sample.DEVICE)[row] = plug;
                batch.longs(Sample.LOAD)[row] = loads[plug];
            }
        }
        return batch;
    }

    private static Map<Long, Boolean> expected(List<int[]> window, long threshold) {
        Map<Long, Boolean> verdicts = new TreeMap<>();
        for (int plug = 0; plug < PLUGS; plug++) {
            int readings = 0;
            int above = 0;
            for (int[] loads : window) {
                readings += loads[plug] == SILENT ? 0 : 1;
                above += loads[plug] > threshold ? 1 : 0;
            }
            if (readings > 0) {
                verdicts.put((long) plug, 2 * above > readings);
            }
        }
        return verdicts;
    }

    private static final class Watched implements BlockSource {
        private final BlockSource blocks;
        int searched;

        Watched(BlockSource blocks) {
            this.blocks = blocks;
        }

        @Override
        public StreamSchema schema() {
            return blocks.schema();
        }

        @Override
        public KeyTable keys() {
            return blocks.keys();
        }

        @Override
        public long nextBlock(long after) {
            return blocks.nextBlock(after);
        }

        @Override
        public Block read(long slide) {
            return blocks.read(slide);
        }

        @Override
        public Block peek(long slide) {
            searched++;
            return blocks.peek(slide);
        }
    }
}
