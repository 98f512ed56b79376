package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.keys.Run;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition's open slides that have readings. Those that stay open for long spill their runs to a log, whose values are
 * numbered from 1 in the order made. A spill holds the same readings at every replica, so any can mend another's.
 */
public final class OpenSlides {
    private final BlockColumns layout;
    private final Supplier<SlideLog> spills;
    private final Supplier<Buffers> buffers;
    private final Long2ObjectSortedMap<SlideReadings> slides = new Long2ObjectAVLTreeMap<>();
    private long lastSpill;

    OpenSlides(BlockColumns layout, Supplier<SlideLog> spills, Supplier<Buffers> buffers) {
        this.layout = layout;
        this.spills = spills;
        this.buffers = buffers;
    }

    public @Nullable SlideReadings get(long slide) {
        return slides.get(slide);
    }

    /** A slide that has not closed, to which the caller is about to add a reading. */
    public SlideReadings start(long slide) {
        return slides.computeIfAbsent(slide, _ -> new SlideReadings(layout, slide));
    }

    public int rowsIn(long slide) {
        SlideReadings readings = slides.get(slide);
        return readings == null ? 0 : readings.size();
    }

    /** Long.MAX_VALUE if there is none. */
    public long oldest() {
        return slides.isEmpty() ? Long.MAX_VALUE : slides.firstLongKey();
    }

    /** Long.MIN_VALUE if there is none. */
    public long newest() {
        return slides.isEmpty() ? Long.MIN_VALUE : slides.lastLongKey();
    }

    /** Visits those in (after, through]. */
    public void forEach(long after, long through, Consumer<SlideReadings> visitor) {
        if (after < Math.min(through, newest()) && oldest() <= through) {
            slides.subMap(after + 1, Math.min(through, newest()) + 1).values().forEach(visitor);
        }
    }

    /** The readings up to a slide that are not spilled. */
    public long heapRowsThrough(long slide) {
        long[] rows = {0};
        forEach(Long.MIN_VALUE, slide, readings -> rows[0] += readings.size() - readings.spilledRows());
        return rows[0];
    }

    public long heapBytes() {
        return slides.values().stream().mapToLong(SlideReadings::heapBytes).sum();
    }

    /** The number of the newest spill, or 0. */
    public long lastSpill() {
        return lastSpill;
    }

    /** No open slide needs the spills up to this one. */
    public long spentSpills() {
        return slides.values().stream()
                .filter(readings -> !readings.spills().isEmpty())
                .mapToLong(readings -> readings.spills().getLong(0) - 1)
                .min()
                .orElse(lastSpill);
    }

    /** Whether any slide in (after, through] has spilled readings. */
    public boolean hasSpilled(long after, long through) {
        return slides.subMap(after + 1, through + 1).values().stream().anyMatch(readings -> readings.spilledRows() > 0);
    }

    /** The oldest slide that has spilled readings, or {@code limit} if that comes first. */
    public long oldestSpilled(long limit) {
        return slides.headMap(limit).values().stream()
                .filter(readings -> readings.spilledRows() > 0)
                .mapToLong(SlideReadings::slide)
                .findFirst()
                .orElse(limit);
    }

    /** Moves the readings of the slides (after, through] to the disk, where a slide has enough of them. */
    public void spill(long after, long through) {
        long before = lastSpill;
        List<Span.Item> items = new ArrayList<>();
        forEach(after, through, readings -> {
            if (readings.size() - readings.spilledRows() >= Run.WORTHWHILE_ROWS) {
                lastSpill++;
                items.add(new Span.Item(lastSpill, readings.spill(lastSpill, rowBuffers())));
            }
        });
        if (!items.isEmpty()) {
            spills.get().append(new Span(before, lastSpill, items));
        }
    }

    /**
     * The spilled readings that some keys have in a slide, or null if it has closed or has none of the keys.
     *
     * @throws MissingSlidesException if a spill awaits repair
     */
    public @Nullable RowSet pickSpilled(long slide, BitSet keyIds) {
        SlideReadings readings = slides.get(slide);
        if (readings == null || keyIds.stream().noneMatch(readings::hasKey)) {
            return null;
        }
        RowSet picked = new RowSet(layout, slide);
        picked.addWanted(spilledRuns(readings), keyIds, rowBuffers());
        return picked;
    }

    /**
     * A slide's readings so far, as a block's bytes. Sealing again with nothing added reuses them.
     *
     * @throws MissingSlidesException if a spill awaits repair
     */
    byte[] seal(SlideReadings readings) {
        return readings.seal(() -> spilledRuns(readings), buffers.get());
    }

    /** Null if the oldest is past this slide. */
    @Nullable
    SlideReadings removeOldestThrough(long slide) {
        return oldest() <= slide ? slides.remove(oldest()) : null;
    }

    void write(ByteWriter out) {
        out.putVarint(slides.size());
        slides.forEach((slide, readings) -> readings.write(out.putSigned(slide)));
        out.putVarint(lastSpill);
    }

    void restore(ByteReader in, boolean hasRuns) {
        slides.clear();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            SlideReadings readings = start(in.getSigned());
            readings.restore(in, hasRuns);
            readings.tidy(rowBuffers());
        }
        lastSpill = hasRuns ? in.getVarint() : 0;
    }

    private List<Run> spilledRuns(SlideReadings readings) {
        List<Run> runs = new ArrayList<>();
        readings.spills().forEach(number -> {
            byte[] spill = spills.get().get(number);
            if (spill == null) {
                throw new MissingSlidesException("spill " + number + " is empty");
            }
            for (ByteReader in = new ByteReader(spill); in.remaining() > 0; ) {
                runs.add(Run.read(in));
            }
        });
        return runs;
    }

    private RowBuffers rowBuffers() {
        return RowBuffers.of(buffers.get());
    }
}
