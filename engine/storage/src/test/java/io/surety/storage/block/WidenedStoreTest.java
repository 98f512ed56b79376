package io.surety.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns are appended to a slide whose readings are listed, placed, packed and spilled. A reading's sequence is its row in {@code all}. */
class WidenedStoreTest {
    private static final long SLIDE = 10;
    private static final StreamSchema FIRST = new StreamSchema(
            List.of(
                    new Column("key", ColumnType.BIGINT),
                    new Column("n", ColumnType.BIGINT),
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("load", ColumnType.BIGINT)),
            2,
            List.of(0),
            1,
            1,
            null,
            0,
            0,
            0);
    private static final List<Column> MORE = Stream.of("a", "b", "c")
            .map(name -> new Column(name, ColumnType.BIGINT))
            .toList();

    private final SingleMachine host = new SingleMachine(1);
    private final SlideLog log = SlideLog.open(host.disk(), "blocks", host.loop());
    private final SlideLog spillLog = SlideLog.open(host.disk(), "spills", host.loop());
    private final ReadingBatch all = new ReadingBatch(FIRST.withCoded(MORE), 0);
    private final List<ReadingBatch> sent = new ArrayList<>();
    private BlockStore store = new BlockStore(FIRST, () -> log, SLIDE - 1, 1);
    private Spills spills = new Spills(store, () -> spillLog);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void itsBlockIsThatOfAStreamThatAlwaysHadThem(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        for (int step = 0; step < 8; step++) {
            store.widen(MORE.subList(0, step / 2));
            long denseBytes = store.denseBytes();
            if (random.nextBoolean()) {
                restart();
                assertThat(store.denseBytes()).isEqualTo(denseBytes);
            }
            add(random);
            if (random.nextInt(4) == 0) {
                store.packThrough(
                        SLIDE, true, (seed + step) % 2 == 0 ? BlockStore.Packing.TILES : BlockStore.Packing.KEY_LISTS);
            } else if (random.nextBoolean()) {
                spills.spillPast(SLIDE - 1);
            }
            sent.forEach(batch -> assertThat(whileOpen(batch)).containsOnly(Verdict.DUPLICATE));
            assertThat(whileOpen(all)).containsOnly(Verdict.DUPLICATE);
            assertThat(whileOpen(changed(random))).containsOnly(Verdict.CONFLICT);
        }
        spills.readThrough(SLIDE, Long.MAX_VALUE).forEach(spills::takeBack);
        store.closeThrough(SLIDE);
        restart();

        Block block = store.read(SLIDE);
        assertThat(block.bytes()).isEqualTo(Block.of(SLIDE, all, idsOf(all)).bytes());
        for (int number = 0; number < 3; number++) {
            for (Tiles tile = store.readTiles(SLIDE, number, number + 1); tile.next(); ) {
                for (int row = 0; row < tile.size(); row++) {
                    for (int column = 7; column > 1; column--) {
                        assertThat(tile.values(column)[row])
                                .isEqualTo(column == 7 ? 0 : all.longs(column)[(int) tile.values(1)[row]]);
                    }
                }
            }
        }
        sent.forEach(
                batch -> assertThat(onceClosed(batch)).hasSize(batch.size()).containsOnly(Verdict.DUPLICATE));
        assertThat(onceClosed(changed(random))).hasSize(all.size()).containsOnly(Verdict.CONFLICT);
    }

    private void add(Random random) {
        ReadingBatch batch = new ReadingBatch(store.schema(), 0);
        int filled = random.nextInt(1 << 7) | 1 << 3;
        int shift = random.nextInt(Long.SIZE);
        for (int key = random.nextBoolean() ? 20 : 2_500; key > 0; key--) {
            int row = batch.addRow();
            batch.longs(0)[row] = key;
            batch.longs(1)[row] = (long) all.size() + row;
            batch.longs(2)[row] = SLIDE * 1000 - 1 - random.nextInt(3);
            for (int column = 3; column < store.schema().columns().size(); column++) {
                batch.longs(column)[row] =
                        (filled >> column & 1) == 0 || random.nextBoolean() ? 0 : random.nextLong() >> shift;
            }
        }
        store.addAll(batch);
        sent.add(batch);
        all.addRows(ReadingBatch.decode(all.schema(), batch.encode()));
    }

    private ReadingBatch changed(Random random) {
        ReadingBatch copy = all.select(IntStream.range(0, all.size()).toArray());
        IntStream.range(0, copy.size()).forEach(row -> copy.longs(random.nextInt(3, 7))[row]++);
        return copy;
    }

    private void restart() {
        ByteWriter out = new ByteWriter();
        store.write(out);
        spills.write(out);
        store = new BlockStore(FIRST, () -> log, SLIDE - 1, 2);
        spills = new Spills(store, () -> spillLog);
        ByteReader in = new ByteReader(out.toBytes());
        store.restore(in, BlockStore.Kinds.ALL);
        spills.restore(in);
    }

    private int[] idsOf(ReadingBatch batch) {
        return IntStream.range(0, batch.size())
                .map(row -> store.keys().find(batch, row))
                .toArray();
    }

    private List<Verdict> whileOpen(ReadingBatch batch) {
        int[] ids = idsOf(batch);
        BitSet wanted = new BitSet();
        IntStream.of(ids).forEach(wanted::set);
        SlideReadings open = store.openOrStart(SLIDE);
        PackedSearch packed = new PackedSearch(wanted);
        PickedRows spilled = spills.search(SLIDE, wanted);
        return IntStream.range(0, ids.length)
                .mapToObj(row -> {
                    Verdict found = open.compareLoose(ids[row], batch, row);
                    found = found != null ? found : packed.compare(open, ids[row], batch, row);
                    found = found != null ? found : spilled.compare(ids[row], batch, row);
                    return found != null ? found : Verdict.SAVED;
                })
                .distinct()
                .toList();
    }

    private List<Verdict> onceClosed(ReadingBatch batch) {
        List<Verdict> found = new ArrayList<>();
        store.search(
                SLIDE,
                batch,
                IntStream.range(0, batch.size()).toArray(),
                idsOf(batch),
                (verdict, _) -> found.add(verdict));
        return found;
    }
}
