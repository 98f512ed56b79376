package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.Quantile;
import io.surety.storage.block.KeySet;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * Whether each group's quantile is above a pivot. The quantile p/q is above it when fewer than that share of the group's
 * readings are at most the pivot. So each reading takes p from its group's balance, one that is at most the pivot also adds
 * q, and the verdict is the balance's sign.
 */
final class Sides {
    private static final long BILLION = 1_000_000_000;

    /** About what the tallies of an hour's median take, with its verdicts. */
    static final int BYTES_PER_GROUP = 5;

    private final long numerator;
    private final long denominator;
    private final Tally readings = new Tally(0);
    private final Tally balances = new Tally(0);
    private final Repeats repeats = new Repeats();
    private long[] present = {};
    private long[] above = {};
    private int groupLimit;
    private long readingCount;

    Sides(Quantile quantile) {
        long common = BigInteger.valueOf(quantile.billionths())
                .gcd(BigInteger.valueOf(BILLION))
                .longValueExact();
        numerator = quantile.billionths() / common;
        denominator = BILLION / common;
    }

    void grow(int newGroupLimit) {
        groupLimit = newGroupLimit;
        readings.grow(groupLimit);
        repeats.grow(groupLimit);
        balances.grow(groupLimit);
        present = Arrays.copyOf(present, Math.ceilDiv(groupLimit, Long.SIZE));
        above = Arrays.copyOf(above, present.length);
    }

    int groupLimit() {
        return groupLimit;
    }

    /** Beyond {@link #BYTES_PER_GROUP}. */
    long moreBytes() {
        return Math.max(0, readings.heapBytes() + balances.heapBytes() - (BYTES_PER_GROUP - 1L) * groupLimit);
    }

    long readingCount() {
        return readingCount;
    }

    boolean isEmpty(int group) {
        return (present[group / Long.SIZE] >>> group & 1) == 0;
    }

    boolean isAbove(int group) {
        return (above[group / Long.SIZE] >>> group & 1) != 0;
    }

    /** Adds a slide's readings, of which some are at most the pivot, so many times. Negative times remove them. */
    void count(KeySet all, KeySet lower, int times) {
        readingCount += (long) times * all.size();
        readings.add(all, times, repeats);
        balances.add(all, -numerator * times, repeats);
        balances.add(lower, denominator * times, repeats);
    }

    /** Notes that the pivot rose past a reading, or fell past it if {@code direction} is -1. Call {@link #flush} next. */
    void cross(int group, int direction) {
        repeats.add(group, balances, denominator * direction);
    }

    /** Ends a series of single readings' crossings. */
    void flush(int direction) {
        repeats.flush(balances, denominator * direction);
    }

    void cross(KeySet groups, int direction) {
        balances.add(groups, denominator * direction, repeats);
    }

    /** Nothing in it outlasts a call, other than crossings that await their flush. */
    Repeats repeats() {
        return repeats;
    }

    void cross(Tally groups, int direction) {
        balances.add(groups, denominator * direction);
    }

    /** Brings the verdicts up to date, and adds the groups whose verdicts change. */
    void judge(GroupSet changed) {
        long[] nowPresent = readings.nonZero();
        // The least reading has rank 1, even for the quantile 0, which is above the pivot only if no reading is at most
        // it.
        long[] verdicts = numerator == 0 ? balances.nonZero() : balances.negative();
        long flip = numerator == 0 ? -1 : 0;
        for (int word = 0; word < present.length; word++) {
            long nowAbove = (verdicts[word] ^ flip) & nowPresent[word];
            long differences = (present[word] ^ nowPresent[word]) | (above[word] ^ nowAbove);
            above[word] = nowAbove;
            for (; differences != 0; differences &= differences - 1) {
                changed.add(word * Long.SIZE + Long.numberOfTrailingZeros(differences));
            }
        }
        present = nowPresent;
    }

    void write(ByteWriter out) {
        readings.write(out.putVarint(readingCount));
        balances.write(out);
    }

    void restore(ByteReader in) {
        readingCount = in.getVarint();
        readings.restore(in);
        balances.restore(in);
    }

    /** The first version of a checkpoint has each group's readings that are at most the pivot, and then those above it. */
    void restoreFirstVersion(ByteReader in) {
        readingCount = in.getVarint();
        long[] counts = new long[groupLimit];
        for (long weight : new long[] {denominator - numerator, -numerator}) {
            PackedLongs.read(in, counts, 0, groupLimit);
            for (int group = 0; group < groupLimit; group++) {
                readings.add(group, counts[group]);
                balances.add(group, Math.multiplyExact(counts[group], weight));
            }
        }
    }
}
