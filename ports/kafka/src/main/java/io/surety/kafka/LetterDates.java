package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.ErrantRecordReporter;

/**
 * Gives each dead letter the time at which it is written. A broker goes by a letter's timestamp: it would delete an old
 * record's at once, and turn down one that is far ahead.
 */
final class LetterDates {
    private static final String TIMESTAMP_HEADER = "surety.timestamp";

    private LetterDates() {}

    /**
     * Steps in where the task's letters meet those of Connect itself, whose records the task never sees.
     *
     * @param ofConnect is given the outcome of each of the latter
     */
    static void renewIn(ErrantRecordReporter ofTask, Consumer<Future<?>> ofConnect) {
        var _ = Internals.orWarn("dead letters keep their records' timestamps, and Connect's own can be lost", () -> {
            Object operator = Internals.fieldOf(ofTask, "retryWithToleranceOperator");
            Class<?> type = operator.getClass()
                    .getClassLoader()
                    .loadClass("org.apache.kafka.connect.runtime.errors.ErrorReporter");
            List<?> reporters = ((List<?>) Internals.fieldOf(operator, "reporters"))
                    .stream()
                            .map(reporter -> undating(type, reporter, ofConnect))
                            .toList();
            operator.getClass().getMethod("reporters", List.class).invoke(operator, reporters);
            return reporters;
        });
    }

    private static Object undating(Class<?> type, Object reporter, Consumer<Future<?>> ofConnect) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
            Object copy = method.getName().equals("report")
                    ? Internals.orWarn("a dead letter keeps its record's timestamp", () -> undatedCopy(arguments[0]))
                    : null;
            try {
                Object result = copy == null ? method.invoke(reporter, arguments) : method.invoke(reporter, copy);
                if (copy != null
                        && result instanceof Future<?> letter
                        && !(Internals.fieldOf(copy, "error") instanceof DeadLetters.Refused)) {
                    ofConnect.accept(letter);
                }
                return result;
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        });
    }

    /** Of Connect's account of a failure, which holds the record. */
    private static Object undatedCopy(Object failure) throws ReflectiveOperationException {
        Object copy = failure.getClass().getConstructor(Object.class).newInstance(undated((ConsumerRecord<?, ?>)
                Internals.fieldOf(failure, "original")));
        for (Field field : failure.getClass().getDeclaredFields()) {
            if (!Modifier.isFinal(field.getModifiers())) {
                field.setAccessible(true);
                field.set(copy, field.get(failure));
            }
        }
        return copy;
    }

    private static ConsumerRecord<?, ?> undated(ConsumerRecord<?, ?> dated) {
        Headers headers = new RecordHeaders(dated.headers().toArray())
                .add(TIMESTAMP_HEADER, Long.toString(dated.timestamp()).getBytes(UTF_8));
        return new ConsumerRecord<>(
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
    }
}
