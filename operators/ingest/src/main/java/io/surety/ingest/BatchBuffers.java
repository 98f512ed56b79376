package io.surety.ingest;

import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.keys.RunPacker;
import java.util.LinkedHashMap;

/** Room for one decoded batch, which grows to megabytes. A loop's partitions with one schema share it. */
final class BatchBuffers {
    private static final int MAX_SCHEMAS = 16;

    private static final class Recent {
        final LinkedHashMap<StreamSchema, BatchBuffers> bySchema = new LinkedHashMap<>(MAX_SCHEMAS, 0.75f, true);
    }

    final ReadingBatch readings;
    final RunPacker packer;
    private int[] ids = {};

    private BatchBuffers(StreamSchema schema) {
        readings = new ReadingBatch(schema, 0);
        packer = new RunPacker(schema);
    }

    /** They are the caller's until its task ends. */
    static BatchBuffers of(Buffers ofLoop, StreamSchema schema) {
        LinkedHashMap<StreamSchema, BatchBuffers> kept = ofLoop.of(Recent.class, Recent::new).bySchema;
        BatchBuffers buffers = kept.computeIfAbsent(schema, BatchBuffers::new);
        if (kept.size() > MAX_SCHEMAS) {
            kept.pollFirstEntry();
        }
        return buffers;
    }

    /** Room for so many key ids, with any content. */
    int[] ids(int rows) {
        if (ids.length < rows) {
            ids = new int[rows + rows / 4];
        }
        return ids;
    }
}
