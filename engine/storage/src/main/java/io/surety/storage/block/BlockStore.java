package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.Column;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongBidirectionalIterator;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A partition's readings: its keys, its open slides in memory, and its closed ones as blocks in a log. It stores what it
 * is given; verdicts are the caller's business. To build blocks from readings, {@link #addAll} and {@link #closeThrough}.
 */
public final class BlockStore implements BlockSource {
    /** The kinds of open readings that a snapshot's format has. */
    public enum Kinds {
        LISTED,
        LISTED_AND_PACKED,
        ALL
    }

    /** How a slide with many readings keeps them. The heap that is charged depends on it, so old logs replay in their own. */
    public enum Manner {
        LISTED,
        OLD_TILES,
        DENSE
    }

    /** What packing makes. The heap that is charged depends on it, so old logs replay in their own. */
    public enum Packing {
        /** Pages of columns, and a bit for each key. */
        KEY_BITS,
        /** The same, but few keys are listed. */
        KEY_LISTS,
        /** The same, but a dense slide's pages are its tiles as they are. */
        TILES
    }

    /** The dense slides in (after, through] are not to be packed. */
    public record Spared(long after, long through) {
        public static final Spared NONE = new Spared(0, 0);

        boolean includes(SlideReadings readings) {
            return readings.isDense() && after < readings.slide() && readings.slide() <= through;
        }
    }

    // The flags of what is written.
    private static final int OLD_TILES = 1;
    private static final int WIDENED = 2;
    private static final int DENSE = 4;

    /** Reading the tiles of so many keys costs about as much as another call to the disk. */
    private static final int MOST_KEYS_READ_OVER = 6 * Tiles.KEYS;

    /** Settling so many keeps the loop for some milliseconds. */
    private static final int MOST_SETTLED_A_STEP = 1 << 19;

    private final long hashSeed;

    private final LoggedBlocks logged;
    private final Long2ObjectSortedMap<SlideReadings> open = new Long2ObjectAVLTreeMap<>();
    private StreamSchema schema;
    private BlockColumns layout;
    private Spares spares;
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
        this.hashSeed = hashSeed;
        layout = BlockColumns.of(schema);
        spares = newSpares();
        logged = new LoggedBlocks(layout, log, origin);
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

    /** Takes on any of a stream's columns that may be null which it lacks, and says whether it did. No block or page changes. */
    public boolean widen(List<Column> nullable) {
        if (nullable.size() <= layout.nullables()) {
            return false;
        }
        setNullable(nullable);
        totals = new OpenTotals();
        for (long slide : open.keySet().toLongArray()) {
            open.put(slide, counted(open.get(slide).widened(layout, spares)));
        }
        return true;
    }

    private void setNullable(List<Column> nullable) {
        Manner manner = spares.manner;
        schema = schema.withCoded(nullable);
        layout = BlockColumns.of(schema);
        spares = newSpares();
        spares.manner = manner;
    }

    private Spares newSpares() {
        return new Spares(layout, this::buffers, () -> keys.idLimit());
    }

