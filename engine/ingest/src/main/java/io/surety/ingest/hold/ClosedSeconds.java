package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** How many readings and keys the newest closed slides have. Empty slides take no room. */
public final class ClosedSeconds {
    private final LongArrayList slides = new LongArrayList();
    private final LongArrayList readings = new LongArrayList();
    private final LongArrayList keys = new LongArrayList();
    private final List<LongArrayList> columns = List.of(slides, readings, keys);
    private long knownAfter;

    ClosedSeconds(long knownAfter) {
        this.knownAfter = knownAfter;
    }

    /** The slides up to this one seem empty. */
    public long knownAfter() {
        return knownAfter;
    }

    public long readingsIn(long slide) {
        return find(readings, slide);
    }

    public long keysIn(long slide) {
        return find(keys, slide);
    }

    /** How many readings a key has in a slide that has any of it, by the newest that have readings. */
    public double readingsPerKey() {
        int from = Math.max(0, slides.size() - RecentCounts.FEWEST_SECONDS);
        long all = readings.subList(from, slides.size()).longStream().sum();
        return all == 0
                ? 1
                : (double) all
                        / (double)
                                keys.subList(from, slides.size()).longStream().sum();
    }

    /** The first slide past one that has readings, or Long.MAX_VALUE. */
    public long nextFilled(long slide) {
        int index = countThrough(slide);
        return index < slides.size() ? slides.getLong(index) : Long.MAX_VALUE;
    }

    /** Takes in counts from an older format, which had none of keys. Ignored unless they end just before those known. */
    public void prepend(long through, List<Integer> counts) {
        if (through != knownAfter) {
            return;
        }
        knownAfter -= counts.size();
        for (int index = 0, at = 0; index < counts.size(); index++) {
            if (counts.get(index) > 0) {
                insert(at++, knownAfter + 1 + index, counts.get(index), counts.get(index));
            }
        }
    }

    void add(long slide, long readingCount, long keyCount) {
        insert(slides.size(), slide, readingCount, keyCount);
    }

    void forgetThrough(long slide) {
        knownAfter = Math.max(knownAfter, slide);
        int forgotten = countThrough(slide);
        columns.forEach(column -> column.removeElements(0, forgotten));
    }

    long heapBytes() {
        return (long) columns.size() * Long.BYTES * slides.size();
    }

    void write(ByteWriter out) {
        out.putSigned(knownAfter);
        columns.forEach(column -> PackedLists.write(out, column));
    }

    static ClosedSeconds read(ByteReader in) {
        ClosedSeconds read = new ClosedSeconds(in.getSigned());
        read.columns.forEach(column -> column.addAll(PackedLists.read(in)));
        return read;
    }

    private void insert(int index, long slide, long readingCount, long keyCount) {
        slides.add(index, slide);
        readings.add(index, readingCount);
        keys.add(index, keyCount);
    }

    private long find(LongArrayList column, long slide) {
        int index = indexOf(slide);
        return index < 0 ? 0 : column.getLong(index);
    }

    private int countThrough(long slide) {
        int found = indexOf(slide + 1);
        return found < 0 ? -found - 1 : found;
    }

    private int indexOf(long slide) {
        return Arrays.binarySearch(slides.elements(), 0, slides.size(), slide);
    }
}
