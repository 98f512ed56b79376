package io.surety.operators.keyed.threshold;

import io.surety.kernels.Kernels;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import io.surety.storage.block.Tiles;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A count for each group. Counting is bound by memory, so they take 32 bits until some group needs more. */
final class Tally {
    static final int BYTES_PER_GROUP = Integer.BYTES;

    private static final int TILE_WORDS = Tiles.KEYS / Long.SIZE;
    private static final int CARRIED_FROM = 1 << 29;

    private final long[] byRow = new long[TILE_WORDS + 1];
    private final long[] byKey = new long[TILE_WORDS];
    private int[] counts = {};
    private long @Nullable [] carried;
    // No element of `counts` is further from 0 than this.
    private long bound;

    /** Makes room for whole words of groups. */
    void grow(int groupLimit) {
        counts = Arrays.copyOf(counts, Math.ceilDiv(groupLimit, Long.SIZE) * Long.SIZE);
        carried = carried == null ? null : Arrays.copyOf(carried, counts.length);
    }

    long get(int group) {
        return counts[group] + (carried == null ? 0 : carried[group]);
    }

    /** All the counts, unless some have needed more bits. */
    int @Nullable [] narrow() {
        return carried == null ? counts : null;
    }

    long carriedBytes() {
        return carried == null ? 0 : HeapSize.of(carried);
    }

    /** Adds {@code delta} for each reading whose value is at most {@code limit}. */
    void count(GroupedValues readings, long limit, int delta) {
        allowFor(readings.size(), delta);
        Tiles tile = readings.wholeTile();
        int done = tile == null ? 0 : countFirsts(tile, readings.values(), limit, delta);
        if (done < readings.size()) {
            int[] groups = readings.groups();
            long[] values = readings.values();
            for (int row = done; row < readings.size(); row++) {
                counts[groups[row]] += values[row] <= limit ? delta : 0;
            }
        }
    }

    private int countFirsts(Tiles tile, long[] values, long limit, int delta) {
        long[] marks = tile.present();
        if (limit < Long.MAX_VALUE) {
            Kernels.best().markBetween(values, tile.firsts(), Long.MIN_VALUE, limit, byRow);
            marks = tile.firsts() == Tiles.KEYS ? byRow : spread(marks);
        }
        Kernels.best().addMarked(marks, TILE_WORDS, delta, counts, tile.number() * Tiles.KEYS);
        return tile.firsts();
    }

    private long[] spread(long[] present) {
        for (int word = 0, row = 0; word < TILE_WORDS; word++) {
            long bits = (byRow[row >>> 6] >>> row) | (byRow[(row >>> 6) + 1] << 1 << ~row);
            byKey[word] = Long.expand(bits, present[word]);
            row += Long.bitCount(present[word]);
        }
        return byKey;
    }

    void add(int[] groups, int count, int delta) {
        allowFor(count, delta);
        for (int i = 0; i < count; i++) {
            counts[groups[i]] += delta;
        }
    }

    void copy(Tally other) {
        System.arraycopy(other.counts, 0, counts, 0, counts.length);
        carried = other.carried == null ? null : other.carried.clone();
        bound = other.bound;
    }

    void clear() {
        Arrays.fill(counts, 0);
        carried = null;
        bound = 0;
    }

    private void allowFor(int readings, int delta) {
        long change = (long) readings * Math.abs(delta);
        if (bound + change > Integer.MAX_VALUE) {
            bound = Arrays.stream(counts).map(Math::abs).max().orElse(0);
            if (bound >= CARRIED_FROM) {
                long[] all = new long[counts.length];
                Arrays.setAll(all, this::get);
                clear();
                carried = all;
            }
        }
        bound += change;
    }

    void write(ByteWriter out) {
        long[] piece = new long[Tiles.KEYS];
        for (int from = 0; from < counts.length; from += piece.length) {
            int count = Math.min(piece.length, counts.length - from);
            for (int i = 0; i < count; i++) {
                piece[i] = get(from + i);
            }
            PackedLongs.writePlain(out, piece, 0, count);
        }
    }

    void restore(ByteReader in) {
        long[] piece = new long[Tiles.KEYS];
        for (int from = 0; from < counts.length; from += piece.length) {
            int count = Math.min(piece.length, counts.length - from);
            PackedLongs.read(in, piece, 0, count);
            addEach(from, piece, count);
        }
    }

    /** Adds a number to each of the groups from {@code first} on. */
    void addEach(int first, long[] numbers, int count) {
        for (int i = 0; i < count; i++) {
            long sum = counts[first + i] + numbers[i];
            if (sum >= 0 && sum < CARRIED_FROM) {
                counts[first + i] = (int) sum;
                bound = Math.max(bound, sum);
            } else {
                carried = carried == null ? new long[counts.length] : carried;
                carried[first + i] += numbers[i];
            }
        }
    }
}
