package io.surety.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.Buffers;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.keys.Run;
import io.surety.protocol.keys.RunPacker;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One slide takes runs whole where it can, and its twin takes the same readings one by one. */
class SlideReadingsTest {
    private static final long SLIDE = 1_800_000_000;
    private static final int KEYS = 20_000;

    private final Buffers buffers = new Buffers();
    private final RowBuffers rowBuffers = RowBuffers.of(buffers);
    private int runsTaken;
    private int runsRefused;

    @Test
    void aBlockDoesNotDependOnHowItsReadingsWereGrouped() {
        for (int seed = 0; seed < 150; seed++) {
            check(new Random(seed), "seed " + seed);
        }
        assertThat(Math.min(runsTaken, runsRefused)).isGreaterThan(100);
    }

    private void check(Random random, String label) {
        List<Column> columns = List.of(
                new Column("ts", ColumnType.TIMESTAMP),
                new Column("key", ColumnType.BIGINT),
                new Column("a", ColumnType.BIGINT),
                new Column("b", ColumnType.BIGINT));
        StreamSchema schema =
                new StreamSchema(columns, 0, List.of(1), random.nextInt(3) == 0 ? 3 : -1, 1, null, 0, 0, 0);
        BlockColumns layout = BlockColumns.of(schema);
        HashKeyTable keys = tableOf(schema);
        RunPacker packer = new RunPacker(schema);
        SlideReadings grouped = new SlideReadings(layout, SLIDE);
        SlideReadings plain = new SlideReadings(layout, SLIDE);
        Set<List<Long>> identities = new HashSet<>();
        Set<List<Long>> saved = new HashSet<>();
        long[] newestMs = new long[KEYS];
        for (int batches = 1 + random.nextInt(8); batches > 0; batches--) {
            ReadingBatch sent = randomBatch(schema, random);
            int[] sentIds = IntStream.range(0, sent.size())
                    .map(row -> (int) sent.longs(1)[row])
                    .toArray();
            for (Run run : packer.pack(sent, sentIds).runs()) {
                boolean taken = grouped.addIfNew(run, keys, rowBuffers);
                runsTaken += taken ? 1 : 0;
                runsRefused += taken ? 0 : 1;
                ReadingBatch rows = new ReadingBatch(schema, 0);
                int[] ids = packer.unpack(run, rows);
                for (int row = 0; row < rows.size(); row++) {
                    long timeMs = rows.longs(0)[row];
                    if (identities.add(List.of((long) ids[row], timeMs, rows.sequenceOf(row)))) {
                        saved.add(List.of((long) ids[row], timeMs, rows.longs(2)[row], rows.longs(3)[row]));
                        newestMs[ids[row]] = Math.max(newestMs[ids[row]], timeMs);
                        plain.add(ids[row], rows, row);
                        if (!taken) {
                            keys.noteReading(ids[row], timeMs, rows.sequenceOf(row));
                            grouped.add(ids[row], rows, row);
                        }
                    } else {
                        assertThat(taken).as(label).isFalse();
                    }
                }
            }
            ByteWriter snapshot = new ByteWriter();
            grouped.write(snapshot);
            grouped = new SlideReadings(layout, SLIDE);
            grouped.restore(new ByteReader(snapshot.toBytes()), true);
        }

        byte[] bytes = grouped.seal(ArrayList::new, buffers);
        assertThat(bytes).as(label).isEqualTo(plain.seal(ArrayList::new, buffers));
        assertThat(rowsOf(BlockFormat.decode(layout, SLIDE, bytes)).equals(saved))
                .as(label)
                .isTrue();
        assertThat(IntStream.range(0, KEYS).filter(id -> newestMs[id] > 0))
                .as(label)
                .allMatch(id -> keys.isAfterNewest(id, newestMs[id] + 1, 0)
                        && !keys.isAfterNewest(id, newestMs[id], Long.MIN_VALUE));
    }

    private static Set<List<Long>> rowsOf(Block block) {
        Set<List<Long>> rows = new HashSet<>();
        int[] ids = block.keyIds();
        long[][] columns = {block.column(0), block.column(2), block.column(3)};
        for (int row = 0; row < block.size(); row++) {
            assertThat(rows.add(List.of((long) ids[row], columns[0][row], columns[1][row], columns[2][row])))
                    .isTrue();
        }
        return rows;
    }

    /** Each key is its own id. */
    private static HashKeyTable tableOf(StreamSchema schema) {
        HashKeyTable keys = new HashKeyTable(schema, 1);
        ReadingBatch batch = new ReadingBatch(schema, 1);
        batch.resize(1);
        for (int key = 0; key < KEYS; key++) {
            batch.longs(1)[0] = key;
            keys.noteReading(keys.add(batch, 0, Long.MIN_VALUE), 0, 0);
        }
        return keys;
    }

    private static ReadingBatch randomBatch(StreamSchema schema, Random random) {
        int step = 1 << random.nextInt(7);
        int[] keys = IntStream.iterate(random.nextInt(KEYS), key -> key < KEYS, key -> key + 1 + random.nextInt(step))
                .limit(1 + random.nextInt(3000))
                .flatMap(key -> step == 4 && random.nextInt(10) == 0 ? IntStream.of(key, key) : IntStream.of(key))
                .toArray();
        if (random.nextBoolean()) {
            IntArrays.shuffle(keys, random);
        }
        int firstMs = random.nextInt(3) * 333;
        int spreadMs = random.nextInt(3) == 0 ? 333 : 1;
        int shift = random.nextInt(64);
        ReadingBatch batch = new ReadingBatch(schema, keys.length);
        for (int key : keys) {
            int row = batch.addRow();
            batch.longs(0)[row] = StreamSchema.startMs(SLIDE) + firstMs + random.nextInt(spreadMs);
            batch.longs(1)[row] = key;
            batch.longs(2)[row] = random.nextBoolean() ? 0 : random.nextLong() >> shift;
            batch.longs(3)[row] = random.nextInt(2);
        }
        return batch;
    }
}
