package io.surety.storage.column;

import java.util.Arrays;

/** Sets of row numbers, 64 to a word. */
public final class Bitmaps {
    private Bitmaps() {}

    /** With a word to spare, so that any 64 bits that start within it can be read at once. */
    public static long[] empty(int bits) {
        return new long[bits / Long.SIZE + 2];
    }

    /** Sets the first so many bits of an empty bitmap. */
    static void fill(long[] words, int bits) {
        Arrays.fill(words, 0, bits / Long.SIZE, -1);
        words[bits / Long.SIZE] = (1L << bits) - 1;
    }

    /** Flips the first so many bits. */
    static void invert(long[] words, int bits) {
        for (int word = 0; word < bits / Long.SIZE; word++) {
            words[word] = ~words[word];
        }
        words[bits / Long.SIZE] ^= (1L << bits) - 1;
    }

    public static int count(long[] words) {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }

    /** The 64 bits that start at any bit. */
    public static long wordAt(long[] words, int bit) {
        return words[bit >>> 6] >>> bit | words[(bit >>> 6) + 1] << 1 << ~bit;
    }

    /** Lists the set bits, which must be so many as to fill into[start, end). */
    public static void list(long[] words, int[] into, int start, int end) {
        for (int index = 0, at = start; at < end; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                into[at++] = index * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
    }
}
