package io.surety.control.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.surety.api.RecordReport;
import io.surety.api.RecordReport.Incident;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final long HOUR_MS = Periods.HOUR_MS;
    private static final long DAY_MS = 24 * HOUR_MS;
    private static final long START_MS = 20_000 * DAY_MS;
    private static final Subject TASK = Subject.ofTask("t");

    private History history = History.EMPTY;

    @Test
    void anEntryCountsOnlyAfterTheVersionThatItWasMadeFor() {
        Entry entry = entry(START_MS, List.of(addition(TASK, 1, START_MS, "kept", 5, "")));
        assertThat(history.plus(entry).plus(entry).totals(TASK, 1)).containsEntry("kept", 5L);
    }

    @Test
    void hoursBecomeDaysAndThenGoButTheTotalStays() {
        long endMs = START_MS + 200 * DAY_MS;
        for (long atMs = START_MS; atMs < endMs; atMs += HOUR_MS) {
            add(atMs, "kept", 3600, "");
        }
        RecordReport.Tally week = report(endMs - 7 * DAY_MS, endMs - 1).tasks().getFirst();
        assertThat(week.periods()).hasSize(168);
        assertThat(week.counts()).containsEntry("kept", 7 * 86_400L);
        RecordReport all = report(0, endMs - 1);
        assertThat(all.fromMs()).isEqualTo(endMs - 93 * DAY_MS);
        assertThat(all.tasks().getFirst().periods())
                .hasSize(84 + 9 * 24)
                .allMatch(period -> period.counts().get("kept") == (period.untilMs() - period.fromMs()) / 1000);
        assertThat(history.totals(TASK, 1)).containsEntry("kept", 200 * 86_400L);
        assertThat(History.CODEC.encode(history)).hasSizeLessThan(1_100);
    }

    @Test
    void nearbyMissesWithOneCauseAreOneIncident() {
        add(START_MS, "delayed", 1, "waited for a; bound 0.1");
        add(START_MS + 1_000, "delayed", 1, "waited for b");
        add(START_MS + 30_000, "delayed", 2, "waited for a; bound 0.2");
        add(START_MS + 100_000, "delayed", 1, "waited for a");
        assertThat(report(START_MS, START_MS).tasks().getFirst().incidents())
                .containsExactly(
                        new Incident(START_MS, START_MS + 30_000, "delayed", 3, "waited for a; bound 0.2"),
                        new Incident(START_MS + 1_000, START_MS + 1_000, "delayed", 1, "waited for b"),
                        new Incident(START_MS + 100_000, START_MS + 100_000, "delayed", 1, "waited for a"));
    }

    @Test
    void manyBlipsDoNotPushOutAnOutage() {
        add(START_MS, "delayed", 900, "the outage");
        for (int blip = 1; blip <= 1_000; blip++) {
            add(START_MS + blip * 120_000L, "delayed", 1, "a blip");
        }
        RecordReport.Tally task =
                report(START_MS, START_MS + 2 * DAY_MS).tasks().getFirst();
        assertThat(task.counts()).containsEntry("delayed", 1_900L);
        assertThat(task.incidents()).hasSize(128);
        assertThat(task.incidents().getFirst().cause()).isEqualTo("the outage");
        assertThat(task.incidents().getLast().fromMs()).isEqualTo(START_MS + 1_000 * 120_000L);
    }

    @Test
    void aNameThatIsUsedAgainHasAnAccountForEachOwner() {
        add(START_MS, "delayed", 3, "why");
        assertThat(history.totals(TASK, 2)).isEqualTo(History.noResults());
        history = history.plus(entry(START_MS, List.of(addition(TASK, 2, START_MS, "kept", 4, ""))));
        assertThat(history.totals(TASK, 2)).containsEntry("kept", 4L).containsEntry("delayed", 0L);
        assertThat(report(START_MS, START_MS).tasks())
                .extracting(
                        RecordReport.Tally::id,
                        RecordReport.Tally::deleted,
                        tally -> tally.counts().get("kept"),
                        tally -> tally.counts().get("delayed"),
                        tally -> tally.incidents().size())
                .containsExactly(tuple(2L, false, 4L, 0L, 0), tuple(1L, true, 0L, 3L, 1));
    }

    @Test
    void deletedTasksCannotGrowItWithoutBoundNorPushOutOneThatExists() {
        add(START_MS, "kept", 1, "");
        for (int task = 2; task < 700; task++) {
            List<Entry.Addition> misses = new ArrayList<>();
            for (int miss = 0; miss < 20; miss++) {
                misses.add(addition(Subject.ofTask("t" + task), task, START_MS, "failed", 1, "cause " + miss));
            }
            history = history.plus(entry(START_MS + task, misses));
        }
        List<RecordReport.Tally> tasks = report(START_MS, START_MS).tasks();
        assertThat(tasks).hasSize(512).extracting(RecordReport.Tally::name).contains("t", "t699");
        assertThat(tasks).flatMap(RecordReport.Tally::incidents).hasSizeLessThanOrEqualTo(4_096);
    }

    private void add(long atMs, String outcome, long count, String cause) {
        history = history.plus(entry(atMs, List.of(addition(TASK, 1, atMs, outcome, count, cause))));
    }

    /** Entries and reports go through their stored forms. */
    private Entry entry(long atMs, List<Entry.Addition> additions) {
        return Entry.CODEC.decode(Entry.CODEC.encode(new Entry(
                history.version() + 1,
                atMs,
                additions,
                new TreeMap<>(Map.of(1L, 0L)),
                new TreeMap<>(),
                List.of(),
                List.of())));
    }

    private RecordReport report(long firstMs, long lastMs) {
        return History.CODEC.decode(History.CODEC.encode(history)).report(firstMs, lastMs, id -> id == 2);
    }

    private static Entry.Addition addition(Subject subject, long id, long atMs, String what, long count, String cause) {
        return new Entry.Addition(subject, id, new Incident(atMs, atMs, what, count, cause));
    }
}
