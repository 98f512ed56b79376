package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.GroupedValues;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A queue of (group, value) postings in slide order. Expiry pops as many as the expiring block has in this cell, so no
 * posting needs its slide. A value is held as its offset from {@code low}, in as few bytes as the cell's width needs.
 */
final class PostingCell extends Cell {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int SPLIT_SAMPLES = 15;

    private final int postingBytes;
    private final long offsetMask;
    // Offsets are moved as whole longs, so the array always has a long to spare.
    private byte[] postings = new byte[Long.BYTES];
    private int head;
    private int tail;
    private int size;

    PostingCell(long low, long high) {
        super(low, high);
        int offsetBits = Long.SIZE - Long.numberOfLeadingZeros(high - low);
        postingBytes = Integer.BYTES + Math.ceilDiv(offsetBits, Byte.SIZE);
        offsetMask = offsetBits == 0 ? 0 : -1L >>> (Long.SIZE - offsetBits);
    }

    @Override
    void add(GroupedValues readings, int from, int to, int groupLimit) {
        reserve(to - from);
        int[] groups = readings.groups();
        for (int i = from; i < to; i++) {
            put(groups[i], readings.valueAt(i));
        }
    }

    @Override
    void remove(GroupedValues readings, int from, int to) {
        if (to - from > size) {
            throw new IllegalStateException("more readings expired in " + low + ".." + high + " than entered");
        }
        size -= to - from;
        head += (to - from) * postingBytes;
        if (tail - head < (postings.length - Long.BYTES) / 4) {
            resize(size);
        }
    }

    @Override
    long cross(Move move, Sides sides) {
        long first = move.low();
        long width = move.high() - first;
        int direction = move.direction();
        for (int at = head; at < tail; at += postingBytes) {
            if (Long.compareUnsigned(valueAt(at) - first, width) <= 0) {
                sides.cross(groupAt(at), direction);
            }
        }
        return size;
    }

    @Override
    boolean isEmpty() {
        return size == 0;
    }

    @Override
    long memoryBytes() {
        return OVERHEAD_BYTES + (long) postings.length;
    }

    /** One value is crossed whole, so its cell is too full only once counts would be smaller. */
    boolean isOverfull(int maxPostings, int groupLimit) {
        return size > (low == high ? 2L * groupLimit : maxPostings);
    }

    /** Cells that cover the same values, in order: a tie's counts, or two halves with any common value between them. */
    List<Cell> split(int groupLimit) {
        if (low == high) {
            long[] counts = new long[groupLimit];
            for (int at = head; at < tail; at += postingBytes) {
                counts[groupAt(at)]++;
            }
            return List.of(new TieCell(low, counts, size));
        }
        long[] samples = new long[SPLIT_SAMPLES];
        Arrays.setAll(samples, i -> valueAt(head + (int) ((long) i * size / SPLIT_SAMPLES) * postingBytes));
        Arrays.sort(samples);
        int middle = SPLIT_SAMPLES / 2;
        long median = samples[middle];
        boolean common = median == samples[middle - 3] || median == samples[middle + 3];
        List<Cell> parts = new ArrayList<>(3);
        if (median > low) {
            parts.add(copyOf(low, median - 1));
        }
        boolean alone = common || median == low;
        parts.add(copyOf(median, alone ? median : high));
        if (alone && median < high) {
            parts.add(copyOf(median + 1, high));
        }
        return parts;
    }

    private PostingCell copyOf(long first, long last) {
        int count = 0;
        for (int at = head; at < tail; at += postingBytes) {
            count += Long.compareUnsigned(valueAt(at) - first, last - first) <= 0 ? 1 : 0;
        }
        PostingCell part = new PostingCell(first, last);
        part.reserve(count);
        for (int at = head; at < tail; at += postingBytes) {
            long value = valueAt(at);
            if (Long.compareUnsigned(value - first, last - first) <= 0) {
                part.put(groupAt(at), value);
            }
        }
        return part;
    }

    private int groupAt(int at) {
        return (int) INT.get(postings, at);
    }

    private long valueAt(int at) {
        return low + ((long) LONG.get(postings, at + Integer.BYTES) & offsetMask);
    }

    private void put(int group, long value) {
        INT.set(postings, tail, group);
        LONG.set(postings, tail + Integer.BYTES, value - low);
        tail += postingBytes;
        size++;
    }

    /** A cell of steady size keeps its array, since each new one would end as garbage in the old generation. */
    private void reserve(int count) {
        if ((long) count * postingBytes > postings.length - Long.BYTES - tail) {
            long wantedBytes = ((long) size + count) * postingBytes;
            if (wantedBytes + wantedBytes / 8 <= postings.length - Long.BYTES) {
                moveTo(postings);
            } else {
                resize(size + count);
            }
        }
    }

    private void resize(int count) {
        moveTo(new byte[Math.toIntExact((count + count / 4L) * postingBytes + Long.BYTES)]);
    }

    private void moveTo(byte[] moved) {
        System.arraycopy(postings, head, moved, 0, tail - head);
        postings = moved;
        tail -= head;
        head = 0;
    }
}
