package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongBidirectionalIterator;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A partition's readings: its keys, its open slides in memory, and its closed ones as blocks in a log. It stores what it
 * is given; verdicts are the caller's business. To build blocks from readings, {@link #addAll} and {@link #closeThrough}.
 */
public final class BlockStore implements BlockSource {
    private static final int CACHED_BLOCKS = 6;
    private static final int CACHED_SEARCHES = 4;
    private static final int PICKS_BEFORE_CACHING = 4;

    /** Larger slides are cached fewer at a time, and the newest always. */
    private static final int CACHED_ROWS = 400_000;

    private final StreamSchema schema;
    private final BlockColumns layout;
    private final Supplier<SlideLog> log;
    private final long origin;
    private final long hashSeed;
    private final SpareColumns spares = new SpareColumns();
    private final SpareIds spareIds = new SpareIds();
    private final Long2ObjectSortedMap<SlideReadings> open = new Long2ObjectAVLTreeMap<>();
    private final Long2ObjectLinkedOpenHashMap<PagedBlock> blocks = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<SlideReadings> searches = new Long2ObjectLinkedOpenHashMap<>();
    /** How often each of the slides that were searched last has had keys picked out of it. */
    private final Long2IntLinkedOpenHashMap picks = new Long2IntLinkedOpenHashMap();

    private Runnable onCached = () -> {};
    private OpenTotals totals = new OpenTotals();
    private HashKeyTable keys;
    private long closedThrough;
    private long floor;
    private int lastClosedRows;

    /**
     * @param origin slides up to this one are closed and empty
     * @param hashSeed any number; it changes no id and no byte
     */
    public BlockStore(StreamSchema schema, Supplier<SlideLog> log, long origin, long hashSeed) {
        this.schema = schema;
        this.log = log;
        this.origin = origin;
        this.hashSeed = hashSeed;
        layout = BlockColumns.of(schema);
        keys = new HashKeyTable(schema, hashSeed);
        closedThrough = origin;
        floor = origin;
    }

    @Override
    public StreamSchema schema() {
        return schema;
    }

    @Override
    public HashKeyTable keys() {
        return keys;
    }

    /** Those of its loop. */
    public Buffers buffers() {
        return log.get().buffers();
    }

    public long closedThrough() {
        return closedThrough;
    }

    public long floor() {
        return floor;
    }

    /** Lets the ids of keys with no reading past this slide be reused. */
    public void raiseFloor(long slide) {
        floor = Math.max(floor, Math.min(slide, closedThrough));
    }

    /** Adds every row to its open slide, with no check of identity. */
    public void addAll(ReadingBatch batch) {
        for (int row = 0; row < batch.size(); row++) {
            long timeMs = batch.longs(schema.timeColumn())[row];
            SlideReadings readings = openOrStart(StreamSchema.slideOf(timeMs));
            int id = keys.find(batch, row);
            id = id == HashKeyTable.ABSENT ? keys.add(batch, row, floor) : id;
            keys.noteReading(id, timeMs, batch.sequenceOf(row));
            readings.add(id, batch, row);
        }
    }

    /** An open slide, or null if it has no readings. */
    public @Nullable SlideReadings open(long slide) {
        return open.get(slide);
    }

    Long2ObjectSortedMap<SlideReadings> openPast(long slide) {
        return open.tailMap(slide + 1);
    }

    /** An open slide, to which the caller is about to add a reading. */
    public SlideReadings openOrStart(long slide) {
        if (slide <= closedThrough) {
            throw new IllegalArgumentException("slide " + slide + " is closed");
        }
        return open.computeIfAbsent(slide, _ -> counted(new SlideReadings(layout, slide, spares)));
    }

    private SlideReadings counted(SlideReadings readings) {
        totals.opened(readings);
        return readings;
    }

    /** How many open slides have readings. */
    public int openSlides() {
        return open.size();
    }

    public int rowsIn(long openSlide) {
        SlideReadings readings = open.get(openSlide);
        return readings == null ? 0 : readings.size();
    }

    /** The newest slide that is closed or holds a reading. */
    public long newestSlide() {
        return open.isEmpty() ? closedThrough : open.lastLongKey();
    }

    /** The oldest open slide that has readings, or Long.MAX_VALUE. */
    public long oldestOpen() {
        return open.isEmpty() ? Long.MAX_VALUE : open.firstLongKey();
    }

    /** The first open slide past one that has readings, or Long.MAX_VALUE. */
    public long nextOpen(long after) {
        Long2ObjectSortedMap<SlideReadings> later = open.tailMap(after + 1);
        return later.isEmpty() ? Long.MAX_VALUE : later.firstLongKey();
    }

    /** Visits the open slides in (after, through] that have readings. */
    public void forEachOpen(long after, long through, ObjLongConsumer<SlideReadings> visitor) {
        if (after < through && oldestOpen() <= through) {
            open.subMap(after + 1, through + 1).forEach((slide, readings) -> visitor.accept(readings, slide));
        }
    }

