package io.surety.storage.block;

import static io.surety.storage.block.SampleReadings.SLIDE;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** From open readings of every kind to a block, and back. */
class BlockFormatTest {
    private static final int SMALL_SLIDES = 300;

    private final Buffers buffers = new Buffers();

    @Test
    void aTileHasEachKeysEarliestReadingAndThenTheOthers() {
        forRandomSlides((_, batch) -> {
            List<Integer> order =
                    new ArrayList<>(IntStream.range(0, batch.size()).boxed().toList());
            order.sort(Comparator.<Integer>comparingLong(row -> batch.longs(1)[row])
                    .thenComparingLong(row -> batch.longs(0)[row])
                    .thenComparingLong(batch::sequenceOf));
            BitSet keys = new BitSet();
            BitSet extras = new BitSet();
            for (int row : order) {
                extras.set(row, keys.get((int) batch.longs(1)[row]));
                keys.set((int) batch.longs(1)[row]);
            }
            order.sort(Comparator.<Integer>comparingLong(row -> batch.longs(1)[row] / Tiles.KEYS)
                    .thenComparing(row -> extras.get(row)));

            List<List<Long>> found = new ArrayList<>();
            Block block = Block.of(SLIDE, batch, idsOf(batch));
            for (Tiles tile = block.tiles(); tile.next(); ) {
                BitSet present = keys.get(tile.number() * Tiles.KEYS, (tile.number() + 1) * Tiles.KEYS);
                assertThat(BitSet.valueOf(tile.present())).isEqualTo(present);
                assertThat(tile.firsts()).isEqualTo(present.cardinality());
                IntStream.range(0, tile.size())
                        .forEach(row -> found.add(
                                cells(batch, column -> column == 1 ? tile.keyIds()[row] : tile.values(column)[row])));
            }
            assertThat(found)
                    .hasSize(block.size())
                    .isEqualTo(order.stream()
                            .map(row -> cells(batch, column -> batch.longs(column)[row]))
                            .toList());
        });
    }

    @Test
    void theBytesDependOnNeitherOrderNorPackingNorRestartsNorReusedChunks() {
        forRandomSlides((random, batch) -> {
            byte[] expected = Block.of(SLIDE, batch, idsOf(batch)).bytes();
            ReadingBatch shuffled = batch.select(
                    IntArrays.shuffle(IntStream.range(0, batch.size()).toArray(), random));
            assertThat(addRoughly(random, batch, batch.size()).seal(buffers).bytes())
                    .isEqualTo(expected);
            assertThat(addRoughly(random, shuffled, batch.size()).seal(buffers).bytes())
                    .isEqualTo(expected);
        });
    }

    @Test
    void openAndClosedSlidesKnowExactlyTheirOwnReadings() {
        forRandomSlides((random, batch) -> {
            int saved = batch.size() * 3 / 4;
            SlideReadings open = addRoughly(random, batch, saved);
            Tiles closed = open.seal(buffers).tiles();
            List<Integer> values = batch.schema().valueColumns();
            for (int row = 0; row < batch.size(); row++) {
                Verdict ifSaved = values.isEmpty() || random.nextBoolean() ? Verdict.DUPLICATE : Verdict.CONFLICT;
                if (ifSaved == Verdict.CONFLICT) {
                    batch.longs(values.get(random.nextInt(values.size())))[row] ^= 1L << random.nextInt(64);
                }
                int id = (int) batch.longs(1)[row];
                Verdict loose = open.compareLoose(id, batch, row);
                assertThat(loose != null ? loose : new PackedSearch(new BitSet()).compare(open, id, batch, row))
                        .isEqualTo(row < saved ? ifSaved : null);
                assertThat(closed.compare(BlockColumns.of(batch.schema()), id, batch, row))
                        .isEqualTo(row < saved ? ifSaved : null);
            }
        });
    }

    @Test
    void anOpenSlideTakesHeapInProportionToItsReadings() {
        assertThat(bytesAReading(100_000, 1)).isLessThan(9);
        for (int stride : new int[] {2, 3, 10, 1024, 10_000}) {
            assertThat(bytesAReading(399, stride)).isLessThan(40);
            assertThat(bytesAReading(Math.min(100_000, 3_999_999 / stride), stride))
                    .isLessThan(40);
        }
    }

