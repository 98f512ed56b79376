package io.surety.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.connector.ConnectRecord;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.junit.jupiter.api.Test;

class RerunTest {
    @Test
    void theConvertersGetTheHeadersThatKafkaHas() throws ReflectiveOperationException {
        ConsumerRecord<byte[], byte[]> original = new ConsumerRecord<>("in", 0, 0, new byte[0], new byte[0]);
        original.headers().add("key.id", new byte[] {1}).add("value.id", new byte[] {2});
        SinkRecord record =
                new Converted(new Converted.Context(original), new SinkRecord("in", 0, null, null, null, null, 0));
        Rerun rerun = new Chain(readingHeader("key.id"), readingHeader("value.id"), new StringConverter(), List.of());
        assertThat(rerun.with(record, original.value(), value -> value))
                .extracting(SinkRecord::key, SinkRecord::value)
                .containsExactly((byte) 1, (byte) 2);
    }

    @Test
    void theTransformsGetTheHeadersAndTimeThatTheyHadAtFirst() throws ReflectiveOperationException {
        ConsumerRecord<byte[], byte[]> original = new ConsumerRecord<>(
                "in",
                3,
                9,
                2000,
                TimestampType.CREATE_TIME,
                0,
                0,
                null,
                new byte[0],
                new RecordHeaders(),
                Optional.empty());
        original.headers().add("unit", Sink.bytes("mW"));
        SinkRecord transformed = new Converted(
                new Converted.Context(original),
                new SinkRecord("out", 0, null, null, null, null, 9, 5L, TimestampType.CREATE_TIME));
        StringConverter text = new StringConverter();
        SinkRecord given = new Chain(text, text, text, List.of()).with(transformed, original.value(), value -> value);
        assertThat(given.headers())
                .extracting(header -> header.key() + "=" + header.value())
                .containsExactly("unit=mW");
        assertThat(given)
                .extracting(
                        SinkRecord::topic, SinkRecord::kafkaPartition, SinkRecord::kafkaOffset, SinkRecord::timestamp)
                .containsExactly("in", 3, 9L, 2000L);
    }

    @Test
    void aTransformThatOnlyDropsRepeatsIsLeftOut() throws ReflectiveOperationException {
        Stage dropsRepeats = new Stage(_ -> null);
        Stage adds = new Stage(text -> text + "0");
        Stage checks = new Stage(text -> text.equals("5") ? text : null);
        assertThat(withSevenForFive(dropsRepeats, adds, dropsRepeats).value()).isEqualTo("70");
        assertThat(withSevenForFive(dropsRepeats))
                .as("it also changed the value")
                .isNull();
        assertThat(withSevenForFive(dropsRepeats, checks, adds))
                .as("another goes by the value")
                .isNull();
    }

    /** At first they made 50 of the 5. */
    private static SinkRecord withSevenForFive(Stage... stages) throws ReflectiveOperationException {
        StringConverter text = new StringConverter();
        SinkRecord record = Sink.record(null, Sink.bytes("5"), SchemaAndValue.NULL, new SchemaAndValue(null, "50"), 0);
        return new Chain(text, text, text, List.of(stages)).with(record, Sink.bytes("7"), value -> value);
    }

    /** A transform, in the shape that Connect holds one. */
    public record Stage(UnaryOperator<Object> change) {
        public SinkRecord apply(ConnectRecord<?> record) {
            Object value = change.apply(record.value());
            return value == null ? null : new SinkRecord("in", 0, null, null, null, value, 0);
        }
    }

    private static Converter readingHeader(String name) {
        return new StringConverter() {
            @Override
            public SchemaAndValue toConnectData(String topic, Headers headers, byte[] value) {
                return new SchemaAndValue(
                        Schema.INT8_SCHEMA, headers.lastHeader(name).value()[0]);
            }
        };
    }
}
