package io.surety.kafka;

import org.apache.kafka.connect.sink.SinkRecord;

/** A record with its original, in the shape that {@link Originals} looks for in Connect's own. */
public final class Converted extends SinkRecord {
    public record Context(Object original) {}

    private final Context context;

    public Converted(Context context, SinkRecord record) {
        super(
                record.topic(),
                record.kafkaPartition(),
                record.keySchema(),
                record.key(),
                record.valueSchema(),
                record.value(),
                record.kafkaOffset(),
                record.timestamp(),
                record.timestampType());
        this.context = context;
    }

    public Context context() {
        return context;
    }
}