    @Test
    void aSettledSlideTakesLess() {
        SlideReadings readings = slideOf(100_000, 1);
        readings.settle();
        assertThat(readings.heapBytes()).isLessThan(5 * 100_000);
    }

    private double bytesAReading(int rows, int idStride) {
        return (double) slideOf(rows, idStride).heapBytes() / rows;
    }

    private SlideReadings slideOf(int rows, int idStride) {
        ReadingBatch batch = new ReadingBatch(SampleReadings.schema(1, false), rows);
        batch.resize(rows);
        Arrays.fill(batch.longs(0), BlockColumns.startMs(SLIDE));
        Arrays.setAll(batch.longs(1), row -> (long) row * idStride);
        Arrays.fill(batch.longs(2), 5);
        BlockColumns layout = BlockColumns.of(batch.schema());
        SlideReadings readings =
                new SlideReadings(layout, SLIDE, new Spares(layout, () -> buffers, () -> rows * idStride));
        add(readings, batch, 0, rows);
        return readings;
    }

    private static void forRandomSlides(BiConsumer<Random, ReadingBatch> check) {
        for (int seed = 0; seed < SMALL_SLIDES + 2; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            StreamSchema schema = SampleReadings.schema(random.nextInt(3), random.nextBoolean());
            int rows = seed < SMALL_SLIDES ? 1 + random.nextInt(seed % 2 == 0 ? 5000 : 150) : 300_000;
            try {
                check.accept(random, SampleReadings.of(random, schema, rows));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    /** Adds the first rows in pieces to chunks that have been used, between previews, packings, snapshots and upgrades. */
    private SlideReadings addRoughly(Random random, ReadingBatch batch, int rows) {
        BlockColumns layout = BlockColumns.of(batch.schema());
        int idLimit = random.nextInt(20_000);
        Spares spares = new Spares(layout, () -> buffers, () -> idLimit);
        SlideReadings earlier = new SlideReadings(layout, SLIDE, spares);
        ReadingBatch others = SampleReadings.of(random, batch.schema(), 1 + rows);
        add(earlier, others, 0, others.size());
        earlier.settle();
        spares.manner = random.nextInt(3) == 0 ? BlockStore.Manner.OLD_TILES : BlockStore.Manner.DENSE;

        SlideReadings readings = new SlideReadings(layout, SLIDE, spares);
        for (int from = 0, to; from < rows; from = to) {
            to = Math.min(rows, from + 1 + random.nextInt(1 + rows / 2));
            add(readings, batch, from, to);
            switch (random.nextInt(6)) {
                case 0 -> readings.pack(true, to % 3 == 0 ? BlockStore.Packing.KEY_LISTS : BlockStore.Packing.TILES);
                case 1 -> assertThat(readings.seal(buffers).size()).isEqualTo(to);
                case 2 -> {
                    ByteWriter out = new ByteWriter();
                    readings.write(out);
                    readings = SlideReadings.read(
                            layout, SLIDE, spares, new ByteReader(out.toBytes()), BlockStore.Kinds.ALL);
                }
                case 3 -> {
                    spares.manner = BlockStore.Manner.DENSE;
                    readings.followManner();
                }
                default -> {}
            }
        }
        assertThat(BitSet.valueOf(readings.keyBits(HashKeyTable.MAX_KEYS)).stream()
                        .toArray())
                .isEqualTo(
                        Arrays.stream(idsOf(batch), 0, rows).sorted().distinct().toArray());
        return readings;
    }

    private static void add(SlideReadings readings, ReadingBatch batch, int from, int to) {
        IntStream.range(from, to).forEach(row -> readings.add((int) batch.longs(1)[row], batch, row));
    }

    private static int[] idsOf(ReadingBatch batch) {
        return Arrays.stream(batch.longs(1), 0, batch.size())
                .mapToInt(key -> (int) key)
                .toArray();
    }

    private static List<Long> cells(ReadingBatch batch, IntToLongFunction byColumn) {
        return IntStream.range(0, batch.schema().columns().size())
                .mapToLong(byColumn)
                .boxed()
                .toList();
    }
}
