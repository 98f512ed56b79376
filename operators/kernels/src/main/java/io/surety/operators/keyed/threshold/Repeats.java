package io.surety.operators.keyed.threshold;

import io.surety.storage.column.Bitmaps;
import java.util.Arrays;

/**
 * Counts groups that come one by one, to add them to a {@link Tally} together. Adding one alone ripples through planes for
 * an unpredictable distance, which costs ten times as much.
 */
final class Repeats {
    /** A byte for each group, so that these stay in the cache. */
    private byte[] counts = {};

    private long[] seen = {};

    void grow(int groupLimit) {
        counts = Arrays.copyOf(counts, groupLimit);
        seen = Arrays.copyOf(seen, Math.ceilDiv(groupLimit, Long.SIZE));
    }

    /** Adds {@code delta} to a group in a tally, now or at the next {@link #flush}, which must have the same arguments. */
    void add(int group, Tally tally, long delta) {
        seen[group >>> 6] |= 1L << group;
        if (++counts[group] == 0) {
            tally.add(group, delta << Byte.SIZE);
        }
    }

    void flush(Tally tally, long delta) {
        int[] groups = new int[Bitmaps.count(seen)];
        Bitmaps.list(seen, groups, 0, groups.length);
        int usedBits = 0;
        for (int group : groups) {
            usedBits |= counts[group] & 0xFF;
        }
        if (tally.isFew(groups.length / Math.max(1, Integer.bitCount(usedBits)))) {
            for (int group : groups) {
                tally.add(group, (counts[group] & 0xFF) * delta);
            }
        } else {
            for (; usedBits != 0; usedBits &= usedBits - 1) {
                int bit = Integer.numberOfTrailingZeros(usedBits);
                Arrays.fill(seen, 0);
                for (int group : groups) {
                    seen[group >>> 6] |= (counts[group] >>> bit & 1L) << group;
                }
                tally.add(seen, delta, bit);
            }
        }
        for (int group : groups) {
            counts[group] = 0;
            seen[group >>> 6] = 0;
        }
    }
}
