package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition's readings: its keys, its open slides in memory, and its closed ones as blocks in a log. It stores what it
 * is given; verdicts are the caller's business. To build blocks from readings, {@link #addAll} and {@link #closeThrough}.
 */
public final class BlockStore implements BlockSource {

    private final StreamSchema schema;
    private final BlockColumns layout;
    private final Supplier<SlideLog> log;
    private final long origin;
    private final long hashSeed;
    private final OpenSlides open;
    private final ClosedBlocks blocks;
    private HashKeyTable keys;
    private long closedThrough;
    private long floor;
    private int lastClosedRows;

    /**
     * @param origin slides up to this one are closed and empty
     * @param hashSeed any number; it changes no id and no byte
     */
    public BlockStore(
            StreamSchema schema, Supplier<SlideLog> log, Supplier<SlideLog> spills, long origin, long hashSeed) {
        this.schema = schema;
        this.log = log;
        this.origin = origin;
        this.hashSeed = hashSeed;
        layout = BlockColumns.of(schema);
        blocks = new ClosedBlocks(layout, log, origin);
        keys = new HashKeyTable(schema, hashSeed);
        open = new OpenSlides(layout, spills, this::buffers);
        closedThrough = origin;
        floor = origin;
    }

    /** For slides that are never held. */
    public BlockStore(StreamSchema schema, Supplier<SlideLog> log, long origin, long hashSeed) {
        this(
                schema,
                log,
                () -> {
                    throw new IllegalStateException("this store has nowhere to spill");
                },
                origin,
                hashSeed);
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
        RowBuffers rowBuffers = RowBuffers.of(buffers());
        for (int row = 0; row < batch.size(); row++) {
            long timeMs = batch.longs(schema.timeColumn())[row];
            long slide = StreamSchema.slideOf(timeMs);
            if (slide <= closedThrough) {
                throw new IllegalArgumentException("slide " + slide + " is closed");
            }
            int id = keys.find(batch, row);
            id = id == HashKeyTable.ABSENT ? keys.add(batch, row, floor) : id;
            keys.noteReading(id, timeMs, batch.sequenceOf(row));
            SlideReadings readings = open.start(slide);
            readings.add(id, batch, row);
            readings.tidy(rowBuffers);
        }
    }

    public OpenSlides open() {
        return open;
    }

    public int rowsIn(long openSlide) {
        return open.rowsIn(openSlide);
    }

    /** The heap that remembered blocks and spare arrays take. */
    public long cachedBytes() {
        return blocks.heapBytes();
    }

    public void dropCaches() {
        blocks.forget();
    }

    /** The size of the last slide with readings that this process closed: a hint, which replicas may not share. */
    public int lastClosedRows() {
        return lastClosedRows;
    }

    /** What an open slide would be if it closed now, or null if it has no readings. */
    public @Nullable Block preview(long slide) {
        SlideReadings readings = open.get(slide);
        return readings == null ? null : BlockFormat.decode(layout, slide, open.seal(readings));
    }

    /** Seals the open slides up to this one and logs them, with the empty ones between. */
    public void closeThrough(long slide) {
        if (slide <= closedThrough) {
            return;
        }
        long held = log.get().heldThrough(closedThrough);
        List<Span.Item> items = new ArrayList<>();
        for (SlideReadings readings; (readings = open.removeOldestThrough(slide)) != null; ) {
            long closing = readings.slide();
            lastClosedRows = readings.size();
            try {
                // A replay after a restart finds most of its blocks already there.
                if (closing > held) {
                    byte[] block = open.seal(readings);
                    items.add(new Span.Item(closing, block));
                    var _ = blocks.remember(closing, block);
                }
            } catch (MissingSlidesException _) {
                // A spill is lost here, so the block is left as a hole, which another replica's will fill.
                log.get().append(new Span(held, closing - 1, items));
                items = new ArrayList<>();
                held = closing;
            }
        }
        if (held < slide) {
            log.get().append(new Span(held, slide, items));
        }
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
        return blocks.read(slide);
    }

    @Override
    public Block peek(long slide) {
        requireClosed(slide);
        return blocks.peek(slide);
    }

    /** A closed slide's readings of these keys, for looking up identities. */
    public RowSet search(long slide, BitSet keyIds) {
        return RowSet.of(layout, slide, peek(slide).ofKeys(keyIds));
    }

    /** Writes everything but the blocks. */
    public void write(ByteWriter out) {
        out.putSigned(closedThrough).putSigned(floor);
        keys.write(out);
        open.write(out);
    }

    /** Replaces everything but the blocks with what {@link #write} wrote, or wrote before slides kept runs. */
    public void restore(ByteReader in, boolean hasRuns) {
        closedThrough = in.getSigned();
        floor = in.getSigned();
        keys = HashKeyTable.read(schema, hashSeed, in);
        open.restore(in, hasRuns);
    }

    /** After a restart the log may hold later blocks, whose key ids this replica does not know yet. */
    private void requireClosed(long slide) {
        if (slide > closedThrough) {
            throw new MissingSlidesException("slide " + slide + " has not closed at this replica");
        }
    }
}
