package io.surety.ingest.machine;

import io.surety.ingest.Extract;
import io.surety.ingest.Formats;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table's rows at one partition: every row past the floor, and each key's newest before it, which is the base. Replicated.
 * Blocks cannot serve for this: they hold only digests of the values, and go when the floor passes them.
 *
 * <p>Rows are held as encoded batches, in buckets by the hash of their whole key, so that no step handles all of a large table.
 * Void rows stay until they are merged: {@link TopicOrder} and {@link LoadOrder} say which they are.
 */
public final class TableHistory {
    static final int BUCKETS = 256;

    private static final int MOST_PAGES_IN_BASE = 16;
    private static final int BYTES_PER_PAGE = 128;

    private static final int LEAST_EXTRA_DELETIONS = 1_024;

    /** With their keys and open readings, they then add about an eighth to what the table counts as. */
    private static final int BYTES_PER_EXTRA_DELETION = 768;

    /** Some rows of one bucket. */
    private record Page(int bucket, byte[] rows) {}

    private final StreamSchema schema;
    private final TopicOrder topics;
    private final LoadOrder loads = new LoadOrder();
    private final TreeMap<Long, List<Page>> changes = new TreeMap<>();

    /** By bucket: the rows that were last merged, and then the pages that the floor has passed since. */
    private final List<List<byte[]>> base = new ArrayList<>();

    private final BitSet toMerge = new BitSet();

    /** By slide past the floor, the deletions that were saved although there was no room. */
    private final TreeMap<Long, Integer> extraDeletions = new TreeMap<>();

    /** The base has no later slide. It only spares reading it, and is not in a snapshot. */
    private long baseThrough = Long.MAX_VALUE;

    private long allExtraDeletions;
    private long heapBytes;
    private int importedBuckets;

    TableHistory(StreamSchema schema) {
        this.schema = schema;
        topics = new TopicOrder(schema);
        IntStream.range(0, BUCKETS).forEach(_ -> base.add(new ArrayList<>()));
    }

    public static int bucketOf(ReadingBatch rows, int row) {
        long hash = 0;
        for (int column : rows.schema().keyColumns()) {
            String[] texts = rows.strings(column);
            hash = hash * 31
                    + (texts.length > 0 ? Routing.hashOf(texts[row]) : Routing.hashOf(rows.longs(column)[row]));
        }
        return Math.floorMod(hash, BUCKETS);
    }

    /** The same at every replica. */
    long heapBytes() {
        return heapBytes + topics.heapBytes() + loads.heapBytes();
    }

    TopicOrder topics() {
        return topics;
    }

    LoadOrder loads() {
        return loads;
    }

    /** At a split's child, how many buckets of its next slide it has. */
    int importedBuckets() {
        return importedBuckets;
    }

    /** Takes the next extract of a parent, whose first also brings the base. */
    void takeIn(Extract extract, BlockStore blocks, long parentsFence) {
        for (byte[] encoded : extract.batches()) {
            ReadingBatch rows = ReadingBatch.decode(schema, encoded);
            add(rows, extract.after());
            ReadingBatch pastBase = rows.select(IntStream.range(0, rows.size())
                    .filter(row -> slideOf(rows, row) > extract.after())
                    .toArray());
            blocks.addAll(pastBase);
            for (int row = 0; topics.concerns(pastBase) && row < pastBase.size(); row++) {
                topics.add(pastBase, row, parentsFence);
            }
        }
        importedBuckets = TableExtracts.bucketsGiven(schema, extract);
    }

    /** Takes saved rows. Any that are older than a slide are filed under it. */
    void add(ReadingBatch rows, long oldestSlide) {
        Map<Long, Map<Integer, IntArrayList>> places = new TreeMap<>();
        for (int row = 0; row < rows.size(); row++) {
            loads.add(rows, row);
            places.computeIfAbsent(Math.max(oldestSlide, slideOf(rows, row)), _ -> new TreeMap<>())
                    .computeIfAbsent(bucketOf(rows, row), _ -> new IntArrayList())
                    .add(row);
        }
        places.forEach((slide, buckets) -> buckets.forEach((bucket, some) ->
                file(slide, new Page(bucket, rows.select(some.toIntArray()).encode()))));
    }

