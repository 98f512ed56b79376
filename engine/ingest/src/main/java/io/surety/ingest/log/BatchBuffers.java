package io.surety.ingest.log;

import io.surety.platform.Buffers;
import io.surety.protocol.StreamSchema;
import java.util.LinkedHashMap;

/** Room for one decoded batch, which grows to megabytes. A loop's partitions with one schema share it. */
public record BatchBuffers(SentBatch sent, NumberedBatch numbered) {
    private static final int MAX_SCHEMAS = 16;

    private static final class Recent {
        final LinkedHashMap<StreamSchema, BatchBuffers> bySchema = new LinkedHashMap<>(MAX_SCHEMAS, 0.75f, true);
    }

    /** They are the caller's until its task ends. */
    public static BatchBuffers of(Buffers ofLoop, StreamSchema schema) {
        LinkedHashMap<StreamSchema, BatchBuffers> kept = ofLoop.of(Recent.class, Recent::new).bySchema;
        BatchBuffers buffers =
                kept.computeIfAbsent(schema, _ -> new BatchBuffers(new SentBatch(schema), new NumberedBatch(schema)));
        if (kept.size() > MAX_SCHEMAS) {
            kept.pollFirstEntry();
        }
        return buffers;
    }
}
