package io.surety.storage;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** Where each item of a segment lies in its file, in 16 bytes an item. Items are numbered in slide order. */
final class SegmentIndex {
    private final long after;
    private final LongArrayList slides = new LongArrayList();
    private final IntArrayList positions = new IntArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private final BitSet damaged = new BitSet(0);
    private long through;
    private int unloadedCount;

    SegmentIndex(long after) {
        this.after = after;
        this.through = after;
    }

    long after() {
        return after;
    }

    long through() {
        return through;
    }

    int count() {
        return slides.size() + unloadedCount;
    }

    boolean isLoaded() {
        return unloadedCount == 0;
    }

    /** Frees the items of a sealed segment, whose footer has them. None may be asked about until {@link #reload}. */
    void unload() {
        if (damaged.isEmpty()) {
            unloadedCount = count();
            slides.clear();
            positions.clear();
            lengths.clear();
            trim();
        }
    }

    /** Takes the items back from what the file now holds, unless that has lost some. */
    void reload(SegmentIndex stored) {
        if (stored.through == through && stored.count() == unloadedCount) {
            slides.addAll(stored.slides);
            positions.addAll(stored.positions);
            lengths.addAll(stored.lengths);
            unloadedCount = 0;
        }
    }

    long heapBytes() {
        return HeapSize.of(slides.elements()) + HeapSize.of(positions.elements()) + HeapSize.of(lengths.elements());
    }

    long slide(int item) {
        return slides.getLong(item);
    }

    int position(int item) {
        return positions.getInt(item);
    }

    int endPosition(int item) {
        return position(item) + Records.storedBytes(length(item));
    }

    int length(int item) {
        return lengths.getInt(item);
    }

    /** How many items lie at or before a slide, which is also the number of the first one past it. */
    int countThrough(long slide) {
        int found = Arrays.binarySearch(slides.elements(), 0, count(), slide);
        return found >= 0 ? found + 1 : -found - 1;
    }

    void add(long slide, int position, int length) {
        slides.add(slide);
        positions.add(position);
        lengths.add(length);
    }

    /** Covers the slides up to this one, and forgets any items past it. */
    void endAt(long slide) {
        int count = countThrough(slide);
        damaged.clear(count, count());
        slides.size(count);
        positions.size(count);
        lengths.size(count);
        through = slide;
    }

    void markDamaged(long slide) {
        damaged.set(countThrough(slide) - 1);
    }

    long[] damagedSlides() {
        return damaged.stream().mapToLong(this::slide).toArray();
    }

    void trim() {
        slides.trim();
        positions.trim();
        lengths.trim();
    }

    void write(ByteWriter out) {
        out.putVarint(through - after).putVarint(count());
        for (int item = 0; item < count(); item++) {
            out.putVarint(slide(item) - (item == 0 ? after : slide(item - 1)));
            out.putVarint(position(item) - (item == 0 ? 0 : endPosition(item - 1)));
            out.putVarint((long) length(item) << 1 | (damaged.get(item) ? 1 : 0));
        }
    }

    static SegmentIndex read(ByteReader in, long after) {
        SegmentIndex index = new SegmentIndex(after);
        index.through = after + in.getVarint();
        int count = in.getCount(in.remaining());
        for (int item = 0; item < count; item++) {
            long slide = (item == 0 ? after : index.slide(item - 1)) + in.getVarint();
            int position = (item == 0 ? 0 : index.endPosition(item - 1)) + in.getCount(Integer.MAX_VALUE);
            long lengthAndDamage = in.getVarint();
            index.add(slide, position, Math.toIntExact(lengthAndDamage >> 1));
            index.damaged.set(item, (lengthAndDamage & 1) != 0);
        }
        index.trim();
        return index;
    }
}
