package io.surety.operators.counts;

import io.surety.operators.expression.Readings;
import io.surety.operators.expression.Vector;
import io.surety.platform.Buffers;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Measure;
import io.surety.storage.block.Block;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.NarrowColumn;
import io.surety.storage.block.Tiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One slide's (value, count) pairs, encoded. Equal pairs give equal bytes; null stands for none. */
public final class SlideCounts {
    private SlideCounts() {}

    /** Counts a block. Readings whose measure cannot be computed, as on overflow, are counted as failures. */
    public static byte @Nullable [] of(
            Measure measure, StreamSchema schema, Block block, KeyTable keys, Buffers buffers) {
        if (measure.equals(Measure.EVERY_READING)) {
            return ofZeros(block.size());
        }
        ValueCounter counter = buffers.of(ValueCounter.class, ValueCounter::new);
        counter.start(block.size());
        long failures = 0;
        int column = Readings.plainColumnOf(measure, schema);
        for (Tiles tile = block.tiles(); tile.next(); ) {
            NarrowColumn narrow = column < 0 ? null : tile.narrow(column);
            if (narrow != null) {
                counter.add(narrow.kept(), narrow.keptCount());
                counter.addZeros(tile.size() - narrow.keptCount());
            } else if (column >= 0) {
                counter.add(tile.values(column), tile.size());
            } else {
                failures += count(new Readings(schema, tile, keys).measure(measure, null), counter);
            }
        }
        return counter.finish(failures);
    }

    /** Returns how many readings failed. */
    private static int count(Vector measured, ValueCounter counter) {
        long[] values = new long[measured.size()];
        int size = 0;
        int failures = 0;
        for (int row = 0; row < values.length; row++) {
            if (measured.hasValue(row)) {
                values[size++] = measured.numbers()[row];
            } else if (measured.failure(row) != null) {
                failures++;
            }
        }
        counter.add(values, size);
        return failures;
    }

    /** A measure with no value counts its readings as zeros. */
    private static byte @Nullable [] ofZeros(int count) {
        if (count == 0) {
            return null;
        }
        Pairs pairs = new Pairs();
        pairs.append(0, count);
        CountsWriter writer = new CountsWriter(32);
        writer.drain(Buckets.of(0), pairs);
        return writer.toBytes();
    }

    /** Counts the first {@code size} values, which are in ascending order. */
    public static byte @Nullable [] ofSorted(long[] values, int size, long failures) {
        RunCounter counter = new RunCounter(new ByteWriter(64 + size), failures);
        counter.add(values, 0, size);
        return counter.finish();
    }

    /** The pairs within a range. Failures go to the lowest range. */
    public static byte @Nullable [] slice(byte[] counts, ValueRange range) {
        if (range.equals(ValueRange.ALL)) {
            return counts;
        }
        CountsReader reader = new CountsReader(counts);
        reader.advanceTo(range.fromBucket());
        int start = reader.sectionStart();
        WideSum sum = new WideSum();
        long count = 0;
        long pairs = 0;
        for (; reader.bucket() < range.toBucket(); reader.advance()) {
            reader.addValuesTo(sum);
            count += reader.readings();
            pairs += reader.pairs();
        }
        long failures = range.fromBucket() == 0 ? reader.header().failures() : 0;
        return count == 0 && failures == 0
                ? null
                : new CountsHeader(count, sum, failures, pairs).before(counts, start, reader.sectionStart());
    }

    /** The sum of one or more slides' counts. */
    public static byte[] merge(List<byte[]> counts) {
        if (counts.isEmpty()) {
            throw new IllegalArgumentException("there are no counts to merge");
        }
        return counts.size() == 1 ? counts.getFirst() : new CountsMerger(counts).merge();
    }

    /** The readings counted, failures included. */
    public static long readings(byte[] counts) {
        CountsHeader header = CountsHeader.read(new ByteReader(counts));
        return Math.addExact(header.count(), header.failures());
    }
}
