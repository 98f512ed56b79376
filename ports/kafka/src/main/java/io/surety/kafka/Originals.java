package io.surety.kafka;

import java.lang.reflect.Method;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Records as Kafka has them, before any converter or transform. Connect keeps each with the record that it gives a task,
 * and makes the dead letter of it, but in classes that are no part of its API.
 */
final class Originals {
    private record Access(Method context, Method original) {}

    private static final ClassValue<Optional<Access>> ACCESS = new ClassValue<>() {
        @Override
        protected Optional<Access> computeValue(Class<?> type) {
            return Optional.ofNullable(Internals.orWarn(
                    "a record that a transform leaves empty passes for a tombstone", () -> {
                        Method context = type.getMethod("context");
                        return new Access(context, context.getReturnType().getMethod("original"));
                    }));
        }
    };

    private Originals() {}

    /** Null if it is not to be had. */
    static byte @Nullable [] valueOf(SinkRecord record) {
        return ACCESS.get(record.getClass())
                .map(access -> (byte[]) originalOf(record, access).value())
                .orElse(null);
    }

    private static ConsumerRecord<?, ?> originalOf(SinkRecord record, Access access) {
        try {
            return (ConsumerRecord<?, ?>) access.original.invoke(access.context.invoke(record));
        } catch (ReflectiveOperationException e) {
            throw new ConnectException(e);
        }
    }
}
