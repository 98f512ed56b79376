package io.surety.ingest;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The parts of a stream's definition that say when a reading is too late or too early. */
public record Timing(
        long latenessMs,
        long aheadMs,
        long rememberMs,
        @Nullable Outage outage) {
    public static Timing of(StreamSchema schema, @Nullable Outage outage) {
        return new Timing(schema.latenessMs(), schema.aheadMs(), schema.rememberMs(), outage);
    }

    public StreamSchema applyTo(StreamSchema schema) {
        return schema.withTimes(latenessMs, aheadMs, rememberMs);
    }

    /** As it applies under a clock. A manual one never holds. */
    public Timing under(boolean wallClock) {
        return wallClock ? this : new Timing(latenessMs, aheadMs, rememberMs, null);
    }

    /** Whether a held slide closes on time for the homes that owe it nothing. */
    public boolean closesEarly() {
        return outage != null && outage.keys() == Outage.Keys.SILENT;
    }

    /** Leaves out {@code outage.senders}, which only a leader needs, and takes from its context. */
    public void write(ByteWriter out) {
        out.putVarint(latenessMs)
                .putVarint(aheadMs)
                .putVarint(rememberMs)
                .putVarint(outage == null ? 0 : closesEarly() ? 2 : 1);
        if (outage != null) {
            out.putLong(Double.doubleToLongBits(outage.below())).putVarint(outage.latenessMs());
        }
    }

    public static Timing read(ByteReader in) {
        return new Timing(in.getVarint(), in.getVarint(), in.getVarint(), readOutage(in));
    }

    private static @Nullable Outage readOutage(ByteReader in) {
        int kind = in.getCount(2);
        return kind == 0
                ? null
                : new Outage(
                        Double.longBitsToDouble(in.getLong()),
                        in.getVarint(),
                        kind == 1 ? Outage.Keys.ALL : Outage.Keys.SILENT);
    }
}
