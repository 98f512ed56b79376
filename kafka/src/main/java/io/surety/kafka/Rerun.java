package io.surety.kafka;

import static io.surety.kafka.Internals.fieldOf;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.connect.connector.ConnectRecord;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.storage.Converter;
import org.jspecify.annotations.Nullable;

/** A connector's converters and transforms, to learn what they would make of a record with another value. */
interface Rerun {
    Rerun NONE = (_, _, _) -> null;

    /**
     * Null if they drop it.
     *
     * @param edit comes between the converter and the transforms, and gives null to spare those
     */
    @Nullable
    SinkRecord with(SinkRecord record, byte[] value, Function<SchemaAndValue, @Nullable SchemaAndValue> edit)
            throws ReflectiveOperationException;

    static Rerun of(SinkTaskContext context) {
        Rerun rerun = Internals.orWarn("the sink cannot check another maker's transform", () -> {
            Converter keys = (Converter) fieldOf(context.errantRecordReporter(), "keyConverter");
            Converter values = (Converter) fieldOf(context.errantRecordReporter(), "valueConverter");
            Object chain = fieldOf(fieldOf(context, "sinkTask"), "transformationChain");
            List<?> stages = (List<?>) fieldOf(chain, "transformationStages");
            return of(keys, values, stages);
        });
        return Objects.requireNonNullElse(rerun, NONE);
    }

    static Rerun of(Converter keys, Converter values, List<?> stages) {
        return (record, bytes, edit) -> {
            String topic = record.originalTopic();
            // They may hold the schemas' ids.
            Headers headers = Originals.headersOf(record);
            SchemaAndValue key = keys.toConnectData(topic, headers, Originals.keyOf(record));
            SchemaAndValue value = edit.apply(values.toConnectData(topic, headers, bytes));
            if (value == null) {
                return null;
            }
            return through(
                    stages,
                    record.newRecord(
                            topic,
                            record.originalKafkaPartition(),
                            key.schema(),
                            key.value(),
                            value.schema(),
                            value.value(),
                            record.timestamp()));
        };
    }

    private static @Nullable SinkRecord through(List<?> stages, SinkRecord given) throws ReflectiveOperationException {
        SinkRecord record = given;
        for (int index = 0; record != null && index < stages.size(); index++) {
            Object stage = stages.get(index);
            record = (SinkRecord)
                    stage.getClass().getMethod("apply", ConnectRecord.class).invoke(stage, record);
        }
        return record;
    }
}
