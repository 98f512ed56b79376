package io.surety.workload;

/**
 * A random order of the numbers below a count, of which any place can be read alone. It is a Feistel network on a
 * rectangle that is hardly larger than the count, so it needs no table and seldom a second try.
 */
final class Shuffle {
    private final int count;
    private final int columnBits;
    private final int rows;
    private final long seed;

    Shuffle(int count, long seed) {
        this.count = count;
        this.seed = seed;
        columnBits = (Integer.SIZE - Integer.numberOfLeadingZeros(count)) / 2;
        rows = Math.ceilDiv(count, 1 << columnBits);
    }

    int at(int place) {
        int number = scramble(place);
        while (number >= count) {
            number = scramble(number);
        }
        return number;
    }

    private int scramble(int number) {
        int mask = (1 << columnBits) - 1;
        int row = number >>> columnBits;
        int column = number & mask;
        for (int round = 0; round < 2; round++) {
            row += (int) ((mix(column, 2 * round) * rows) >>> 32) - rows;
            row += (row >> 31) & rows;
            column ^= (int) (mix(row, 2 * round + 1) >>> 8) & mask;
        }
        return row << columnBits | column;
    }

    /** Returns 32 bits. */
    private long mix(int half, int step) {
        long bits = (Long.rotateLeft(seed, 16 * step) + half) * 0x9E3779B97F4A7C15L;
        return ((bits ^ (bits >>> 32)) * 0xBF58476D1CE4E5B9L) >>> 32;
    }
}
