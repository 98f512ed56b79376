package io.surety.kernels;

/** Small steps on the bitmaps of {@link Kernels}. */
public final class Marks {
    private Marks() {}

    public static int wordsOf(int places) {
        return (places + Long.SIZE - 1) >>> 6;
    }

    /** Inverts the marks of so many places, at least one. */
    public static void invert(long[] marks, int places) {
        int words = wordsOf(places);
        for (int word = 0; word < words; word++) {
            marks[word] = ~marks[word];
        }
        marks[words - 1] &= -1L >>> -places;
    }

    public static int count(long[] marks, int words) {
        int count = 0;
        for (int word = 0; word < words; word++) {
            count += Long.bitCount(marks[word]);
        }
        return count;
    }

    public static int countBefore(long[] marks, int place) {
        return count(marks, place >>> 6) + Long.bitCount(marks[place >>> 6] & ((1L << place) - 1));
    }

    /** Moves mark i to the i-th of some places. The marks need two words to spare. */
    public static void spread(long[] marks, long[] places, int words, long[] into) {
        for (int word = 0, next = 0; word < words; word++) {
            long bits = (marks[next >>> 6] >>> next) | (marks[(next >>> 6) + 1] << 1 << ~next);
            into[word] = Long.expand(bits, places[word]);
            next += Long.bitCount(places[word]);
        }
    }
}
