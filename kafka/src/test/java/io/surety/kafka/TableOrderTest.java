package io.surety.kafka;

import static io.surety.kafka.ConversionTest.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class TableOrderTest {
    private final Sink sink = new Sink(TABLE, Map.of());
    private long offset;

    @Test
    void aTombstoneAndItsRowsKeepTheirOrder() {
        sink.put(row(1, 5), tombstone(700), row(1, 6), row(1, 6), tombstone(2500), row(2, 7));
        assertThat(sink.saved)
                .containsExactly("a@1000=5", "a@1001=deleted", "a@1002=6", "a@1002=6", "a@2500=deleted", "a@2501=7");
    }

    @Test
    void rowsGoByTheirOwnTimesAmongThemselvesAndIfFarFromATombstone() {
        sink.put(row(5, 1), row(4, 2), tombstone(4500), tombstone(60_000), row(6, 3));
        assertThat(sink.saved).containsExactly("a@5000=1", "a@4000=2", "a@5001=deleted", "a@60000=deleted", "a@6000=3");
    }

    @Test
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
    void aTopicThatIsMadeAgainIsNotTakenForARunUp() {
        RunUp runUp = new RunUp(null);
        for (long first : List.of(20L, 0L)) {
            offset = first;
            assertThat(runUp.sort(List.of(row(1, 5)), 1000).fresh()).hasSize(1);
        }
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
