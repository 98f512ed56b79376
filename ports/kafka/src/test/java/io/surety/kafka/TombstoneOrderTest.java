package io.surety.kafka;

import static io.surety.kafka.ConversionTest.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TombstoneOrderTest {
    private final Sink sink = new Sink(TABLE, Map.of());
    private long offset;

    /** The changes of the key `a`. */
    private final TreeMap<Long, String> table = new TreeMap<>();

    private long newestAllowedMs = Long.MAX_VALUE;
    private boolean clientRetries;

    @BeforeEach
    void judgeAsATableDoes() {
        sink.judge = sent -> {
            String[] parts = sent.split("[@=]", -1);
            long timeMs = Long.parseLong(parts[1]);
            if (timeMs > newestAllowedMs) {
                return Verdict.FUTURE;
            }
            String before = parts[0].equals("a") ? table.putIfAbsent(timeMs, parts[2]) : null;
            if (before != null && !before.equals(parts[2])) {
                return Verdict.CONFLICT;
            }
            return before != null || clientRetries ? Verdict.DUPLICATE : Verdict.SAVED;
        };
    }

    @Test
    @ExpectedToFail(value = "a tombstone has Kafka's time, and a row its own", withExceptions = AssertionError.class)
    void theTableAlwaysHasTheTopicsLastValueThoughClocksDiffer() {
        checkRandomChanges(false, Order.OFFSET);
    }

    @Test
    @ExpectedToFail(value = "a tombstone has Kafka's time, and a row its own", withExceptions = AssertionError.class)
    void andThoughRecordsAreResent() {
        checkRandomChanges(true, Order.OFFSET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTableAlwaysHasTheValueWithTheLatestTime(boolean withResends) {
        checkRandomChanges(withResends, Order.OWN_TIME);
    }

    /** What says which change is the last. */
    private enum Order {
        OFFSET,
        OWN_TIME
    }

    private void checkRandomChanges(boolean withResends, Order order) {
        TreeMap<Long, String> byOwnTime = new TreeMap<>();
        Random random = new Random(1);
        long nowMs = 0;
        for (int round = 0; round < 100; round++) {
            nowMs += 60_000;
            long skewMs = random.nextLong(-8000, 8000);
            boolean deleted = true;
            List<SinkRecord> counted = new ArrayList<>();
            for (int load = 0; load < 20; load++) {
                boolean deletes = random.nextBoolean();
                nowMs += random.nextInt(300) + (deletes || deleted ? 0 : 1000);
                long ownMs = deletes ? nowMs : (nowMs + skewMs) / 1000 * 1000;
                String value = deletes ? "deleted" : "" + load;
                // Two changes of one time conflict, by any way in.
                boolean conflicts = !table.getOrDefault(ownMs, value).equals(value);
                String expected = conflicts ? table.lastEntry().getValue() : value;
                SinkRecord record = deletes ? tombstone(ownMs) : row(ownMs / 1000, load);
                clientRetries = withResends && round > 0 && random.nextBoolean();
                sink.letters.clear();
                sink.put(record);
                if (!conflicts) {
                    counted.add(record);
                }
                if (withResends) {
                    sink.put(counted.get(random.nextInt(counted.size())));
                }
                byOwnTime.putIfAbsent(ownMs, value);
                switch (order) {
                    case OFFSET -> assertThat(table.lastEntry().getValue()).isEqualTo(expected);
                    case OWN_TIME -> assertThat(table).isEqualTo(byOwnTime);
                }
                assertThat(sink.letters).hasSize(conflicts ? 1 : 0);
                deleted = deletes;
            }
        }
    }

    @Test
    void aReplayFromAnyOffsetChangesNothing() {
        List<SinkRecord> topic = new ArrayList<>();
        for (int second = 0; second < 60; second += 3) {
            topic.addAll(List.of(row(second + 1, second), tombstone(second * 1000L + 600), row(second, -second)));
        }
        sink.put(topic.toArray(SinkRecord[]::new));
        Map<Long, String> before = Map.copyOf(table);
        assertThat(table).hasSameSizeAs(topic);
        for (int from = 0; from < topic.size(); from++) {
            Sink restarted = new Sink(TABLE, Map.of());
            restarted.judge = sink.judge;
            assertThat(restarted.put(topic.stream().skip(from).toArray(SinkRecord[]::new)).letters)
                    .isEmpty();
            assertThat(table).isEqualTo(before);
        }
    }

    @Test
    void aPlannedChangeAndHistoryKeepTheirTimes() {
        sink.put(row(100, 4), tombstone(50_000), row(1, 5));
        assertThat(sink.saved).containsExactly("a@100000=4", "a@50000=deleted", "a@1000=5");
    }

    @Test
    void rowsAmongThemselvesGoByTheirOwnTimes() {
        sink.put(row(2, 4), row(1, 5), tombstone(6500), row(4, 6), row(3, 7), row(5, 8));
        assertThat(table.values()).containsExactly("5", "4", "7", "6", "8", "deleted");
    }

    @Test
    @ExpectedToFail(value = "a resend is the same record", withExceptions = AssertionError.class)
    void aKeyCanGetItsValueBackWithinTheSecond() {
        sink.put(row(2, 5), tombstone(2500), row(2, 5));
        assertThat(table.lastEntry().getValue()).isEqualTo("5");
    }

    @Test
    @ExpectedToFail(value = "two rows of one time conflict", withExceptions = AssertionError.class)
    void orGetAnotherValue() {
        sink.put(row(2, 4), tombstone(2500), row(2, 5));
        assertThat(table.lastEntry().getValue()).isEqualTo("5");
    }

    @ParameterizedTest
    @CsvSource({"2500, false", "2501, false", "2500, true", "2501, true"})
    void aTombstoneThatIsLastByTimeAndOffsetDeletes(long timeMs, boolean restarts) {
        sink.put(tombstone(2500), row(2, 5));
        Sink next = restarts ? new Sink(TABLE, Map.of()) : sink;
        next.judge = sink.judge;
        next.put(tombstone(timeMs));
        assertThat(table.lastEntry().getValue()).isEqualTo("deleted");
        assertThat(next.letters).isEmpty();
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
        newestAllowedMs = 1500 + TABLE.aheadMs();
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
