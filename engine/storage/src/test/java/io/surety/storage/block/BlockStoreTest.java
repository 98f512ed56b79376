package io.surety.storage.block;

import static io.surety.storage.block.SampleReadings.SLIDE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockStoreTest {
    private static final StreamSchema SCHEMA = SampleReadings.schema(2, true);

    private final SingleMachine host = new SingleMachine(1);
    private final SlideLog log = SlideLog.open(host.disk(), "blocks", host.loop());
    private final BlockStore store = new BlockStore(SCHEMA, () -> log, SLIDE - 1, 1);

    /** Those from which the last build with format 1 wrote the stored block. */
    private final ReadingBatch stored = SampleReadings.of(new Random(7), SCHEMA, 1500);

    @Test
    void aSortedBlockReadsAsItsReadingsWouldNowAndAReplayKeepsWhatFollowsIt() throws IOException {
        byte[] sorted = logSortedBlock();
        store.addAll(stored);
        Block tiled = store.preview(SLIDE);
        store.closeThrough(SLIDE);
        store.dropCaches();

        assertThat(log.get(SLIDE)).isEqualTo(sorted);
        assertThat(log.heldThrough(SLIDE)).isEqualTo(SLIDE + 5);
        assertThat(store.sizeOf(SLIDE)).isEqualTo(stored.size());
        assertSameTiles(store.readTiles(SLIDE, 0, 1), tiled.tiles(0, 1));
        assertThat(store.read(SLIDE).bytes()).isEqualTo(tiled.bytes());
        assertThat(verdictsOf(stored)).hasSize(stored.size()).containsOnly(Verdict.DUPLICATE);
    }

    @Test
    void aSortedBlockOfAnotherHistoryIsOverruled() throws IOException {
        var _ = logSortedBlock();
        stored.longs(2)[0]++;
        store.addAll(stored);
        store.closeThrough(SLIDE);
        store.dropCaches();

        assertThat(log.heldThrough(SLIDE)).isEqualTo(SLIDE);
        assertThat(verdictsOf(stored)).hasSize(stored.size()).containsOnly(Verdict.DUPLICATE);
    }

    /** As a derived stream has them. The spread is also the seed. */
    @ParameterizedTest
    @ValueSource(longs = {3, 1L << 30, Long.MAX_VALUE})
    void readingsOfOneKeyAndTimeAreOrderedByTheirValues(long spread) {
        Random random = new Random(spread);
        ReadingBatch batch = SampleReadings.of(random, SCHEMA, 1);
        int minor = SCHEMA.valueColumns().getFirst();
        int major = SCHEMA.valueColumns().getLast();
        List<long[]> added = new ArrayList<>();
        for (int count = 0; count < 300; count++) {
            added.add(random.longs(2, -spread, spread).toArray());
            batch.longs(major)[0] = added.getLast()[0];
            batch.longs(minor)[0] = added.getLast()[1];
            store.addAll(batch);
        }

        Tiles tile = store.preview(SLIDE).tiles();

        assertThat(tile.next()).isTrue();
        added.sort(Arrays::compare);
        assertThat(IntStream.range(0, tile.size())
                        .mapToObj(row -> new long[] {tile.values(major)[row], tile.values(minor)[row]}))
                .containsExactlyElementsOf(added);
    }

    @Test
    void aDirectoryThatClaimsMoreThanItsBlockHasTakesNoHeapForThat() {
        // One row in one tile, which is numbered 0 and ends after 64 MiB.
        byte[] block = Arrays.copyOf(new byte[] {2, 1, 1, 0, 0, 0, 0, 0, 4}, 2 * BlockFormat.FIRST_READ_BYTES);
        store.closeThrough(SLIDE);
        log.cutAfter(SLIDE - 1);
        log.append(new Span(SLIDE - 1, SLIDE, List.of(new Span.Item(SLIDE, block))));

        var _ = store.readTiles(SLIDE, 0, 1);

        assertThat(store.cachedBytes()).isBetween(1L, 1L << 20);
    }

    /** Its directory is longer than the first read. */
    @Test
    void someTilesOfALargeBlockAreReadWithoutTheRest() {
        ReadingBatch batch = SampleReadings.of(new Random(1), SCHEMA, 1);
        for (int id = 0; id < 1_000_000; id += id % 7000 == 0 ? 3050 : 50) {
            batch.longs(2)[0] = 31L * id % 1000;
            store.openOrStart(SLIDE).add(id, batch, 0);
        }
        Block whole = store.preview(SLIDE);
        store.closeThrough(SLIDE);
        store.dropCaches();

        for (int from = 0; from < 1000; from += 9) {
            assertSameTiles(store.readTiles(SLIDE, from, from + from % 70), whole.tiles(from, from + from % 70));
        }
        for (int from = 0; from < 1000; from += 9) {
            store.dropCaches();
            assertSameTiles(store.readTiles(SLIDE, from, from + from % 70), whole.tiles(from, from + from % 70));
            assertThat(store.cachedBytes()).isLessThan(whole.heapBytes());
        }
    }

    /** The seed picks how many keys report, and the values' range, which may be all that ints have. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void aSlideThatIsSealedAgainAndAgainHasTheBytesOfOneThatIsSortedOnce(int seed) {
        Random random = new Random(seed);
        int[] ids = random.ints(0, 14_000)
                .distinct()
                .limit(List.of(900, 9_000, 14_000).get(seed % 3))
                .toArray();
        int shift = List.of(0, 1, 12, 31).get(seed % 4);
        ReadingBatch batch = new ReadingBatch(SCHEMA, ids.length);
        for (int id : ids) {
            int row = batch.addRow();
            batch.longs(0)[row] = BlockColumns.startMs(SLIDE) + (id < 5_000 && id % 8 > 0 ? 0 : random.nextInt(1000));
            for (int column = 2; column < 5; column++) {
                batch.longs(column)[row] = random.nextInt(3) < column - 2 ? 0 : random.nextInt() >> shift;
            }
            store.openOrStart(SLIDE).add(id, batch, row);
            if (random.nextInt(ids.length) < 6) {
                var _ = store.preview(SLIDE);
            }
        }

        assertThat(store.preview(SLIDE).bytes())
                .isEqualTo(Block.of(SLIDE, batch, ids).bytes());
    }

    @Test
    void aBlockStaysOnTheHeapOnlyWhileItIsSearchedAndHasRoom() {
        ReadingBatch batch = new ReadingBatch(SCHEMA, 20_000);
        for (int key = 0; key < 20_000; key++) {
            int row = batch.addRow();
            batch.longs(0)[row] = BlockColumns.startMs(SLIDE) + key % 1000;
            batch.longs(1)[row] = key;
        }
        store.addAll(batch);
        store.closeThrough(SLIDE);
        store.dropCaches();
        long blockBytes = log.get(SLIDE).length;
        ReadingBatch resent = batch.select(new int[] {5, 9_000, 19_999});

        var _ = store.shrinkCachesTo(blockBytes - 1);
        assertThat(verdictsOf(resent)).hasSize(3).containsOnly(Verdict.DUPLICATE);
        assertThat(store.shrinkCachesTo(blockBytes - 1)).isLessThan(blockBytes);

        store.dropCaches();
        var _ = store.shrinkCachesTo(2 * blockBytes);
        assertThat(verdictsOf(resent)).hasSize(3);
        log.cutAfter(SLIDE - 1);
        resent.longs(2)[1]++;
        for (int later = 1; later < 10; later++) {
            store.closeThrough(SLIDE + later);
            assertThat(verdictsOf(resent)).containsExactly(Verdict.DUPLICATE, Verdict.CONFLICT, Verdict.DUPLICATE);
        }
        assertThat(store.cachedBytes()).isGreaterThan(blockBytes);

        IntStream.range(10, 13).forEach(later -> store.closeThrough(SLIDE + later));
        assertThat(store.cachedBytes()).isZero();
    }

    @Test
    void tilesThatWereJustReadAreNotReadAgain() {
        ReadingBatch batch = SampleReadings.of(new Random(1), SCHEMA, 1);
        for (int id = 0; id < 50_000; id++) {
            batch.longs(2)[0] = 31L * id % 1000;
            store.openOrStart(SLIDE).add(id, batch, 0);
        }
        Block whole = store.preview(SLIDE);
        store.closeThrough(SLIDE);
        store.dropCaches();
        assertSameTiles(store.readTiles(SLIDE, 10, 30), whole.tiles(10, 30));

        log.cutAfter(SLIDE - 1);

        assertSameTiles(store.readTiles(SLIDE, 15, 30), whole.tiles(15, 30));
        assertThatThrownBy(() -> store.readTiles(SLIDE, 15, 31)).isInstanceOf(MissingSlidesException.class);
    }

    @Test
    void readingALargeBlockFromItsStartHasTheDiskFetchTheNext() {
        List<List<Object>> hints = new ArrayList<>();
        Disk disk = proxyOf(Disk.class, (_, call, arguments) -> {
            Object result = call.invoke(host.disk(), arguments);
            return !(result instanceof DiskFile file)
                    ? result
                    : proxyOf(
                            DiskFile.class,
                            (_, use, its) -> use.getName().equals("readAhead")
                                    ? hints.add(List.of(its))
                                    : use.invoke(file, its));
        });
        SlideLog hinted = SlideLog.open(disk, "hinted", host.loop());
        BlockStore blocks = new BlockStore(SCHEMA, () -> hinted, SLIDE - 1, 1);
        ReadingBatch batch = SampleReadings.of(new Random(1), SCHEMA, 1);
        for (long slide = SLIDE; slide <= SLIDE + 2; slide += 2) {
            batch.longs(0)[0] = BlockColumns.startMs(slide);
            for (int id = 0; id < 100_000; id++) {
                batch.longs(2)[0] = 31L * id % 1000;
                blocks.openOrStart(slide).add(id, batch, 0);
            }
        }
        blocks.closeThrough(SLIDE + 2);
        blocks.dropCaches();

        var _ = blocks.readTiles(SLIDE, 64, 128);
        assertThat(hints).isEmpty();
        var _ = blocks.readTiles(SLIDE, 0, 64);
        var _ = blocks.readTiles(SLIDE, 0, 64);
        var _ = blocks.readTiles(SLIDE + 2, 0, 64);

        int length = hinted.get(SLIDE).length;
        assertThat(hints).hasSize(1);
        assertThat((long) hints.getFirst().getFirst()).isBetween((long) length, length + 1000L);
        assertThat((int) hints.getFirst().getLast()).isBetween(length, length + 1000);
    }

    private static <T> T proxyOf(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private byte[] logSortedBlock() throws IOException {
        byte[] sorted = Files.readAllBytes(Path.of("src/test/stored/format-1.block"));
        log.append(new Span(SLIDE - 1, SLIDE + 5, List.of(new Span.Item(SLIDE, sorted))));
        return sorted;
    }

    private List<Verdict> verdictsOf(ReadingBatch batch) {
        int[] rows = IntStream.range(0, batch.size()).toArray();
        int[] ids =
                Arrays.stream(rows).map(row -> store.keys().find(batch, row)).toArray();
        List<Verdict> verdicts = new ArrayList<>();
        store.search(SLIDE, batch, rows, ids, (verdict, _) -> verdicts.add(verdict));
        return verdicts;
    }

    private static void assertSameTiles(Tiles found, Tiles expected) {
        while (expected.next()) {
            assertThat(found.next()).isTrue();
            assertThat(Arrays.copyOf(found.keyIds(), found.size()))
                    .isEqualTo(Arrays.copyOf(expected.keyIds(), expected.size()));
            assertThat(Arrays.copyOf(found.values(2), found.size()))
                    .isEqualTo(Arrays.copyOf(expected.values(2), expected.size()));
        }
        assertThat(found.next()).isFalse();
    }

    @Test
    void rowsThatALaterSecondOvertookAreAddedTogetherUpToOneThatMayBeKnown() {
        store.addAll(readingsOf(SLIDE + 1, IntStream.range(0, 1000).toArray()));
        // The first of these are listed, and the rest placed.
        store.addAll(readingsOf(SLIDE, IntStream.range(0, 500).toArray()));

        assertThat(addWhileNew(600, 601, 602, 5, 603)).isEqualTo(3);
        assertThat(addWhileNew(603, 604, 499, 605)).isEqualTo(2);
        assertThat(addWhileNew(605, 605, 606)).isEqualTo(1);
        assertThat(store.preview(SLIDE).keyIds()).hasSize(506).doesNotHaveDuplicates();
    }

    private int addWhileNew(int... keys) {
        return store.openOrStart(SLIDE).addWhileNew(readingsOf(SLIDE, keys), 0, keys.length, keys, store.keys());
    }

    private static ReadingBatch readingsOf(long slide, int[] keys) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, keys.length);
        for (int key : keys) {
            int row = batch.addRow();
            batch.longs(0)[row] = (slide - 1) * 1000;
            batch.longs(1)[row] = key;
        }
        return batch;
    }
}
