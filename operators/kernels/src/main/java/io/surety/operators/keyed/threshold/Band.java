package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.storage.HeapSize;
import io.surety.storage.column.PackedNumbers;
import io.surety.storage.column.RadixSorter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The readings that a few slides have near the pivot, sorted by value, with a cursor at the pivot. */
final class Band {
    private static final int OBJECT_BYTES = 96;

    private final Reach down;
    private final Reach up;
    private final int size;

    /** Each is a reading's place among the values, above its group, above the number of its slide. */
    private final PackedNumbers entries;

    private final int slideBits;
    private final int sourceBits;
    private final long least;
    private final long greatest;

    /** A place is a distance from the least value. If those are too wide for an entry, it is an index in here. */
    private final long @Nullable [] distinct;

    private int cursor;
    private int expiredSlides;

    /** @param slides each one's readings within reach, oldest first, in any number of parts */
    Band(List<List<GroupedValues>> slides, Reach down, Reach up, long pivot, int groupLimit) {
        this.down = down;
        this.up = up;
        slideBits = bitsOf(slides.size() - 1);
        sourceBits = slideBits + bitsOf(groupLimit);
        List<GroupedValues> parts = slides.stream().flatMap(List::stream).toList();
        size = parts.stream().mapToInt(GroupedValues::size).sum();
        long[] unsorted = new long[size];
        int at = 0;
        for (GroupedValues part : parts) {
            System.arraycopy(part.values(), 0, unsorted, at, part.size());
            at += part.size();
        }
        long low = size == 0 ? 0 : unsorted[0];
        long high = low;
        for (long value : unsorted) {
            low = Math.min(low, value);
            high = Math.max(high, value);
        }
        least = low;
        greatest = high;
        distinct = bitsOf(high - low) + sourceBits < Long.SIZE
                ? null
                : Arrays.stream(unsorted).sorted().distinct().toArray();
        at = 0;
        for (int slide = 0; slide < slides.size(); slide++) {
            for (GroupedValues part : slides.get(slide)) {
                int[] groups = part.groups();
                for (int i = 0, end = at + part.size(); at < end; i++, at++) {
                    unsorted[at] = placeOf(unsorted[at]) << sourceBits | (long) groups[i] << slideBits | slide;
                }
            }
        }
        long last = lastEntryAtMost(greatest);
        long[] sorted = new RadixSorter().sort(unsorted, size, 0, last, sourceBits);
        entries = PackedNumbers.of(sorted, size, 0, last);
        for (long limit = lastEntryAtMost(pivot); cursor < size && sorted[cursor] <= limit; ) {
            cursor++;
        }
    }

    private static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }

    /** That of the greatest value that is at most one in [least, greatest]. */
    private long placeOf(long value) {
        if (distinct == null) {
            return value - least;
        }
        int found = Arrays.binarySearch(distinct, value);
        return found >= 0 ? found : -found - 2;
    }

    private long lastEntryAtMost(long value) {
        return value < least ? -1 : placeOf(Math.min(value, greatest)) << sourceBits | ((1L << sourceBits) - 1);
    }

    int size() {
        return size;
    }

    boolean reaches(long pivot) {
        return pivot >= down.limit() && pivot <= up.limit();
    }

    /** The direction in which a pivot has used up most of the band, or 0. */
    int runsShort(long pivot) {
        return pivot > up.warning() ? 1 : pivot < down.warning() ? -1 : 0;
    }

    /** Its readings stay, but are passed over. */
    void expireOldestSlide() {
        expiredSlides++;
    }

    /** Moves the readings on the way to a pivot within reach to their new side, and returns how many it met. */
    int moveTo(long pivot, Sides sides) {
        long limit = lastEntryAtMost(pivot);
        int start = cursor;
        int at = start;
        for (; at < size && entries.get(at) <= limit; at++) {
            cross(entries.get(at), 1, sides);
        }
        for (; at > 0 && entries.get(at - 1) > limit; at--) {
            cross(entries.get(at - 1), -1, sides);
        }
        cursor = at;
        return Math.abs(at - start);
    }

    private void cross(long entry, int direction, Sides sides) {
        if ((entry & ((1L << slideBits) - 1)) >= expiredSlides) {
            sides.cross((int) ((entry & ((1L << sourceBits) - 1)) >>> slideBits), direction);
        }
    }

    long heapBytes() {
        return OBJECT_BYTES + entries.heapBytes() + HeapSize.of(distinct);
    }
}