    /**
     * Makes the open slides up to this one smaller, and slower to search and close. Says whether any has changed.
     *
     * @param tight whether to make pages that are far from full too
     * @param mayListKeys false to replay a log from before {@link PackedKeys} had lists
     */
    public boolean packThrough(long slide, boolean tight, boolean mayListKeys) {
        boolean changed = false;
        for (long each : mayPack(tight).headSet(slide + 1)) {
            changed |= open.get(each).pack(tight, mayListKeys);
        }
        return changed;
    }

    /** The same from the newest slide back, until so many rows are done. */
    public void packNewest(long rows, boolean tight) {
        LongBidirectionalIterator slides = mayPack(tight).iterator(Long.MAX_VALUE);
        for (long done = 0; done < rows && slides.hasPrevious(); ) {
            SlideReadings readings = open.get(slides.previousLong());
            done += readings.packableRows(tight);
            var _ = readings.pack(tight, true);
        }
    }

    /** How many rows packing would take. */
    public long packableRows(boolean tight) {
        return tight ? totals.settled().tightlyPackableRows : totals.settled().packableRows;
    }

    private LongSortedSet mayPack(boolean tight) {
        return tight ? open.keySet() : totals.settled().packable;
    }

    /** The oldest slide that has packed readings, or {@code limit} if that comes first. */
    public long oldestPacked(long limit) {
        // A stream would first count all the slides.
        for (SlideReadings readings : open.headMap(limit).values()) {
            if (readings.packedRows() > 0) {
                return readings.slide();
            }
        }
        return limit;
    }

    public int packedRowsIn(long openSlide) {
        SlideReadings readings = open.get(openSlide);
        return readings == null ? 0 : readings.packedRows();
    }

    /** The open slides' readings that are not packed. */
    public long looseRows() {
        return totals.settled().looseRows;
    }

    public long looseRowsThrough(long slide) {
        return sumThrough(slide, SlideReadings::looseRows);
    }

    /** The heap that the packed ones take, which is the same at every replica. */
    public long packedBytes() {
        return totals.settled().packedBytes;
    }

    public long packedBytesThrough(long slide) {
        return sumThrough(slide, SlideReadings::packedBytes);
    }

    /** Visits the slides up to this one, and not those past it. */
    long pageBytesPast(long slide) {
        return totals.settled().pageBytes
                - sumThrough(slide, readings -> readings.packed().pageBytes());
    }

    private long sumThrough(long slide, ToLongFunction<SlideReadings> measure) {
        return open.headMap(slide + 1).values().stream().mapToLong(measure).sum();
    }

    /** The heap that the open slides take. Visits each of them. */
    public long openBytes() {
        return open.values().stream().mapToLong(SlideReadings::heapBytes).sum();
    }

    /** The heap that remembered blocks and spare arrays take. */
    public long cachedBytes() {
        return blocks.values().stream().mapToLong(PagedBlock::heapBytes).sum()
                + searches.values().stream().mapToLong(SlideReadings::heapBytes).sum()
                + spares.heapBytes()
                + spareIds.heapBytes();
    }

    /** Names who hears that a read has made the caches larger, and may call {@link #shrinkCachesTo}. */
    public void whenCached(Runnable listener) {
        onCached = listener;
    }

    /** Gives up what passes so many bytes, but for the block that was used last. Returns what the caches then take. */
    public long shrinkCachesTo(long mostBytes) {
        long bytes = cachedBytes();
        if (bytes <= mostBytes) {
            return bytes;
        }
        while (blocks.size() > 1 && cachedBytes() > mostBytes) {
            blocks.removeFirst().leaveCache();
            // Its reader may still be using them.
            spareIds.clear();
        }
        if (cachedBytes() > mostBytes) {
            dropAllButBlocks();
        }
        return cachedBytes();
    }

    public void dropCaches() {
        blocks.values().forEach(PagedBlock::leaveCache);
        blocks.clear();
        dropAllButBlocks();
    }

    private void dropAllButBlocks() {
        searches.clear();
        spares.clear();
        spareIds.clear();
    }

    /** The size of the last slide with readings that this process closed: a hint, which replicas may not share. */
    public int lastClosedRows() {
        return lastClosedRows;
    }

    /** What an open slide would be if it closed now, or null if it has no readings. */
    public @Nullable Block preview(long slide) {
        SlideReadings readings = open.get(slide);
        return readings == null ? null : readings.seal(buffers());
    }

    /** Seals the open slides up to this one and logs them, with the empty ones between. */
    public void closeThrough(long slide) {
        if (slide <= closedThrough) {
            return;
        }
        List<Span.Item> items = new ArrayList<>();
        while (!open.isEmpty() && open.firstLongKey() <= slide) {
            long closing = open.firstLongKey();
            totals.closed(open.get(closing));
            SlideReadings readings = open.remove(closing).unpacked();
            lastClosedRows = readings.size();
            PagedBlock block = readings.seal(buffers());
            items.add(new Span.Item(closing, block.bytes()));
            cache(closing, block);
            readings.retire();
        }
        // A replay finds most of its blocks already there, but a restored disk may have those of a longer history.
        log.get().overrule(new Span(closedThrough, slide, items));
        closedThrough = slide;
    }

