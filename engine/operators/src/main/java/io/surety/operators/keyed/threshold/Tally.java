package io.surety.operators.keyed.threshold;

import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.BitPacking;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import io.surety.storage.block.NarrowColumn;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A count for each group, sliced by bit: each tile of 1,024 groups has a plane for each bit of its counts. So a bitmap of
 * readings is added in a few operations, and an hour's counts take 12 bits. See journal/decisions/narrow-lanes.md.
 */
final class Tally {
    /** Deeper counts are {@link #extraBytes}. */
    static final int BYTES_PER_GROUP = 2;

    private static final int WORDS = Kernels.PLANE_WORDS;
    private static final long[] NO_MARKS = new long[WORDS];

    /** One count is stepped through so many planes with no branch, which leaves few carries to mispredict. */
    private static final int LEAST_DEPTH = 4;

    private final long[] byKey = new long[WORDS];
    private final long[] carries = new long[WORDS];
    private long[] byRow = LongArrays.EMPTY_ARRAY;
    private long[] planes = LongArrays.EMPTY_ARRAY;
    private boolean[] changedTiles = {};
    private @Nullable ExtraCounts extras;
    private int depth = LEAST_DEPTH;

    /** Makes room for whole tiles of groups. */
    void grow(int groupLimit) {
        int tiles = Math.ceilDiv(groupLimit, Tiles.KEYS);
        if (tiles > changedTiles.length) {
            changedTiles = Arrays.copyOf(changedTiles, tiles);
            planes = Arrays.copyOf(planes, startOf(tiles));
        }
    }

    int depth() {
        return depth;
    }

    long extraBytes(int groupLimit) {
        return Math.max(0, HeapSize.of(planes) - (long) BYTES_PER_GROUP * groupLimit);
    }

    /** Whether any count of a tile may have changed since the last call. */
    boolean takeChanged(int tile) {
        boolean changed = changedTiles[tile];
        changedTiles[tile] = false;
        return changed;
    }

    void markPositive(int tile, long[] marks) {
        Kernels.best().markAnyPlane(planes, startOf(tile), startOf(tile + 1), marks);
    }

    /** Adds a tile's counts, times a factor of either sign, to so many planes, which must be enough for the product. */
    void addTimes(int tile, int factor, long[] sums, int sumDepth) {
        for (int bits = Math.abs(factor); bits != 0; bits &= bits - 1) {
            int start = Integer.numberOfTrailingZeros(bits) * WORDS;
            var _ = Kernels.best()
                    .addPlanes(
                            planes,
                            startOf(tile),
                            startOf(tile + 1),
                            factor >> 31,
                            sums,
                            start,
                            sumDepth * WORDS,
                            carries);
        }
    }

    /** Adds {@code delta} for each reading whose value is at most {@code limit}. */
    void count(GroupedValues readings, long limit, int delta) {
        Tiles tile = Math.abs(delta) == 1 ? readings.wholeTile() : null;
        int firsts = tile == null ? 0 : tile.firsts();
        long[] marks = markAtMost(readings, limit);
        if (tile != null && limit == Long.MAX_VALUE) {
            step(tile.number(), tile.present(), delta);
        } else if (tile != null && firsts == Tiles.KEYS) {
            step(tile.number(), marks, delta);
        } else if (tile != null) {
            Marks.spread(marks, tile.present(), WORDS, byKey);
            step(tile.number(), byKey, delta);
        }
        if (tile == null) {
            countRows(readings.groups(), marks, readings.size(), delta);
        } else if (firsts < readings.size()) {
            extras = extras == null ? new ExtraCounts() : extras;
            int extraDepth = extras.count(readings.groups(), marks, firsts, readings.size());
            add(tile.number(), extras.planes(), extraDepth, delta);
        }
    }

    private long[] markAtMost(GroupedValues readings, long limit) {
        NarrowColumn narrow = limit == Long.MAX_VALUE ? null : readings.narrow();
        if (narrow != null) {
            return narrow.markBetween(Long.MIN_VALUE, limit);
        }
        byRow = LongArrays.grow(byRow, Marks.wordsOf(readings.size()) + 2, 0);
        if (limit == Long.MAX_VALUE) {
            Arrays.fill(byRow, 0, Marks.wordsOf(readings.size()), -1);
        } else {
            Kernels.best().markBetween(readings.values(), readings.size(), Long.MIN_VALUE, limit, byRow);
        }
        return byRow;
    }

