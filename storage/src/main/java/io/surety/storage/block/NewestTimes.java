package io.surety.storage.block;

import io.surety.storage.HeapSize;
import java.util.Arrays;

/**
 * The time of each key id's newest reading. A word of 64 ids shares its greatest time among the ids that have it, so a
 * fleet that reports together is noted a word at a time.
 */
final class NewestTimes {
    static final long NEVER = Long.MIN_VALUE;

    /** Of the ids that do not have their word's time. Always less than that, or NEVER. */
    private long[] ownMs = {};

    private long[] wordMs = {};
    private long[] sharers = {};

    long of(int id) {
        return (sharers[id >>> 6] & 1L << id) != 0 ? wordMs[id >>> 6] : ownMs[id];
    }

    /** Those of a word's ids that have a reading at or after a time. */
    long reaching(int word, long ids, long timeMs) {
        if (wordMs[word] <= timeMs) {
            return wordMs[word] < timeMs ? 0 : ids & sharers[word];
        }
        long reaching = ids;
        for (long left = ids & ~sharers[word]; left != 0; left &= left - 1) {
            reaching ^= ownMs[idOf(word, left)] < timeMs ? Long.lowestOneBit(left) : 0;
        }
        return reaching;
    }

    void note(int id, long timeMs) {
        if (timeMs < wordMs[id >>> 6]) {
            ownMs[id] = Math.max(ownMs[id], timeMs);
        } else {
            note(id >>> 6, 1L << id, timeMs);
        }
    }

    /** Notes a reading for some of a word's ids. */
    void note(int word, long ids, long timeMs) {
        if (timeMs == wordMs[word]) {
            sharers[word] |= ids;
        } else if (timeMs > wordMs[word]) {
            for (long left = sharers[word] & ~ids; left != 0; left &= left - 1) {
                ownMs[idOf(word, left)] = wordMs[word];
            }
            sharers[word] = ids;
            wordMs[word] = timeMs;
        } else {
            for (long left = ids & ~sharers[word]; left != 0; left &= left - 1) {
                int id = idOf(word, left);
                ownMs[id] = Math.max(ownMs[id], timeMs);
            }
        }
    }

    /** The id has passed to a key with no reading yet. */
    void forget(int id) {
        sharers[id >>> 6] &= ~(1L << id);
        ownMs[id] = NEVER;
    }

    void reserve(int ids) {
        if (ids > ownMs.length) {
            int words = Math.ceilDiv(ids, Long.SIZE);
            ownMs = grown(ownMs, ids);
            wordMs = grown(wordMs, words);
            sharers = Arrays.copyOf(sharers, words);
        }
    }

    long heapBytes() {
        return HeapSize.of(ownMs) + HeapSize.of(wordMs) + HeapSize.of(sharers);
    }

    private static long[] grown(long[] times, int length) {
        long[] longer = Arrays.copyOf(times, length);
        Arrays.fill(longer, times.length, length, NEVER);
        return longer;
    }

    private static int idOf(int word, long bits) {
        return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
    }
}
