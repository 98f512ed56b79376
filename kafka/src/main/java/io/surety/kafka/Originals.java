package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Records as Kafka has them, before any converter or transform. Connect keeps each with the record that it gives a task,
 * and makes the dead letter of it, but in classes that are no part of its API.
 */
final class Originals {
    static final String TIMESTAMP_HEADER = "surety.timestamp";

    private record Access(Method context, Method original, Constructor<?> newContext, Constructor<?> newRecord) {}

    private static final ClassValue<Optional<Access>> ACCESS = new ClassValue<>() {
        @Override
        protected Optional<Access> computeValue(Class<?> type) {
            try {
                Method context = type.getMethod("context");
                Class<?> contextType = context.getReturnType();
                return Optional.of(new Access(
                        context,
                        contextType.getMethod("original"),
                        contextType.getConstructor(Object.class),
                        type.getConstructor(contextType, SinkRecord.class)));
            } catch (NoSuchMethodException e) {
                System.getLogger(Originals.class.getName())
                        .log(
                                System.Logger.Level.WARNING,
                                "On this version of Connect, dead letters keep their records' timestamps, and a schema's"
                                        + " default can pass for a measured value: " + e);
                return Optional.empty();
            }
        }
    };

    private Originals() {}

    /** Null if it is not to be had. */
    static byte @Nullable [] valueOf(SinkRecord record) {
        return ACCESS.get(record.getClass())
                .map(access -> (byte[]) originalOf(record, access).value())
                .orElse(null);
    }

    /** Null if it is not to be had. */
    static byte @Nullable [] keyOf(SinkRecord record) {
        return ACCESS.get(record.getClass())
                .map(access -> (byte[]) originalOf(record, access).key())
                .orElse(null);
    }

    /**
     * A record whose dead letter gets the time at which it is written. A broker goes by a letter's timestamp: it would
     * delete an old record's at once, and turn down one that is far ahead.
     */
    static SinkRecord undated(SinkRecord record) {
        Access access = ACCESS.get(record.getClass()).orElse(null);
        if (access == null) {
            return record;
        }
        ConsumerRecord<?, ?> dated = originalOf(record, access);
        Headers headers = new RecordHeaders(dated.headers().toArray())
                .add(TIMESTAMP_HEADER, Long.toString(dated.timestamp()).getBytes(UTF_8));
        ConsumerRecord<?, ?> undated = new ConsumerRecord<>(
                dated.topic(),
                dated.partition(),
                dated.offset(),
                ConsumerRecord.NO_TIMESTAMP,
                TimestampType.NO_TIMESTAMP_TYPE,
                dated.serializedKeySize(),
                dated.serializedValueSize(),
                dated.key(),
                dated.value(),
                headers,
                dated.leaderEpoch());
        try {
            return (SinkRecord) access.newRecord.newInstance(access.newContext.newInstance(undated), record);
        } catch (ReflectiveOperationException e) {
            throw new ConnectException(e);
        }
    }

    private static ConsumerRecord<?, ?> originalOf(SinkRecord record, Access access) {
        try {
            return (ConsumerRecord<?, ?>) access.original.invoke(access.context.invoke(record));
        } catch (ReflectiveOperationException e) {
            throw new ConnectException(e);
        }
    }
}
