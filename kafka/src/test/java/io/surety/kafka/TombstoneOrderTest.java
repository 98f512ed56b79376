package io.surety.kafka;

import static io.surety.kafka.ConversionTest.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TombstoneOrderTest {
    private final Sink sink = new Sink(TABLE, Map.of());
    private long offset;

    @Test
    @ExpectedToFail(value = "a tombstone has Kafka's time, and a row its own", withExceptions = AssertionError.class)
    void theTableAlwaysHasTheTopicsLastValueThoughClocksDiffer() {
        Random random = new Random(1);
        TreeMap<Long, String> table = new TreeMap<>();
        long nowMs = 0;
        for (int round = 0; round < 100; round++) {
            nowMs += 60_000;
            long skewMs = random.nextLong(-8000, 8000);
            boolean deleted = true;
            for (int load = 0; load < 20; load++) {
                boolean deletes = random.nextBoolean();
                // Two rows of one second conflict, by any way in.
                nowMs += random.nextInt(300) + (deletes || deleted ? 0 : 1000);
                sink.put(deletes ? tombstone(nowMs) : row((nowMs + skewMs) / 1000, load));
                String[] saved = sink.saved.getLast().split("[@=]", -1);
                table.putIfAbsent(Long.valueOf(saved[1]), saved[2]);
                assertThat(table.lastEntry().getValue()).isEqualTo(deletes ? "deleted" : "" + load);
                deleted = deletes;
            }
        }
    }

    @Test
    void aResentRowUndoesNoTombstone() {
        sink.put(row(1, 4), row(2, 5), tombstone(2500), row(2, 5), row(1, 4));
        assertThat(sink.saved).endsWith("a@2500=deleted", "a@2000=5", "a@1000=4");
    }

    @Test
    void aResentTombstoneUndoesNoRow() {
        sink.put(tombstone(2500), row(3, 5), tombstone(2500));
        assertThat(sink.saved).containsExactly("a@2500=deleted", "a@3000=5", "a@2500=deleted");
    }

    /** At a clock of 1.5 s, only the first is past `ahead`. */
    @Test
    void aFutureRowTakesNoChangeAlong() {
        sink.put(row((2000 + TABLE.aheadMs()) / 1000, 4), tombstone(2500), row(3, 5));
        assertThat(sink.saved).endsWith("a@2500=deleted", "a@3000=5");
    }

    private SinkRecord row(long second, int load) {
        return record("{'ts':%d,'dev':'a','load':%d}".formatted(second, load), 0);
    }

    private SinkRecord tombstone(long timeMs) {
        return record(null, timeMs);
    }

    private SinkRecord record(String row, long timeMs) {
        return new SinkRecord("in", 0, null, "a", null, Sink.bytes(row), offset++, timeMs, TimestampType.CREATE_TIME);
    }
}
