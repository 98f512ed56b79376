package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.replica.Partition;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random streams and traffic against a map from identity to values. */
class RandomTrafficTest {
    private final Set<Verdict> seen = EnumSet.noneOf(Verdict.class);

    @Test
    void verdictsAndBlocksMatchAPlainModel() {
        for (int seed = 0; seed < 60; seed++) {
            new Run(seed).run();
        }
        assertThat(seen).isEqualTo(EnumSet.complementOf(EnumSet.of(Verdict.OVER_RATE)));
    }

    private static StreamSchema randomSchema(RandomGenerator random) {
        List<Column> columns = new ArrayList<>(List.of(new Column("ts", ColumnType.TIMESTAMP)));
        List<Integer> keys =
                IntStream.rangeClosed(1, 1 + random.nextInt(3)).boxed().toList();
        keys.forEach(key ->
                columns.add(new Column("k" + key, random.nextBoolean() ? ColumnType.BIGINT : ColumnType.VARCHAR)));
        int sequence = random.nextBoolean() ? columns.size() : -1;
        if (sequence >= 0) {
            columns.add(new Column("seq", ColumnType.BIGINT));
        }
        for (int values = random.nextInt(3); values > 0; values--) {
            columns.add(new Column("v" + values, ColumnType.decimal(4, 1)));
        }
        return new StreamSchema(
                columns, 0, keys, sequence, 1, null, random.nextInt(4) * 750L, 2000, random.nextInt(3) * 2500L);
    }

    private final class Run {
        private final String label;
        private final StreamSchema schema;
        private final TestStream stream;
        private final RandomGenerator random;
        private final Map<List<Object>, List<Object>> saved = new HashMap<>();
        private final Map<List<Object>, List<Object>> stored = new HashMap<>();
        private final int keyCount;
        private final int timeStepMs;
        private long checkedThrough;

        Run(int seed) {
            label = "seed " + seed;
            random = new SplittableRandom(seed);
            schema = randomSchema(random);
            stream = new TestStream(seed, schema, 1 + random.nextInt(3));
            keyCount = 1 << random.nextInt(8);
            timeStepMs = random.nextBoolean() ? 1000 : 125;
            checkedThrough = schema.closedThrough(stream.clockMs());
        }

        void run() {
            for (int step = 0; step < 50; step++) {
                List<CompletableFuture<Verdicts>> replies = new ArrayList<>();
                List<List<Verdict>> expected = new ArrayList<>();
                for (int batches = 1 + random.nextInt(3); batches > 0; batches--) {
                    ReadingBatch batch = randomBatch(step);
                    replies.add(stream.start(batch));
                    expected.add(IntStream.range(0, batch.size())
                            .mapToObj(row -> judge(batch, row))
                            .toList());
                }
                for (int i = 0; i < replies.size(); i++) {
                    Verdicts verdicts = stream.host.await(replies.get(i));
                    assertThat(IntStream.range(0, verdicts.rows())
                                    .mapToObj(verdicts::of)
                                    .toList())
                            .as(label)
                            .isEqualTo(expected.get(i));
                    seen.addAll(expected.get(i));
                }
                stream.advance(random.nextInt(25) == 0 ? 100_000_000_000L : random.nextInt(1500));
                collectBlocks();
                stream.floor = checkedThrough - random.nextInt(3);
            }
            stream.advance(10_000);
            collectBlocks();
            assertThat(stored).as(label).isEqualTo(saved);
            for (int partition = 0; partition < stream.partitions.size(); partition++) {
                Replay.check(stream, partition);
            }
        }

        private ReadingBatch randomBatch(int step) {
            ReadingBatch batch = new ReadingBatch(schema, 0);
            for (int rows = random.nextInt(random.nextBoolean() ? 10 : 600); rows > 0; rows--) {
                int row = batch.addRow();
                batch.longs(0)[row] = (stream.clockMs() + random.nextInt(-9000, 3000)) / timeStepMs * timeStepMs;
                long key = random.nextInt(keyCount) + (long) step * keyCount / 8;
                for (int column = 1; column < schema.columns().size(); column++) {
                    if (isText(column)) {
                        batch.strings(column)[row] = random.nextInt(300) == 0 ? "é".repeat(129) : "key " + key / column;
                    } else if (schema.keyColumns().contains(column)) {
                        batch.longs(column)[row] = key / column * 0x1234_5678_9ABC_DEF1L;
                    } else {
                        batch.longs(column)[row] = random.nextInt(300) == 0 ? -10_000 : random.nextInt(-1, 2);
                    }
                }
            }
            return batch;
        }

        private Verdict judge(ReadingBatch batch, int row) {
            List<Object> cells = IntStream.range(0, schema.columns().size())
                    .<Object>mapToObj(
                            column -> isText(column) ? batch.strings(column)[row] : (Object) batch.longs(column)[row])
                    .toList();
            List<Object> values = valuesOf(cells);
            if (values.contains(-10_000L) || cells.contains("é".repeat(129))) {
                return Verdict.INVALID;
            }
            long timeMs = batch.longs(0)[row];
            long closesMs = (timeMs / 1000 + 1) * 1000 + schema.latenessMs();
            long nowMs = stream.clockMs();
            List<Object> earlier = saved.get(identityOf(cells));
            if (timeMs > nowMs + schema.aheadMs()) {
                return Verdict.FUTURE;
            } else if (earlier != null && nowMs < closesMs + schema.rememberMs()) {
                return earlier.equals(values) ? Verdict.DUPLICATE : Verdict.CONFLICT;
            } else if (nowMs >= closesMs) {
                return Verdict.LATE;
            }
            saved.put(identityOf(cells), values);
            return Verdict.SAVED;
        }

        /** Reads new blocks before the floor passes them, while their key ids still hold. */
        private void collectBlocks() {
            for (Partition partition : stream.partitions) {
                assertThat(partition.closedThrough()).as(label).isEqualTo(schema.closedThrough(stream.clockMs()));
                BlockSource blocks = partition.blocks();
                for (long slide = blocks.nextBlock(checkedThrough);
                        slide != Long.MAX_VALUE;
                        slide = blocks.nextBlock(slide)) {
                    Block block = blocks.read(slide);
                    for (int row = 0; row < block.size(); row++) {
                        List<Object> cells = cellsOf(blocks, block, row);
                        assertThat(stored.put(identityOf(cells), valuesOf(cells)))
                                .as(label)
                                .isNull();
                    }
                }
            }
            checkedThrough = schema.closedThrough(stream.clockMs());
        }

        private List<Object> cellsOf(BlockSource blocks, Block block, int row) {
            List<Object> cells = new ArrayList<>();
            int id = block.keyIds()[row];
            for (int column = 0; column < schema.columns().size(); column++) {
                int part = schema.keyColumns().indexOf(column);
                if (isText(column)) {
                    cells.add(blocks.keys().stringPart(id, part));
                } else {
                    cells.add(part >= 0 ? blocks.keys().longPart(id, part) : block.column(column)[row]);
                }
            }
            return cells;
        }

        private List<Object> identityOf(List<Object> cells) {
            return cells.subList(0, 1 + Math.max(schema.keyColumns().size(), schema.sequenceColumn()));
        }

        private List<Object> valuesOf(List<Object> cells) {
            return cells.subList(identityOf(cells).size(), cells.size());
        }

        private boolean isText(int column) {
            return schema.columns().get(column).type().equals(ColumnType.VARCHAR);
        }
    }
}
