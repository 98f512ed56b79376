package io.surety.kafka;

import static io.surety.kafka.Internals.fieldOf;

import java.lang.reflect.Method;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/** Stores an offset with no record. A worker without transactions stores its first only a minute after the first record. */
final class OffsetStore {
    private OffsetStore() {}

    /**
     * Only before the task has given Connect a record, since it may borrow the producer for a transaction. Returns false
     * if this version of Connect lacks the parts.
     */
    static boolean store(OffsetStorageReader reader, Map<String, ?> partition, Map<String, ?> offset)
            throws InterruptedException {
        Future<?> stored = Internals.orWarn(
                "a source with no " + Settings.FROM + " can skip results if its worker dies before it stores an offset",
                () -> write(reader, partition, offset));
        try {
            if (stored != null) {
                stored.get();
            }
            return stored != null;
        } catch (ExecutionException e) {
            throw new ConnectException("cannot store the first offset", e);
        }
    }

    private static Future<?> write(Object reader, Map<String, ?> partition, Map<String, ?> offset)
            throws ReflectiveOperationException {
        Object store = fieldOf(reader, "backingStore");
        Optional<?> own = (Optional<?>) fieldOf(store, "connectorStore");
        if (own.isEmpty() || !(Boolean) fieldOf(own.get(), "exactlyOnce")) {
            return flush(reader, store, partition, offset);
        }
        Producer<?, ?> producer =
                (Producer<?, ?>) ((Optional<?>) fieldOf(fieldOf(own.get(), "offsetLog"), "producer")).orElseThrow();
        try {
            producer.beginTransaction();
            Future<?> stored = flush(reader, store, partition, offset);
            producer.commitTransaction();
            return stored;
        } catch (KafkaException | ReflectiveOperationException e) {
            // The producer may be left amid the transaction, so the task cannot do without.
            return CompletableFuture.failedFuture(e);
        }
    }

    private static Future<?> flush(Object reader, Object store, Map<String, ?> partition, Map<String, ?> offset)
            throws ReflectiveOperationException {
        ClassLoader connect = reader.getClass().getClassLoader();
        Class<?> type = connect.loadClass("org.apache.kafka.connect.storage.OffsetStorageWriter");
        Method flush = type.getMethod("doFlush", connect.loadClass("org.apache.kafka.connect.util.Callback"));
        Object writer = type.getConstructors()[0].newInstance(
                store,
                fieldOf(reader, "namespace"),
                fieldOf(reader, "keyConverter"),
                fieldOf(reader, "valueConverter"));
        type.getMethod("offset", Map.class, Map.class).invoke(writer, partition, offset);
        type.getMethod("beginFlush").invoke(writer);
        return (Future<?>) flush.invoke(writer, (Object) null);
    }
}
