package io.surety.ingest;

import io.surety.protocol.StreamSchema;
import java.util.LinkedHashMap;
import java.util.function.Function;

/**
 * Buffers for one batch at a time. A loop's partitions take turns, so those of one schema share a set, which then stays in
 * the processor's cache. A set grows to megabytes.
 */
final class SharedBuffers<T> {
    private static final int MAX_SCHEMAS = 16;

    private final ThreadLocal<LinkedHashMap<StreamSchema, T>> ofThread =
            ThreadLocal.withInitial(() -> new LinkedHashMap<>(MAX_SCHEMAS, 0.75f, true));
    private final Function<StreamSchema, T> create;

    SharedBuffers(Function<StreamSchema, T> create) {
        this.create = create;
    }

    /** They are the caller's until its loop's task ends. */
    T of(StreamSchema schema) {
        LinkedHashMap<StreamSchema, T> kept = ofThread.get();
        T buffers = kept.computeIfAbsent(schema, create);
        if (kept.size() > MAX_SCHEMAS) {
            kept.pollFirstEntry();
        }
        return buffers;
    }
}
