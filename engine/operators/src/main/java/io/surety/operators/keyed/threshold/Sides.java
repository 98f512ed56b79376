package io.surety.operators.keyed.threshold;

import io.surety.kernels.Kernels;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.Quantile;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * How many of each group's readings are at most a pivot, and so whether its quantile is above the pivot. Verdicts are
 * reached once for all of a result's readings, a tile of groups at a time.
 */
final class Sides {
    static final int BYTES_PER_GROUP = 2 * Tally.BYTES_PER_GROUP + 1;

    private static final int BILLION = 1_000_000_000;
    private static final int WORDS = Kernels.PLANE_WORDS;

    // The quantile as a fraction in its lowest terms.
    private final int numerator;
    private final int denominator;

    private final Tally total = new Tally();
    private final Tally atMost = new Tally();
    private final long[] anyReading = new long[WORDS];
    private final long[] anyAtMost = new long[WORDS];
    private long[] difference = {};
    private long[] present = {};
    private long[] above = {};
    private int groupLimit;

    Sides(Quantile quantile) {
        int common = BigInteger.valueOf(quantile.billionths())
                .gcd(BigInteger.valueOf(BILLION))
                .intValue();
        numerator = (int) (quantile.billionths() / common);
        denominator = BILLION / common;
    }

    void grow(int newGroupLimit) {
        groupLimit = newGroupLimit;
        total.grow(groupLimit);
        atMost.grow(groupLimit);
        present = Arrays.copyOf(present, Math.ceilDiv(groupLimit, Tiles.KEYS) * WORDS);
        above = Arrays.copyOf(above, present.length);
    }

    long growingBytes() {
        return total.extraBytes(groupLimit) + atMost.extraBytes(groupLimit);
    }

    boolean isEmpty(int group) {
        return (present[group >>> 6] >>> group & 1) == 0;
    }

    boolean isAbove(int group) {
        return (above[group >>> 6] >>> group & 1) != 0;
    }

    void count(GroupedValues readings, long pivot, int delta) {
        total.count(readings, Long.MAX_VALUE, delta);
        atMost.count(readings, pivot, delta);
    }

    /** Notes that the pivot rose past a reading of each of these groups, or fell past it if {@code delta} is -1. */
    void cross(int[] groups, int count, int delta) {
        atMost.step(groups, count, delta);
    }

    /** Puts the pivot where these counts were taken. */
    void jumpTo(Tally counts) {
        atMost.copy(counts);
    }

    /** Puts the pivot below every value. */
    void jumpToBottom() {
        atMost.clear();
    }

    /** Brings the verdicts up to date, and adds the groups whose verdicts change. */
    void judge(GroupSet changed) {
        for (int tile = 0; tile < present.length / WORDS; tile++) {
            boolean counted = total.takeChanged(tile);
            if (atMost.takeChanged(tile) || counted) {
                judge(tile, changed);
            }
        }
    }

    /** A quantile is above the pivot if the readings at most that are none, or under its share of them all. */
    private void judge(int tile, GroupSet changed) {
        int signPlane = Math.max(total.depth(), atMost.depth()) + Kernels.widthOf(denominator);
        difference = LongArrays.grow(difference, (signPlane + 1) * WORDS, 0);
        Arrays.fill(difference, 0);
        atMost.addTimes(tile, denominator, difference, signPlane + 1);
        total.addTimes(tile, -numerator, difference, signPlane + 1);
        total.markPositive(tile, anyReading);
        atMost.markPositive(tile, anyAtMost);
        for (int word = 0; word < WORDS; word++) {
            long isAbove = anyReading[word] & (difference[signPlane * WORDS + word] | ~anyAtMost[word]);
            set(tile * WORDS + word, anyReading[word], isAbove, changed);
        }
    }

    private void set(int word, long newPresent, long newAbove, GroupSet changed) {
        long differing = (newPresent ^ present[word]) | (newAbove ^ above[word]);
        if (differing != 0) {
            changed.addWord(word, differing);
        }
        present[word] = newPresent;
        above[word] = newAbove;
    }

    void write(ByteWriter out) {
        total.write(out);
        atMost.write(out);
    }

    void restore(ByteReader in) {
        total.restore(in);
        atMost.restore(in);
    }

    /** The first format has the counts at most the pivot, and then those above it. */
    void restoreFirstFormat(ByteReader in) {
        long[] lower = new long[groupLimit];
        long[] higher = new long[groupLimit];
        PackedLongs.read(in, lower, 0, groupLimit);
        PackedLongs.read(in, higher, 0, groupLimit);
        for (int group = 0; group < groupLimit; group++) {
            atMost.add(group, lower[group]);
            total.add(group, lower[group] + higher[group]);
        }
    }
}
