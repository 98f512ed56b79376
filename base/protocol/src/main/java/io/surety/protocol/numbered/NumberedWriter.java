package io.surety.protocol.numbered;

import static io.surety.protocol.numbered.NumberedFormat.NO_ID;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Sorts rows into a {@link NumberedFormat}. Those of one id and second keep their order, and so do the strangers. So the
 * earlier of two rows with one identity stays first, unless just one of them has an id. One object serves batch after batch.
 */
public final class NumberedWriter {
    private static final int ROW_BITS = Integer.numberOfTrailingZeros(ReadingBatch.MAX_ROWS);
    private static final long ROW_MASK = ReadingBatch.MAX_ROWS - 1;

    /** A sort key has room for this many seconds, a row and an id. */
    private static final long MOST_SECONDS = 1L << (Long.SIZE - 1 - ROW_BITS - NumberedFormat.ID_BITS);

    /** Its counts, and a cache line for each, fit the second cache. */
    private static final int MOST_DIGIT_BITS = 12;

    private static final int FEW_ROWS = 64;

    private final NumberedFormat format;
    private final int timeColumn;
    private final ReadingBatch sorted;
    private final ReadingBatch strangers;
    private long[] keys = {};
    private long[] spare = {};
    private int[] counts = {};
    private int[] sortedIds = {};

    /**
     * A batch's bytes.
     *
     * @param numbered how many rows have ids. With none, the bytes are an encoded {@link ReadingBatch}.
     * @param sourceRow gives the place that one of their rows had in the batch
     */
    public record Written(byte[] bytes, int numbered, IntUnaryOperator sourceRow) {
        public static Written withKeys(byte[] bytes) {
            return new Written(bytes, 0, IntUnaryOperator.identity());
        }

        /** Turns the verdicts of these bytes into those of the batch. */
        public Verdicts inSourceOrder(Verdicts verdicts) {
            if (numbered == 0 || verdicts.runs().isEmpty()) {
                return verdicts;
            }
            Verdicts.Builder source = new Verdicts.Builder();
            for (Verdicts.Run run : verdicts.runs()) {
                for (int row = run.first(); row <= run.last(); row++) {
                    source.add(sourceRow.applyAsInt(row), run.verdict(), run.detail());
                }
            }
            return source.build(verdicts.rows());
        }
    }

    public NumberedWriter(StreamSchema schema) {
        format = new NumberedFormat(schema);
        timeColumn = schema.timeColumn();
        sorted = new ReadingBatch(schema, 0);
        strangers = new ReadingBatch(schema, 0);
    }

    /** Takes each row's id, or NO_ID. Only the strangers need their keys. */
    public Written write(ReadingBatch batch, int[] ids, long proof) {
        int rows = batch.size();
        long[] timesMs = batch.longs(timeColumn);
        strangers.truncate(0);
        if (rows > 0 && isInOrder(timesMs, ids, rows)) {
            return new Written(format.write(batch, ids, strangers, proof), rows, IntUnaryOperator.identity());
        }
        int[] order = new int[rows];
        int numbered = sort(timesMs, ids, order);
        if (numbered == 0) {
            return Written.withKeys(batch.encode());
        }
        sorted.resize(numbered);
        sorted.fillColumn(timeColumn, batch, timeColumn, order);
        for (int column : format.lastColumns()) {
            sorted.fillColumn(column, batch, column, order);
        }
        strangers.addRows(batch, order, numbered, rows - numbered);
        return new Written(format.write(sorted, sortedIds, strangers, proof), numbered, row -> order[row]);
    }

    /** Whether all rows are of one second, and have ids that never fall. */
    private static boolean isInOrder(long[] timesMs, int[] ids, int rows) {
        long startMs = timesMs[0] - Math.floorMod(timesMs[0], 1000);
        for (int row = 0, last = 0; row < rows; last = ids[row++]) {
            if (ids[row] < last || Long.compareUnsigned(timesMs[row] - startMs, 1000) >= 0) {
                return false;
            }
        }
        return startMs <= timesMs[0];
    }

