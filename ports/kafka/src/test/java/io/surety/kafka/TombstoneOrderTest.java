package io.surety.kafka;

import static io.surety.kafka.ConversionTest.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes of the key `a`, from a topic to what a join would see. */
class TombstoneOrderTest {
    private static final long DAY_MS = 86_400_000;

    private RealTable table = new RealTable(TABLE.withTimes(TABLE.latenessMs(), DAY_MS, TABLE.rememberMs()));
    private final Sink sink = newTask();
    private long offset;
    private boolean clientRetries;

    private Sink newTask() {
        Sink task = new Sink(TABLE, Map.of());
        task.cluster = batch -> {
            if (clientRetries) {
                table.judge(batch);
            }
            return table.judge(batch);
        };
        return task;
    }

    @Test
    void theTableAlwaysHasTheTopicsLastValueThoughClocksDiffer() {
        checkRandomChanges(false, Order.OFFSET);
    }

    @Test
    void andThoughRecordsAreResent() {
        checkRandomChanges(true, Order.OFFSET);
    }

    /** Rows of nulls stand in for the tombstones. */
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
            long fromMs = nowMs / 1000 * 1000 - 30_000;
            long skewMs = random.nextLong(-8000, 8000);
            boolean deleted = true;
            List<SinkRecord> counted = new ArrayList<>();
            for (int load = 0; load < 20; load++) {
                boolean deletes = random.nextBoolean();
                nowMs += random.nextInt(300) + (deletes || deleted ? 0 : 1000);
                long ownMs = deletes ? nowMs : (nowMs + skewMs) / 1000 * 1000;
                String value = deletes ? "deleted" : "" + load;
                // With no tombstone between them, two changes of one time conflict, as by any way in.
                boolean conflicts = order == Order.OWN_TIME
                        && !byOwnTime.getOrDefault(ownMs, value).equals(value);
                SinkRecord record =
                        !deletes ? row(ownMs / 1000, load) : order == Order.OFFSET ? tombstone(ownMs) : nulls(ownMs);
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
                    case OFFSET ->
                        assertThat(table.changesFrom(fromMs).lastEntry().getValue())
                                .isEqualTo(value);
                    case OWN_TIME -> assertThat(table.changesFrom(fromMs)).isEqualTo(byOwnTime.tailMap(fromMs));
                }
                assertThat(sink.letters).hasSize(conflicts ? 1 : 0);
                deleted = deletes;
            }
        }
        if (order == Order.OWN_TIME) {
            assertThat(changes()).isEqualTo(byOwnTime);
        }
    }

    @Test
    void aReplayFromAnyOffsetChangesNothing() {
        List<SinkRecord> topic = new ArrayList<>();
        TreeMap<Long, String> lastOfEach = new TreeMap<>();
        for (int second = 0; second < 60; second += 3) {
            topic.addAll(List.of(row(second + 1, second), tombstone(second * 1000L + 600), row(second, -second)));
            lastOfEach.put(second * 1000L, "" + -second);
        }
        sink.put(topic.toArray(SinkRecord[]::new));
        assertThat(changes()).isEqualTo(lastOfEach);
        for (int from = 0; from < topic.size(); from++) {
            assertThat(newTask().put(topic.stream().skip(from).toArray(SinkRecord[]::new)).letters)
                    .isEmpty();
            assertThat(changes()).isEqualTo(lastOfEach);
        }
    }

    @Test
    void noTimeMovesAndATombstoneCancelsAPlannedChange() {
        sink.put(row(100, 4), tombstone(50_000));
        assertThat(changes()).isEqualTo(Map.of(50_000L, "deleted"));
        sink.put(row(1, 5));
        assertThat(changes()).isEqualTo(Map.of(1000L, "5"));
        assertThat(sink.saved).containsExactly("a@100000=4", "a@50000=deleted", "a@1000=5");
    }

    @Test
    void rowsAmongThemselvesGoByTheirOwnTimes() {
        sink.put(row(2, 4), row(1, 5), tombstone(6500), row(4, 6), row(3, 7), row(5, 8));
        assertThat(changes().values()).containsExactly("5", "4", "7", "6", "8");
    }

    @Test
    void aKeyCanGetItsValueBackWithinTheSecond() {
        sink.put(row(2, 5), tombstone(2500), row(2, 5));
        assertThat(changes().lastEntry().getValue()).isEqualTo("5");
    }

    @Test
    void orGetAnotherValue() {
        sink.put(row(2, 4), tombstone(2500), row(2, 5));
        assertThat(changes().lastEntry().getValue()).isEqualTo("5");
    }

    @ParameterizedTest
    @CsvSource({"2500, false", "2501, false", "2500, true", "2501, true"})
    void aTombstoneThatIsLastByTimeAndOffsetDeletes(long timeMs, boolean restarts) {
        sink.put(tombstone(2500), row(2, 5));
        Sink next = restarts ? newTask() : sink;
        next.put(tombstone(timeMs));
        assertThat(changes().lastEntry().getValue()).isEqualTo("deleted");
        assertThat(next.letters).isEmpty();
    }

    @Test
    void aReplayedRowUndoesNoTombstone() {
        SinkRecord[] rows = {row(1, 4), row(2, 5)};
        sink.put(rows).put(tombstone(2500)).put(rows[1], rows[0]);
        assertThat(changes().values()).containsExactly("4", "5", "deleted");
    }

    @Test
    void aReplayedTombstoneUndoesNoRowButAProducersSecondCopyDoes() {
        SinkRecord first = tombstone(2500);
        sink.put(first, row(3, 5)).put(first);
        assertThat(changes().values()).containsExactly("deleted", "5");
        sink.put(tombstone(2500));
        assertThat(changes().values()).containsExactly("deleted");
    }

    /** Only the first is past `ahead`. */
    @Test
    void aFutureRowTakesNoChangeAlong() {
        table = new RealTable(TABLE);
        sink.put(row((2000 + TABLE.aheadMs()) / 1000, 4), tombstone(2500), row(3, 5));
        assertThat(changes()).isEqualTo(Map.of(2500L, "deleted", 3000L, "5"));
        assertThat(sink.letters).singleElement().asString().startsWith("future");
    }

    @Test
    void timesDecideBetweenTwoPartitions() {
        sink.put(row(3, 5), new SinkRecord("in", 1, null, "a", null, null, 9, 2500L, TimestampType.CREATE_TIME));
        assertThat(changes().values()).containsExactly("deleted", "5");
    }

    private NavigableMap<Long, String> changes() {
        return table.changesFrom(0);
    }

    private SinkRecord row(long second, int load) {
        return record("{'ts':%d,'dev':'a','load':%d}".formatted(second, load), 0);
    }

    private SinkRecord nulls(long timeMs) {
        return record("{'ts':'%s','dev':'a','load':null}".formatted(Instant.ofEpochMilli(timeMs)), 0);
    }

    private SinkRecord tombstone(long timeMs) {
        return record(null, timeMs);
    }

    private SinkRecord record(String row, long timeMs) {
        return new SinkRecord("in", 0, null, "a", null, Sink.bytes(row), offset++, timeMs, TimestampType.CREATE_TIME);
    }
}