    /** Adds 1 or -1 to the marked counts of a tile. */
    private void step(int tile, long[] marks, int sign) {
        add(tile, marks, Arrays.equals(marks, 0, WORDS, NO_MARKS, 0, WORDS) ? 0 : 1, sign);
    }

    /** Adds the counts in so many planes to those of a tile, or subtracts them. */
    private void add(int tile, long[] terms, int termDepth, int sign) {
        if (termDepth == 0) {
            return;
        }
        while (depth < termDepth) {
            deepen(sign);
        }
        changedTiles[tile] = true;
        if (Kernels.best()
                .addPlanes(terms, 0, termDepth * WORDS, sign >> 1, planes, startOf(tile), startOf(tile + 1), carries)) {
            deepen(sign);
            System.arraycopy(carries, 0, planes, startOf(tile + 1) - WORDS, WORDS);
        }
    }

    /** Rows mostly come in the order of their groups, so those of one word of groups are summed first, in three planes. */
    private void countRows(int[] groups, long[] marks, int to, int delta) {
        for (int row = 0; row < to; ) {
            int word = groups[row] >>> 6;
            long ones = 0;
            long twos = 0;
            long fours = 0;
            for (; row < to && groups[row] >>> 6 == word && (ones & twos & fours) == 0; row++) {
                long bit = (marks[row >>> 6] >>> row & 1) << groups[row];
                fours ^= twos & ones & bit;
                twos ^= ones & bit;
                ones ^= bit;
            }
            addToWord(word, ones, delta);
            addToWord(word, twos, 2L * delta);
            addToWord(word, fours, 4L * delta);
        }
    }

    /** Adds 1 or -1 to each of some groups, in any order. */
    void step(int[] groups, int count, int sign) {
        long flip = sign >> 1;
        for (int i = 0; i < count; i++) {
            int group = groups[i];
            int at = placeOf(group >>> 6);
            long carry = 1L << group;
            for (int plane = 0; plane < LEAST_DEPTH; plane++) {
                long own = planes[at + plane * WORDS];
                planes[at + plane * WORDS] = own ^ carry;
                carry &= own ^ flip;
            }
            changedTiles[group / Tiles.KEYS] = true;
            if (carry != 0) {
                addToWord(group >>> 6, carry, (long) sign << LEAST_DEPTH);
            }
        }
    }

    void add(int group, long amount) {
        addToWord(group >>> 6, 1L << group, amount);
    }

    private void addToWord(int word, long marks, long amount) {
        long flip = amount >> 63;
        for (long bits = marks == 0 ? 0 : Math.abs(amount); bits != 0; bits &= bits - 1) {
            changedTiles[word / WORDS] = true;
            long carry = marks;
            for (int plane = Long.numberOfTrailingZeros(bits); carry != 0; plane++) {
                while (plane >= depth) {
                    deepen(amount);
                }
                int at = placeOf(word) + plane * WORDS;
                long own = planes[at];
                planes[at] = own ^ carry;
                carry &= own ^ flip;
            }
        }
    }

    /** Gives every tile another plane, for a change that has carried past the last. */
    private void deepen(long change) {
        if (change < 0) {
            throw new IllegalStateException("a group has lost a reading that it never had");
        }
        long[] old = planes;
        int oldWords = depth++ * WORDS;
        planes = new long[startOf(changedTiles.length)];
        for (int tile = 0; tile < changedTiles.length; tile++) {
            System.arraycopy(old, tile * oldWords, planes, startOf(tile), oldWords);
        }
    }

    private int startOf(int tile) {
        return tile * depth * WORDS;
    }

    /** Of a word of groups, in the lowest plane. */
    private int placeOf(int word) {
        return (word & -WORDS) * depth + (word & (WORDS - 1));
    }

    void copy(Tally other) {
        replace(other.depth);
        System.arraycopy(other.planes, 0, planes, 0, planes.length);
    }

    void clear() {
        replace(depth);
        Arrays.fill(planes, 0);
    }

    /** The caller fills the planes. */
    private void replace(int newDepth) {
        if (newDepth != depth) {
            depth = newDepth;
            planes = new long[startOf(changedTiles.length)];
        }
        Arrays.fill(changedTiles, true);
    }

    void write(ByteWriter out) {
        BitPacking.pack(out.putVarint(depth - LEAST_DEPTH), planes, 0, planes.length, 0, Long.SIZE);
    }

    void restore(ByteReader in) {
        replace(LEAST_DEPTH + in.getCount(Long.SIZE - LEAST_DEPTH));
        BitPacking.unpack(in, planes, 0, planes.length, 0, Long.SIZE);
    }
}