    /** Lists the numbered rows in order and then the strangers, and returns how many are numbered. */
    private int sort(long[] timesMs, int[] ids, int[] order) {
        int rows = order.length;
        if (keys.length < rows) {
            keys = new long[Math.min(ReadingBatch.MAX_ROWS, 2 * rows)];
            spare = new long[keys.length];
            sortedIds = new int[keys.length];
        }
        int numbered = 0;
        int allIds = 0;
        long firstMs = Long.MAX_VALUE;
        long lastMs = Long.MIN_VALUE;
        for (int row = 0; row < rows; row++) {
            if (ids[row] != NO_ID) {
                order[numbered++] = row;
                allIds |= ids[row];
                firstMs = Math.min(firstMs, timesMs[row]);
                lastMs = Math.max(lastMs, timesMs[row]);
            }
        }
        if (numbered == 0) {
            return 0;
        }
        int idBits = Integer.SIZE - Integer.numberOfLeadingZeros(allIds);
        long seconds = makeKeys(timesMs, ids, order, numbered, idBits, firstMs, lastMs);
        sortKeys(numbered, idBits + Long.SIZE - Long.numberOfLeadingZeros(seconds - 1));
        for (int at = 0, idMask = (1 << idBits) - 1; at < numbered; at++) {
            order[at] = (int) (keys[at] & ROW_MASK);
            sortedIds[at] = (int) (keys[at] >>> ROW_BITS) & idMask;
        }
        for (int row = 0, at = numbered; at < rows; row++) {
            if (ids[row] == NO_ID) {
                order[at++] = row;
            }
        }
        return numbered;
    }

    /** Gives each listed row a key of its second, id and number. Returns a bound of those seconds, which count from 0. */
    private long makeKeys(long[] timesMs, int[] ids, int[] rows, int count, int idBits, long firstMs, long lastMs) {
        long seconds = Math.floorDiv(lastMs, 1000) - Math.floorDiv(firstMs, 1000) + 1;
        if (seconds <= MOST_SECONDS) {
            long startMs = firstMs - Math.floorMod(firstMs, 1000);
            for (int at = 0; at < count; at++) {
                int row = rows[at];
                keys[at] = (((timesMs[row] - startMs) / 1000) << idBits | ids[row]) << ROW_BITS | row;
            }
            return seconds;
        }
        long[] distinct = Arrays.stream(rows, 0, count)
                .mapToLong(row -> Math.floorDiv(timesMs[row], 1000))
                .sorted()
                .distinct()
                .toArray();
        for (int at = 0; at < count; at++) {
            int row = rows[at];
            long rank = Arrays.binarySearch(distinct, Math.floorDiv(timesMs[row], 1000));
            keys[at] = (rank << idBits | ids[row]) << ROW_BITS | row;
        }
        return distinct.length;
    }

    /** By so many bits above the row's number, the lowest digit first. */
    private void sortKeys(int count, int bits) {
        if (count <= FEW_ROWS || bits == 0) {
            Arrays.sort(keys, 0, count);
            return;
        }
        int passes = Math.ceilDiv(bits, Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count)));
        int digitBits = Math.ceilDiv(bits, passes);
        counts = counts.length < 1 << digitBits ? new int[1 << digitBits] : counts;
        for (int pass = 0; pass < passes; pass++) {
            deal(keys, spare, count, ROW_BITS + pass * digitBits, (1 << digitBits) - 1, counts);
            long[] dealt = spare;
            spare = keys;
            keys = dealt;
        }
    }

    private static void deal(long[] from, long[] to, int count, int shift, int mask, int[] counts) {
        Arrays.fill(counts, 0, mask + 1, 0);
        for (int at = 0; at < count; at++) {
            counts[(int) (from[at] >>> shift) & mask]++;
        }
        for (int digit = 0, start = 0; digit <= mask; digit++) {
            int size = counts[digit];
            counts[digit] = start;
            start += size;
        }
        for (int at = 0; at < count; at++) {
            to[counts[(int) (from[at] >>> shift) & mask]++] = from[at];
        }
    }
}
