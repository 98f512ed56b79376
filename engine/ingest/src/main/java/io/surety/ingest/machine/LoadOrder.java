package io.surety.ingest.machine;

import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.List;
import java.util.TreeMap;

/**
 * The loads that have dated a table's rows ahead, past the floor. Replicated.
 *
 * <p>Such a row ranks by when its load began, and any other by its time. It is void if its key has a row with a higher rank and
 * no later time. Those are all known when its slide closes, so this is worked out as rows are read, and a load of any size takes
 * one entry here.
 */
final class LoadOrder {
    private static final int BYTES_PER_LOAD = 48;

    /** For each time that rows were given, when the first load to give it began. */
    private final TreeMap<Long, Long> beganMs = new TreeMap<>();

    long heapBytes() {
        return (long) beganMs.size() * BYTES_PER_LOAD;
    }

    /** Takes a saved row. */
    void add(ReadingBatch rows, int row) {
        long rankMs = rankMsOf(rows, row);
        if (rankMs < timeMsOf(rows, row)) {
            beganMs.merge(timeMsOf(rows, row), rankMs, Math::min);
        }
    }

    boolean hasRowsIn(long slide) {
        return !beganMs.subMap((slide - 1) * 1000, slide * 1000).isEmpty();
    }

    /** Whether a row has the very time of an earlier load, and so may be a duplicate of a void row. */
    boolean mayRepeatVoid(ReadingBatch rows, int row) {
        return beganMs.getOrDefault(timeMsOf(rows, row), Long.MAX_VALUE) < rankMsOf(rows, row);
    }

    /** A deletion after this time may yet make a row void. */
    long firstBeganMs() {
        return beganMs.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    }

    void forgetThrough(long floor) {
        while (!beganMs.isEmpty() && StreamSchema.slideOf(beganMs.firstKey()) <= floor) {
            beganMs.pollFirstEntry();
        }
    }

    /** Marks the ranks of the void ones among some rows, which are in the order of time from one batch to the next. */
    static void markVoid(List<ReadingBatch> batches) {
        if (batches.stream().noneMatch(ReadingBatch::hasRanks)) {
            return;
        }
        Object2LongOpenHashMap<List<Object>> highestMs = new Object2LongOpenHashMap<>();
        for (ReadingBatch rows : batches) {
            for (int row = 0; row < rows.size(); row++) {
                if (!rows.isVoid(row)) {
                    long rankMs = rankMsOf(rows, row);
                    Rank rank = rows.rankOf(row);
                    if (highestMs.mergeLong(rows.keyOf(row), rankMs, Math::max) > rankMs && rank != null) {
                        rows.setRank(row, rank.voided());
                    }
                }
            }
        }
    }

    void write(ByteWriter out) {
        out.putVarint(beganMs.size());
        beganMs.forEach((timeMs, firstMs) -> out.putSigned(timeMs).putSigned(firstMs));
    }

    void clear() {
        beganMs.clear();
    }

    void restore(ByteReader in) {
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            beganMs.put(in.getSigned(), in.getSigned());
        }
    }

    private static long rankMsOf(ReadingBatch rows, int row) {
        long timeMs = timeMsOf(rows, row);
        Rank rank = rows.rankOf(row);
        return rank != null && !rank.ofTopic() ? Math.min(rank.position(), timeMs) : timeMs;
    }

    private static long timeMsOf(ReadingBatch rows, int row) {
        return rows.longs(rows.schema().timeColumn())[row];
    }
}