    boolean takesExtraDeletion() {
        return allExtraDeletions < LEAST_EXTRA_DELETIONS + heapBytes / BYTES_PER_EXTRA_DELETION;
    }

    void noteExtraDeletion(long slide) {
        noteExtraDeletions(slide, 1);
    }

    private void noteExtraDeletions(long slide, int count) {
        extraDeletions.merge(slide, count, Integer::sum);
        allExtraDeletions += count;
    }

    /** Moves the rows up to the floor into the base, and drops the replaced ones of one bucket. */
    void follow(long floor, boolean shortOfRoom) {
        while (!changes.isEmpty() && changes.firstKey() <= floor) {
            boolean anyVoid = topics.hasVoidIn(changes.firstKey());
            changes.pollFirstEntry().getValue().forEach(page -> addToBase(anyVoid ? marked(page) : page, shortOfRoom));
        }
        baseThrough = floor;
        topics.forgetThrough(floor);
        loads.forgetThrough(floor);
        while (!extraDeletions.isEmpty() && extraDeletions.firstKey() <= floor) {
            allExtraDeletions -= extraDeletions.pollFirstEntry().getValue();
        }
        int bucket = toMerge.nextSetBit(0);
        if (bucket >= 0) {
            List<byte[]> pages = base.get(bucket);
            List<byte[]> merged =
                    newestOf(decode(pages.stream()), loads.firstBeganMs()).encodeInParts();
            heapBytes += bytesOf(merged) - bytesOf(pages);
            base.set(bucket, new ArrayList<>(merged));
            toMerge.clear(bucket);
        }
    }

    /** The first slide past one that has rows, or Long.MAX_VALUE. */
    public long nextSlide(long after) {
        return Objects.requireNonNullElse(changes.higherKey(after), Long.MAX_VALUE);
    }

    /**
     * The buckets that have rows in a slide past the floor, each with those rows in the order of time and sequence.
     * Once the slide has closed, the void ones among them are marked, and no others ever will be.
     *
     * @param whole whether they follow its part of the table as it was before that slide
     */
    public NavigableMap<Integer, Supplier<List<ReadingBatch>>> rowsIn(long slide, boolean whole) {
        Map<Integer, List<byte[]>> within = byBucket(changes.subMap(slide, true, slide, true));
        // A load's row is void only for a change from after the load began.
        long from =
                whole ? Long.MIN_VALUE : loads.hasRowsIn(slide) ? StreamSchema.slideOf(loads.firstBeganMs()) : slide;
        Map<Integer, List<byte[]>> before = byBucket(changes.subMap(from, slide));
        NavigableMap<Integer, Supplier<List<ReadingBatch>>> rows = new TreeMap<>();
        for (int bucket : whole ? IntStream.range(0, BUCKETS).boxed().toList() : within.keySet()) {
            List<byte[]> older = Stream.concat(
                            from < slide && from <= baseThrough ? base.get(bucket).stream() : Stream.of(),
                            before.getOrDefault(bucket, List.of()).stream())
                    .toList();
            List<byte[]> own = within.getOrDefault(bucket, List.of());
            if (!older.isEmpty() || !own.isEmpty()) {
                rows.put(bucket, () -> rowsOf(older, own, whole));
            }
        }
        return rows;
    }

    private List<ReadingBatch> rowsOf(List<byte[]> older, List<byte[]> own, boolean whole) {
        ReadingBatch before = topics.markVoid(decode(older.stream())).inTimeOrder();
        ReadingBatch within = topics.markVoid(decode(own.stream())).inTimeOrder();
        LoadOrder.markVoid(List.of(before, within));
        return whole ? List.of(newestOf(before, Long.MAX_VALUE), within) : List.of(within);
    }

