package io.surety.operators.keyed.threshold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import io.surety.storage.block.KeySet;
import java.util.Arrays;

/**
 * A signed number for each group, sliced into bits: plane k is a bitmap of every number's bit k. So it takes only the bits
 * that the largest number needs, and adding to the groups of a bitmap is a plain loop over words for each plane, which the
 * compiler vectorises.
 */
final class Tally {
    /** A pass over all planes takes this many words in the time of one group that is added to alone. */
    private static final int WORDS_PER_SINGLE_ADD = 8;

    /** The top two are equal, so adding a number that fits the rest cannot overflow. */
    private long[][] planes = new long[2][0];

    private int words;

    Tally(int groupLimit) {
        grow(groupLimit);
    }

    void grow(int groupLimit) {
        words = Math.ceilDiv(groupLimit, Long.SIZE);
        Arrays.setAll(planes, plane -> Arrays.copyOf(planes[plane], words));
    }

    long heapBytes() {
        return HeapSize.of(planes);
    }

    /** The groups whose numbers are negative. It changes with them. */
    long[] negative() {
        return planes[planes.length - 1];
    }

    long[] nonZero() {
        long[] any = new long[words];
        for (long[] plane : planes) {
            for (int word = 0; word < any.length; word++) {
                any[word] |= plane[word];
            }
        }
        return any;
    }

    void add(int group, long delta) {
        makeRoomFor(delta, 0);
        int word = group >>> 6;
        int plane = Long.numberOfTrailingZeros(delta);
        for (long carry = delta >> plane; carry != 0 && plane < planes.length; plane++) {
            long bits = planes[plane][word];
            planes[plane][word] = bits ^ ((carry & 1) << group);
            carry = (carry + (bits >>> group & 1)) >> 1;
        }
        if (plane >= planes.length - 1 && planes[planes.length - 1][word] != planes[planes.length - 2][word]) {
            addPlane();
        }
    }

    /** Whether so many groups are quicker to add to one by one. */
    boolean isFew(int groups) {
        return groups < words / WORDS_PER_SINGLE_ADD;
    }

    /** Adds {@code delta} for each time that a group is in the set. */
    void add(KeySet groups, long delta, Repeats repeats) {
        long[] bits = groups.bits();
        if (isFew(groups.size() - groups.listedCount())) {
            for (int word = 0; word < bits.length; word++) {
                for (long left = bits[word]; left != 0; left &= left - 1) {
                    add(word * Long.SIZE + Long.numberOfTrailingZeros(left), delta);
                }
            }
        } else if (bits.length > 0) {
            add(bits.length == words ? bits : Arrays.copyOf(bits, words), delta, 0);
        }
        if (groups.listedCount() > 0) {
            int[] listed = groups.listed();
            for (int i = 0; i < groups.listedCount(); i++) {
                repeats.add(listed[i], this, delta);
            }
            repeats.flush(this, delta);
        }
    }

    /** Adds a multiple of numbers that are not negative. */
    void add(Tally other, long factor) {
        for (int plane = 0; plane < other.planes.length - 2; plane++) {
            add(other.planes[plane], factor, plane);
        }
    }

    void write(ByteWriter out) {
        out.putVarint(planes.length);
        for (long[] plane : planes) {
            PackedLongs.writePlain(out, plane, 0, words);
        }
    }

    void restore(ByteReader in) {
        planes = new long[in.getCount(2 * Long.SIZE)][words];
        for (long[] plane : planes) {
            PackedLongs.read(in, plane, 0, words);
        }
    }

    /** Adds delta << shift to the groups of a bitmap. */
    void add(long[] groups, long delta, int shift) {
        if (delta == 0) {
            return;
        }
        makeRoomFor(delta, shift);
        long[] carries = new long[words];
        for (int bit = Long.numberOfTrailingZeros(delta); shift + bit < planes.length; bit++) {
            addToPlane(planes[shift + bit], groups, -(delta >> Math.min(bit, Long.SIZE - 1) & 1), carries);
        }
        if (!Arrays.equals(planes[planes.length - 1], planes[planes.length - 2])) {
            addPlane();
        }
    }

    /** A full adder for each group. */
    private static void addToPlane(long[] plane, long[] groups, long deltaBit, long[] carries) {
        for (int word = 0; word < plane.length; word++) {
            long bits = plane[word];
            long added = groups[word] & deltaBit;
            long carry = carries[word];
            plane[word] = bits ^ added ^ carry;
            carries[word] = (bits & added) | (carry & (bits ^ added));
        }
    }

    private void makeRoomFor(long delta, int shift) {
        while (planes.length - 2 < shift + Long.SIZE - Long.numberOfLeadingZeros(delta ^ (delta >> 63))) {
            addPlane();
        }
    }

    private void addPlane() {
        planes = Arrays.copyOf(planes, planes.length + 1);
        planes[planes.length - 1] = planes[planes.length - 2].clone();
    }
}