    /** Those of its loop. */
    public Buffers buffers() {
        return logged.buffers();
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

    /** Whether the keys of some encoded batches can all be numbered. Ask before {@link #addAll} or {@link #noteKey}. */
    public boolean hasIdsFor(List<byte[]> batches) {
        return keys.hasIdsFor(schema, batches);
    }

    /** Adds every row to its open slide, with no check of identity. */
    public void addAll(ReadingBatch batch) {
        IntArrayList starts = new KeyOfRows(schema.keyColumns()).startsOfRuns(batch);
        long[] timesMs = batch.longs(schema.timeColumn());
        for (int run = 1; run < starts.size(); run++) {
            int id = noteKey(batch, starts.getInt(run - 1));
            for (int row = starts.getInt(run - 1), end = starts.getInt(run); row < end; row++) {
                keys.noteReading(id, timesMs[row], batch.sequenceOf(row));
                openOrStart(StreamSchema.slideOf(timesMs[row])).add(id, batch, row);
            }
        }
    }

    /** Tells the key table of a row, and returns its key's id. */
    public int noteKey(ReadingBatch batch, int row) {
        int id = keys.find(batch, row);
        id = id == HashKeyTable.ABSENT ? keys.addImported(batch, row, floor) : id;
        keys.noteReading(id, batch.longs(schema.timeColumn())[row], batch.sequenceOf(row));
        return id;
    }

    /** Forgets an open slide's readings, none of which may have spilled. */
    public void discard(long slide) {
        SlideReadings readings = open.remove(slide);
        if (readings != null) {
            totals.closed(readings);
            readings.discard();
        }
    }

    public Manner manner() {
        return spares.manner;
    }

    public void setManner(Manner manner) {
        boolean changesKinds = (manner == Manner.DENSE) != (spares.manner == Manner.DENSE);
        spares.manner = manner;
        if (changesKinds) {
            open.values().forEach(SlideReadings::followManner);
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

    /** A bit for each key id that has a reading past a slide. */
    public long[] keysPast(long slide) {
        return keys.newest().keysPast(slide, keys.idLimit());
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
     */
    public boolean packThrough(long slide, boolean tight, Packing packing) {
        boolean changed = false;
        for (long each : mayPack(tight).headSet(slide + 1)) {
            changed |= open.get(each).pack(tight, packing);
        }
        return changed;
    }

    /** The same from the newest slide back, until so many rows are done. */
    public void packNewest(long rows, boolean tight, Packing packing, Spared spared) {
        LongBidirectionalIterator slides = mayPack(tight).iterator(Long.MAX_VALUE);
        for (long done = 0; done < rows && slides.hasPrevious(); ) {
            SlideReadings readings = open.get(slides.previousLong());
            if (!spared.includes(readings)) {
                done += readings.packableRows(tight);
                var _ = readings.pack(tight, packing);
            }
        }
    }

    /**
     * Seals the oldest dense slides whose readings have mostly come, which makes them far smaller. That is taken to be so once later
     * ones have half as many. Says whether any has changed.
     */
    public boolean settle() {
        long done = 0;
        while (done < MOST_SETTLED_A_STEP && totals.settled().unsettled.size() > 1) {
            SlideReadings oldest = open.get(totals.unsettled.firstLong());
            long lacking = oldest.looseRows() * 3L / 2;
            for (LongIterator slides = totals.unsettled.iterator(); lacking > 0 && slides.hasNext(); ) {
                lacking -= open.get(slides.nextLong()).looseRows();
            }
            if (lacking > 0) {
                break;
            }
            oldest.settle();
            done += StripeOrder.KEYS + oldest.looseRows();
        }
        return done > 0;
    }

    /** How many rows packing would take. */
    public long packableRows(boolean tight, Spared spared) {
        long rows = tight ? totals.settled().tightlyPackableRows : totals.settled().packableRows;
        for (long slide = spared.after + 1; slide <= spared.through; slide++) {
            SlideReadings readings = open.get(slide);
            rows -= readings != null && spared.includes(readings) ? readings.packableRows(tight) : 0;
        }
        return rows;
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

    /** The loose ones of sparse slides. */
    public long listedRows() {
        return totals.settled().listedRows;
    }

    public long listedRowsThrough(long slide) {
        return sumThrough(slide, SlideReadings::listedRows);
    }

    /** The heap that the other loose ones are charged, which is the same at every replica. */
    public long denseBytes() {
        return totals.settled().denseBytes;
    }

    public long denseBytesThrough(long slide) {
        return sumThrough(slide, SlideReadings::denseBytes);
    }

    /** The most that an old tile takes, all of which its first reading may need. */
    public long mostBytesOfTile() {
        return OldTiles.mostBytesOfTile(layout);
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
        return logged.cachedBytes() + spares.heapBytes();
    }

    /** Names who hears that a read has made the caches larger, and may call {@link #shrinkCachesTo}. */
    public void whenCached(Runnable listener) {
        logged.whenCached(listener);
    }

    /** Gives up what passes so many bytes, but for the block that was used last. Returns what the caches then take. */
    public long shrinkCachesTo(long mostBytes) {
        logged.shrinkCachesTo(mostBytes - spares.heapBytes());
        if (cachedBytes() > mostBytes) {
            spares.clear();
        }
        return cachedBytes();
    }

    public void dropCaches() {
        logged.dropCaches();
        spares.clear();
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
            SlideReadings readings = open.remove(closing);
            lastClosedRows = readings.size();
            items.add(logged.takeIn(closing, readings.seal(buffers())));
            spares.noteClose();
        }
        logged.append(new Span(closedThrough, slide, items));
        closedThrough = slide;
    }

    @Override
    public long nextBlock(long after) {
        return logged.nextBlock(after, closedThrough);
    }

    @Override
    public Block read(long slide) {
        requireClosed(slide);
        return logged.read(slide);
    }

    @Override
    public int sizeOf(long slide) {
        requireClosed(slide);
        return logged.sizeOf(slide);
    }

    @Override
    public Tiles readTiles(long slide, int from, int to) {
        requireClosed(slide);
        if (from == 0) {
            logged.readAheadOf(slide);
        }
        return logged.readTiles(slide, from, to);
    }

    /**
     * Looks up the identities of some rows in a closed slide, and tells which of them are a DUPLICATE or a CONFLICT.
     *
     * @param rows at least one. It reorders them.
     * @param keyIds by row
     */
    public void search(long slide, ReadingBatch batch, int[] rows, int[] keyIds, ObjIntConsumer<Verdict> onFound) {
        requireClosed(slide);
        Block whole = logged.toSearch(slide, rows.length);
        if (whole != null) {
            search(whole.tiles(), batch, rows, 0, rows.length, keyIds, onFound);
            return;
        }
        IntArrays.radixSortIndirect(rows, keyIds, false);
        for (int from = 0, end = 0; from < rows.length; from = end) {
            do {
                end++;
            } while (end < rows.length && keyIds[rows[end]] - keyIds[rows[end - 1]] < MOST_KEYS_READ_OVER);
            Tiles tiles =
                    logged.readTiles(slide, keyIds[rows[from]] / Tiles.KEYS, keyIds[rows[end - 1]] / Tiles.KEYS + 1);
            search(tiles, batch, rows, from, end, keyIds, onFound);
        }
    }

    private void search(
            Tiles tiles,
            ReadingBatch batch,
            int[] rows,
            int from,
            int to,
            int[] keyIds,
            ObjIntConsumer<Verdict> onFound) {
        FirstsSearch firsts = buffers().of(FirstsSearch.class, FirstsSearch::new);
        for (int next = from, end = from; next < to; ) {
            for (firsts.clear(); end < to && !firsts.isFull(); end++) {
                firsts.add(rows[end], keyIds[rows[end]]);
            }
            firsts.search(tiles, layout, batch);
            for (; next < end; next++) {
                int row = rows[next];
                Verdict verdict = firsts.verdictOn(row, keyIds[row]);
                verdict = verdict != null ? verdict : tiles.compare(layout, keyIds[row], batch, row);
                if (verdict != null) {
                    onFound.accept(verdict, row);
                }
            }
        }
    }

    /** About what {@link #write} takes. A buffer that grew to that size would be copied several times. */
    public long likelyWrittenBytes() {
        return packedBytes()
                + denseBytes()
                + (long) keys.idLimit() * schema.keyColumns().size() * Long.BYTES;
    }

    /** Writes everything but the blocks. */
    public void write(ByteWriter out) {
        out.putSigned(closedThrough)
                .putSigned(floor)
                .putByte((spares.manner == Manner.OLD_TILES ? OLD_TILES : 0)
                        | (spares.manner == Manner.DENSE ? DENSE : 0)
                        | (layout.nullables() > 0 ? WIDENED : 0));
        if (layout.nullables() > 0) {
            Column.writeAll(out, schema.nullable());
        }
        keys.write(out);
        out.putVarint(open.size());
        open.forEach((slide, readings) -> readings.write(out.putSigned(slide)));
    }

    /** Replaces everything but the blocks with what {@link #write} wrote, now or in an older format. */
    public void restore(ByteReader in, Kinds kinds) {
        closedThrough = in.getSigned();
        floor = in.getSigned();
        int flags = kinds == Kinds.ALL ? in.getCount(OLD_TILES | WIDENED | DENSE) : 0;
        spares.manner =
                (flags & DENSE) != 0 ? Manner.DENSE : (flags & OLD_TILES) != 0 ? Manner.OLD_TILES : Manner.LISTED;
        setNullable((flags & WIDENED) != 0 ? Column.readAll(in) : List.of());
        // The heap may not hold the old state beside the new.
        open.clear();
        keys = new HashKeyTable(schema, hashSeed);
        keys = HashKeyTable.read(schema, hashSeed, in);
        totals = new OpenTotals();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            long slide = in.getSigned();
            open.put(slide, counted(SlideReadings.read(layout, slide, spares, in, kinds)));
        }
    }

    /** After a restart the log may hold later blocks, whose key ids this replica does not know yet. */
    private void requireClosed(long slide) {
        if (slide > closedThrough) {
            throw new MissingSlidesException("slide " + slide + " has not closed at this replica");
        }
    }
}
