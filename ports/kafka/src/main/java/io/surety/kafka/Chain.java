package io.surety.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.connect.connector.ConnectRecord;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.HeaderConverter;
import org.jspecify.annotations.Nullable;

/** A worker's own converters and transforms. A run starts from the record as Kafka has it, since they may change any part. */
record Chain(Converter keys, Converter values, HeaderConverter headers, List<?> stages) implements Rerun {
    @Override
    public @Nullable SinkRecord with(
            SinkRecord record, byte[] value, Function<SchemaAndValue, @Nullable SchemaAndValue> edit)
            throws ReflectiveOperationException {
        SinkRecord given = converted(record, value, edit);
        SinkRecord made = through(stages, given);
        if (given == null || made != null) {
            return made;
        }
        List<?> needed = stagesNeededFor(record);
        return needed.size() == stages.size() ? null : through(needed, converted(record, value, edit));
    }

    /** Leaves out those that drop the record as a repeat, if its value comes out the same without them. */
    private List<?> stagesNeededFor(SinkRecord record) throws ReflectiveOperationException {
        SinkRecord made = converted(record, Originals.valueOf(record), value -> value);
        List<Object> passed = new ArrayList<>();
        for (Object stage : stages) {
            SinkRecord next = through(List.of(stage), made);
            if (next != null) {
                made = next;
                passed.add(stage);
            }
        }
        return made != null && Objects.deepEquals(made.value(), record.value()) ? passed : stages;
    }

    private @Nullable SinkRecord converted(
            SinkRecord record, byte @Nullable [] bytes, Function<SchemaAndValue, @Nullable SchemaAndValue> edit) {
        ConsumerRecord<?, ?> original = Objects.requireNonNull(Originals.of(record));
        String topic = original.topic();
        // The headers may hold the schemas' ids.
        SchemaAndValue key = keys.toConnectData(topic, original.headers(), (byte[]) original.key());
        SchemaAndValue value = edit.apply(values.toConnectData(topic, original.headers(), bytes));
        if (value == null) {
            return null;
        }
        SinkRecord given = new SinkRecord(
                topic,
                original.partition(),
                key.schema(),
                key.value(),
                value.schema(),
                value.value(),
                original.offset(),
                original.timestamp() == ConsumerRecord.NO_TIMESTAMP ? null : original.timestamp(),
                original.timestampType());
        for (Header header : original.headers()) {
            given.headers().add(header.key(), headers.toConnectHeader(topic, header.key(), header.value()));
        }
        return given;
    }

    private static @Nullable SinkRecord through(List<?> stages, @Nullable SinkRecord given)
            throws ReflectiveOperationException {
        SinkRecord record = given;
        for (int index = 0; record != null && index < stages.size(); index++) {
            Object stage = stages.get(index);
            record = (SinkRecord)
                    stage.getClass().getMethod("apply", ConnectRecord.class).invoke(stage, record);
        }
        return record;
    }
}
