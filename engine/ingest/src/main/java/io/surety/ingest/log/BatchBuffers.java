package io.surety.ingest.log;

import io.surety.platform.Buffers;
import io.surety.protocol.StreamSchema;
import java.util.ArrayList;
import java.util.List;

/** Room for one decoded batch, which grows to megabytes. A loop's partitions with one schema share it. */
public record BatchBuffers(SentBatch sent, NumberedBatch numbered) {
    private static final int MAX_SCHEMAS = 16;

    /** The latest first. Comparing schemas is quicker than hashing one. */
    private static final class Recent {
        final List<BatchBuffers> kept = new ArrayList<>();
    }

    /** They are the caller's until its task ends. */
    public static BatchBuffers of(Buffers ofLoop, StreamSchema schema) {
        List<BatchBuffers> kept = ofLoop.of(Recent.class, Recent::new).kept;
        int at = 0;
        while (at < kept.size() && !kept.get(at).numbered.readings().schema().equals(schema)) {
            at++;
        }
        kept.addFirst(
                at < kept.size()
                        ? kept.remove(at)
                        : new BatchBuffers(new SentBatch(schema), new NumberedBatch(schema)));
        if (kept.size() > MAX_SCHEMAS) {
            kept.removeLast();
        }
        return kept.getFirst();
    }
}
