package io.surety.text;

import io.surety.api.StreamsView;
import io.surety.protocol.Outage;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.StreamDefinition;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives a device's local time that occurs twice the meaning nearer to the stream's clock, unless the other could be saved. */
record LiveHour(StreamDefinition stream, LongSupplier clockMs) implements RepeatedTimes.Placer {
    @Override
    public @Nullable String place(ReadingBatch batch, int reading, long row, long hourMs) {
        if (hourMs == 0) {
            return null;
        }
        long[] timesMs = batch.longs(stream.schema().timeColumn());
        long firstMs = timesMs[reading];
        long nowMs = clockMs.getAsLong();
        boolean second = nowMs > firstMs + hourMs / 2;
        if (nowMs == StreamsView.UNKNOWN_CLOCK || couldBeSaved(second ? firstMs : firstMs + hourMs, nowMs)) {
            return "is in an hour that occurs twice, and the stream's clock does not show which is meant: give its offset";
        }
        timesMs[reading] += second ? hourMs : 0;
        return null;
    }

    private boolean couldBeSaved(long timeMs, long nowMs) {
        Outage outage = stream.outage();
        long latenessMs = Math.max(stream.schema().latenessMs(), outage == null ? 0 : outage.latenessMs());
        return nowMs < StreamSchema.slideOf(timeMs) * 1000 + latenessMs
                && timeMs - stream.schema().aheadMs() <= nowMs;
    }
}
