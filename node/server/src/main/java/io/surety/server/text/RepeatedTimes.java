package io.surety.server.text;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Places local times that occur twice. A key's rows are in the other hour once its times turn back. */
final class RepeatedTimes {
    private record Last(long timeMs, boolean turned) {}

    private final boolean newestFirst;
    private final Map<List<Object>, Last> lastOfKey = new HashMap<>();

    RepeatedTimes(boolean newestFirst) {
        this.newestFirst = newestFirst;
    }

    /** Takes a reading that has the earlier of its two times, and gives it the later one if that is meant. */
    void place(ReadingBatch batch, int row, long repeatMs) {
        StreamSchema schema = batch.schema();
        List<Object> key = schema.keyColumns().stream()
                .<Object>map(column -> schema.columns().get(column).type().equals(ColumnType.VARCHAR)
                        ? batch.strings(column)[row]
                        : batch.longs(column)[row])
                .toList();
        long[] timesMs = batch.longs(schema.timeColumn());
        Last last = lastOfKey.get(key);
        boolean turned = false;
        if (last != null && Math.abs(timesMs[row] - last.timeMs) < repeatMs) {
            long stepMs = newestFirst ? last.timeMs - timesMs[row] : timesMs[row] - last.timeMs;
            // With a sequence, a key may have several readings at one time.
            turned = last.turned || stepMs < 0 || (stepMs == 0 && schema.sequenceColumn() < 0);
        }
        lastOfKey.put(key, new Last(timesMs[row], turned));
        timesMs[row] += turned == newestFirst ? 0 : repeatMs;
    }
}
