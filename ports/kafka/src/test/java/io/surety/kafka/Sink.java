package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.text.TextReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.sink.SinkRecord;

/** Delivers records to a stream or table of a time, a text key and a whole number. */
final class Sink implements Sender {
    /** All that it is sent, as `key@time=value`. */
    final List<String> saved = new ArrayList<>();

    final List<String> letters = new ArrayList<>();
    Function<ReadingBatch, Verdicts> cluster = batch -> Verdicts.allSaved(batch.size());
    private final StreamSchema schema;
    private final RecordText.Form form;
    private final Offsets offsets = new Offsets(null);
    private final Backlog backlog = new Backlog(
            new DeadLetters(
                    (_, reason) -> {
                        letters.add(reason.getMessage());
                        return CompletableFuture.completedFuture(null);
                    },
                    false),
            offsets,
            () -> {});

    Sink(StreamSchema schema, Map<String, String> settings) {
        this.schema = schema;
        this.form = new RecordText.Form(TextReader.Format.NDJSON, Stages.of(settings));
    }

    static byte[] bytes(String json) {
        return json == null ? null : json.replace('\'', '"').getBytes(UTF_8);
    }

    static SinkRecord record(byte[] ownKey, byte[] ownValue, SchemaAndValue key, SchemaAndValue value, long timeMs) {
        return new Converted(
                new Converted.Context(new ConsumerRecord<>("in", 0, 0, ownKey, ownValue)),
                new SinkRecord(
                        "in",
                        0,
                        key.schema(),
                        key.value(),
                        value.schema(),
                        value.value(),
                        0,
                        timeMs,
                        TimestampType.CREATE_TIME));
    }

    Sink put(SinkRecord... records) {
        backlog.add(new Delivery(List.of(records), schema, form, offsets, this));
        backlog.shrinkTo(0, Duration.ZERO);
        backlog.throwAnyFailure();
        return this;
    }

    @Override
    public CompletableFuture<Verdicts> send(ReadingBatch batch) {
        for (int row = 0; row < batch.size(); row++) {
            saved.add(batch.strings(1)[row] + "@" + batch.longs(0)[row] + "="
                    + (schema.ofTable() && batch.deletesKey(row) ? "deleted" : batch.longs(2)[row]));
        }
        return CompletableFuture.completedFuture(cluster.apply(batch));
    }

    @Override
    public void renewIf(BooleanSupplier stillMine) {}
}
