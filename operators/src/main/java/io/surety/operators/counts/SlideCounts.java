package io.surety.operators.counts;

import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Measure;
import io.surety.storage.block.Block;
import io.surety.storage.block.KeyTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One slide's (value, count) pairs, encoded. Equal pairs give equal bytes; null stands for none. */
public final class SlideCounts {
    private SlideCounts() {}

    /** Counts a block. Readings whose measure cannot be computed, as on overflow, are counted as failures. */
    public static byte @Nullable [] of(Measure measure, StreamSchema schema, Block block, KeyTable keys) {
        throw new UnsupportedOperationException();
    }

    /** The pairs within a range. Failures go to the lowest range. */
    public static byte @Nullable [] slice(byte[] counts, ValueRange range) {
        throw new UnsupportedOperationException();
    }

    /** The sum of one or more slides' counts. */
    public static byte[] merge(List<byte[]> counts) {
        throw new UnsupportedOperationException();
    }
}
