package io.surety.ingest.log;

import io.surety.platform.Buffers;
import io.surety.protocol.StreamSchema;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;

/** Room for one decoded batch, which grows to megabytes. A loop's partitions with one schema share it. */
public record BatchBuffers(SentBatch sent, NumberedBatch numbered) {
    private static final int MAX_SCHEMAS = 16;
    private static final int MAX_INSTANCES = 1024;

    private static final class Recent {
        final LinkedHashMap<StreamSchema, BatchBuffers> bySchema = new LinkedHashMap<>(MAX_SCHEMAS, 0.75f, true);

        /** Hashing a schema takes as long as hundreds of rows do. */
        final IdentityHashMap<StreamSchema, BatchBuffers> byInstance = new IdentityHashMap<>();
    }

    /** They are the caller's until its task ends. */
    public static BatchBuffers of(Buffers ofLoop, StreamSchema schema) {
        Recent recent = ofLoop.of(Recent.class, Recent::new);
        BatchBuffers buffers = recent.byInstance.get(schema);
        if (buffers != null) {
            return buffers;
        }
        LinkedHashMap<StreamSchema, BatchBuffers> kept = recent.bySchema;
        buffers = kept.computeIfAbsent(schema, _ -> new BatchBuffers(new SentBatch(schema), new NumberedBatch(schema)));
        if (kept.size() > MAX_SCHEMAS) {
            recent.byInstance.values().removeIf(kept.pollFirstEntry().getValue()::equals);
        }
        if (recent.byInstance.size() == MAX_INSTANCES) {
            recent.byInstance.clear();
        }
        recent.byInstance.put(schema, buffers);
        return buffers;
    }
}
