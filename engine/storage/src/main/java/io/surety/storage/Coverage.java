package io.surety.storage;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which slides a log holds, and which segment serves each. */
final class Coverage {
    private static final Logger LOG = LoggerFactory.getLogger(Coverage.class);

    /** The slides (after, through], all intact as far as is known. Extents never overlap. */
    record Extent(long after, long through, Segment segment) {}

    private final NavigableMap<Long, Extent> byThrough = new TreeMap<>();

    /** The extent that holds the slide following {@code after}, if one does, with its index loaded. */
    @Nullable
    Extent following(long after) {
        Map.Entry<Long, Extent> entry = byThrough.higherEntry(after);
        return entry != null && entry.getValue().after <= after && load(entry.getValue()) ? entry.getValue() : null;
    }

    long heldThrough(long after) {
        long through = after;
        for (Extent extent : past(after)) {
            if (extent.after > through) {
                break;
            }
            through = extent.through;
        }
        return through;
    }

    long holeEnd(long after) {
        Map.Entry<Long, Extent> entry = byThrough.higherEntry(after);
        return entry == null ? Long.MAX_VALUE : Math.max(after, entry.getValue().after);
    }

    long nextItem(long after) {
        for (Extent extent : past(after)) {
            if (!load(extent)) {
                return Math.max(after, extent.after) + 1;
            }
            SegmentIndex index = extent.segment.index();
            int item = index.countThrough(Math.max(after, extent.after));
            if (item < index.count() && index.slide(item) <= extent.through) {
                return index.slide(item);
            }
        }
        return Long.MAX_VALUE;
    }

    long previousItem(long slide) {
        Long lastKey = byThrough.ceilingKey(slide);
        for (Extent extent : byThrough
                .headMap(lastKey == null ? slide : lastKey, true)
                .descendingMap()
                .values()) {
            if (extent.after >= slide) {
                continue;
            } else if (!load(extent)) {
                return Math.min(slide, extent.through);
            }
            SegmentIndex index = extent.segment.index();
            int item = index.countThrough(Math.min(slide, extent.through)) - 1;
            if (item >= 0 && index.slide(item) > extent.after) {
                return index.slide(item);
            }
        }
        return Long.MIN_VALUE;
    }

    /**
     * Makes a hole of a segment that has lost its index. The caller may have just seen its slides held, so it must be told
     * of an item there, and find it missing, or it would take them for empty.
     */
    private boolean load(Extent extent) {
        if (extent.segment.load()) {
            return true;
        }
        LOG.warn("{} is damaged, and its slides are treated as missing", extent.segment.path());
        remove(List.of(extent.segment));
        return false;
    }

    /** Has a segment serve whichever slides of (after, through] are not held yet. */
    void fill(long after, long through, Segment segment) {
        for (long start = heldThrough(after); start < through; start = heldThrough(start)) {
            long end = Math.min(holeEnd(start), through);
            Extent before = byThrough.get(start);
            if (before != null && before.segment == segment) {
                byThrough.remove(start);
                put(before.after, end, segment);
            } else {
                put(start, end, segment);
            }
        }
    }

    /** Makes a hole of one slide of an extent. */
    void punch(Extent extent, long slide) {
        byThrough.remove(extent.through);
        put(extent.after, slide - 1, extent.segment);
        put(slide, extent.through, extent.segment);
    }

    void cutAfter(long slide) {
        List<Extent> later = List.copyOf(past(slide));
        past(slide).clear();
        later.forEach(extent -> put(extent.after, slide, extent.segment));
    }

    void remove(List<Segment> segments) {
        if (!segments.isEmpty()) {
            byThrough.values().removeIf(extent -> segments.contains(extent.segment));
        }
    }

    private void put(long after, long through, Segment segment) {
        if (after < through) {
            byThrough.put(through, new Extent(after, through, segment));
        }
    }

    private Collection<Extent> past(long after) {
        return byThrough.tailMap(after, false).values();
    }
}