    void write(ByteWriter out) {
        out.putVarint(importedBuckets).putBytes(toMerge.toByteArray());
        base.forEach(pages -> Formats.writeList(out, pages, out::putBytes));
        out.putVarint(changes.size());
        changes.forEach((slide, pages) -> Formats.writeList(
                out.putSigned(slide), pages, page -> out.putVarint(page.bucket).putBytes(page.rows)));
        out.putVarint(extraDeletions.size());
        extraDeletions.forEach((slide, count) -> out.putSigned(slide).putVarint(count));
        topics.write(out);
        loads.write(out);
    }

    void restore(ByteReader in, int version) {
        importedBuckets = in.getCount(BUCKETS);
        toMerge.clear();
        toMerge.or(BitSet.valueOf(in.getBytes()));
        base.replaceAll(_ -> Formats.readList(in, ByteReader::getBytes));
        heapBytes = base.stream().mapToLong(TableHistory::bytesOf).sum();
        changes.clear();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            long slide = in.getSigned();
            Formats.readList(in, _ -> new Page(in.getCount(BUCKETS - 1), in.getBytes()))
                    .forEach(page -> file(slide, page));
        }
        extraDeletions.clear();
        allExtraDeletions = 0;
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            noteExtraDeletions(in.getSigned(), in.getCount(Integer.MAX_VALUE));
        }
        baseThrough = Long.MAX_VALUE;
        topics.clear();
        loads.clear();
        if (version >= Formats.RANKS) {
            topics.restore(in);
            loads.restore(in);
        }
    }

    /** With its void rows marked, before {@link TopicOrder} forgets them. */
    private Page marked(Page page) {
        byte[] rows = topics.markVoid(ReadingBatch.decode(schema, page.rows)).encode();
        heapBytes += rows.length - page.rows.length;
        return new Page(page.bucket, rows);
    }

    private void file(long slide, Page page) {
        changes.computeIfAbsent(slide, _ -> new ArrayList<>(1)).add(page);
        heapBytes += bytesOf(List.of(page.rows));
    }

    /** A merge waits until it has enough to gain, so that each row is rewritten only a few times. */
    private void addToBase(Page page, boolean shortOfRoom) {
        List<byte[]> pages = base.get(page.bucket);
        pages.add(page.rows);
        if (shortOfRoom || pages.size() > MOST_PAGES_IN_BASE || 2 * bytesOf(pages) > 3L * pages.getFirst().length) {
            toMerge.set(page.bucket);
        }
    }

    private static Map<Integer, List<byte[]>> byBucket(Map<Long, List<Page>> slides) {
        return slides.values().stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Page::bucket, Collectors.mapping(Page::rows, Collectors.toList())));
    }

    private static long bytesOf(List<byte[]> pages) {
        return pages.stream()
                .mapToLong(page -> (long) BYTES_PER_PAGE + page.length)
                .sum();
    }

    private ReadingBatch decode(Stream<byte[]> pages) {
        ReadingBatch all = new ReadingBatch(schema, 0);
        pages.forEach(page -> all.addRows(ReadingBatch.decode(schema, page)));
        return all;
    }

    /** Each key's newest row that is not void, unless that deletes it by a time. Only loads' rows keep their ranks. */
    private ReadingBatch newestOf(ReadingBatch unordered, long deletedByMs) {
        ReadingBatch rows = unordered.inTimeOrder();
        LoadOrder.markVoid(List.of(rows));
        Map<List<Object>, Integer> newest = LinkedHashMap.newLinkedHashMap(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            if (!rows.isVoid(row)) {
                newest.put(rows.keyOf(row), row);
            }
            if (TopicOrder.rankOf(rows, row) != null) {
                rows.setRank(row, null);
            }
        }
        long[] timesMs = rows.longs(schema.timeColumn());
        return rows.select(newest.values().stream()
                .mapToInt(Integer::intValue)
                .filter(row -> !rows.deletesKey(row) || timesMs[row] > deletedByMs)
                .toArray());
    }

    private long slideOf(ReadingBatch rows, int row) {
        return StreamSchema.slideOf(rows.longs(schema.timeColumn())[row]);
    }
}