    @Override
    public long nextBlock(long after) {
        long from = Math.max(after, origin);
        if (from >= closedThrough) {
            return Long.MAX_VALUE;
        }
        long next = log.get().nextItem(from);
        long held = log.get().heldThrough(from);
        if (held < Math.min(next, closedThrough)) {
            throw new MissingSlidesException("the block of slide " + (held + 1) + " is missing");
        }
        return next <= closedThrough ? next : Long.MAX_VALUE;
    }

    @Override
    public Block read(long slide) {
        requireClosed(slide);
        PagedBlock block = blocks.getAndMoveToLast(slide);
        if (block != null) {
            return block;
        }
        block = load(slide);
        if (block.size() > 0) {
            cache(slide, block);
            onCached.run();
        }
        return block;
    }

    private PagedBlock load(long slide) {
        byte[] bytes = slide <= origin ? null : log.get().get(slide);
        return bytes == null ? PagedBlock.empty(layout, slide) : BlockFormat.decode(layout, slide, bytes);
    }

    @Override
    public int sizeOf(long slide) {
        requireClosed(slide);
        return BlockFormat.rowsIn((offset, length) -> log.get().getPart(slide, offset, length));
    }

    @Override
    public Block readBetween(long slide, long low, long high) {
        requireClosed(slide);
        if (layout.valueCount() == 0 || nextBlock(slide - 1) != slide) {
            return read(slide);
        }
        PagedBlock cached = blocks.get(slide);
        BlockFormat.Parts parts = cached == null
                ? (offset, length) -> log.get().getPart(slide, offset, length)
                : (offset, length) ->
                        Arrays.copyOfRange(cached.bytes(), offset, Math.min(offset + length, cached.bytes().length));
        return BlockFormat.decodeBetween(layout, slide, parts, low, high);
    }

    /**
     * A closed slide's readings of these keys at least, for looking up identities. They are picked out of its block, unless
     * it is searched so often that it is worth decoding and caching whole.
     */
    public SlideReadings search(long slide, BitSet keyIds) {
        requireClosed(slide);
        SlideReadings readings = searches.getAndMoveToLast(slide);
        if (readings != null) {
            return readings;
        }
        PagedBlock block = blocks.containsKey(slide) ? blocks.get(slide) : load(slide);
        int picked = picks.remove(slide);
        if (picked == PICKS_BEFORE_CACHING) {
            SlideReadings whole = SlideReadings.of(layout, slide, block, _ -> true);
            keep(searches, slide, whole, CACHED_SEARCHES, SlideReadings::size, _ -> {});
            onCached.run();
            return whole;
        }
        picks.put(slide, picked + 1);
        if (picks.size() > CACHED_SEARCHES) {
            picks.removeFirstInt();
        }
        return SlideReadings.of(layout, slide, block, keyIds::get);
    }

    /** Writes everything but the blocks. */
    public void write(ByteWriter out) {
        out.putSigned(closedThrough).putSigned(floor);
        keys.write(out);
        out.putVarint(open.size());
        open.forEach((slide, readings) -> readings.write(out.putSigned(slide)));
    }

    /** Replaces everything but the blocks with what {@link #write} wrote, or wrote before slides could be packed. */
    public void restore(ByteReader in, boolean hasPacked) {
        closedThrough = in.getSigned();
        floor = in.getSigned();
        keys = HashKeyTable.read(schema, hashSeed, in);
        open.clear();
        totals = new OpenTotals();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            long slide = in.getSigned();
            open.put(slide, counted(SlideReadings.read(layout, slide, spares, in, hasPacked)));
        }
    }

    /** After a restart the log may hold later blocks, whose key ids this replica does not know yet. */
    private void requireClosed(long slide) {
        if (slide > closedThrough) {
            throw new MissingSlidesException("slide " + slide + " has not closed at this replica");
        }
    }

    private void cache(long slide, PagedBlock block) {
        block.enterCache(spareIds);
        keep(blocks, slide, block, CACHED_BLOCKS, Block::size, PagedBlock::leaveCache);
    }

    private static <T> void keep(
            Long2ObjectLinkedOpenHashMap<T> cache,
            long slide,
            T value,
            int limit,
            ToIntFunction<T> rows,
            Consumer<T> dropped) {
        cache.putAndMoveToLast(slide, value);
        while (cache.size() > limit
                || (cache.size() > 1 && cache.values().stream().mapToInt(rows).sum() > CACHED_ROWS)) {
            dropped.accept(cache.removeFirst());
        }
    }
}
