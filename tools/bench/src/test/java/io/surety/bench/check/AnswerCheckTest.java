package io.surety.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.surety.bench.Voltline;
import io.surety.bench.feed.Ledger;
import io.surety.client.Results;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** True results pass, and each kind of wrong one is caught. */
class AnswerCheckTest {
    private static final long START = 5_000;
    private static final long FIRST_END = START - 2;
    private static final long LAST_END = START + 40;
    private static final long SPOILED_END = START + 30;
    private static final int WINDOW_SECONDS = 10;

    private final Trace trace = Trace.of(new TraceSpec(4, Profile.CHURN, 60, 300, START));
    private final List<Task> tasks = new Voltline(300, WINDOW_SECONDS, 5, 10, false).tasks();
    private final StreamModel model = new StreamModel(0);

    AnswerCheckTest() {
        for (long second = START; second < LAST_END; second++) {
            for (int plug = 0; plug < trace.plugCount(); plug++) {
                int load = trace.load(plug, second);
                if (load != Trace.SILENT) {
                    model.save(Reading.of(trace.homeId(plug), trace.plugId(plug), second * 1000, load));
                }
            }
        }
    }

    @Test
    void trueResultsPass() {
        assertThat(check("outliers_1h", _ -> {})).isEmpty();
    }

    @Test
    void wrongRowsAreCaught() {
        assertCaught("outliers_1h", "plugs above", line -> rows(line).remove(3));
        assertCaught(
                "outliers_24h",
                "plugs above",
                line -> row(line).set(1, 99).set(2, 99).set(3, 1.0));
        assertCaught("outliers_1h", "share", line -> row(line).set(3, 0.123));
        assertCaught("outliers_1h", "another row", line -> rows(line).add(row(line)));
        assertCaught("outliers_1h", "unknown", line -> row(line).set(0, 17));
    }

    @Test
    void wrongGlobalsAreCaught() {
        assertCaught(
                "outliers_24h",
                "global median",
                line -> line.putObject("globals").put("fleet_median", 1234.5));
        assertCaught("fleet_24h", "the window has", line -> row(line).set(1, 5));
        assertCaught("fleet_24h", "global median", line -> rows(line).removeAll());
        assertCaught("fleet_24h", "the slide has", line -> line.put("slide_readings", 1));
    }

    @Test
    void anApproximateResultIsHeldToItsLabelAndItsContract() {
        double near = model.window(SPOILED_END, WINDOW_SECONDS).quantile(0.505).orElseThrow() / 1000.0;
        assertThat(check("fleet_now", line -> row(approximate(line, 0.01, true)).set(0, near)))
                .isEmpty();
        assertCaught(
                "fleet_now",
                "rank error",
                line -> row(approximate(line, 0.001, false)).set(0, near));
        assertCaught("fleet_now", "contract", line -> approximate(line, 0.01, false));
        assertCaught("outliers_1h", "contract", line -> approximate(line, 0.001, true));
    }

    @Test
    void rowsMayBeWithheldUnderAFallback() {
        assertThat(check("outliers_24h", line -> {
                    rows(approximate(line, 0, true)).remove(3);
                    line.withObjectProperty("quality").put("complete", false).put("coverage", 0.9);
                }))
                .isEmpty();
    }

    @Test
    void aGapIsRefused() {
        TaskRecord record = new TaskRecord(tasks.getFirst(), trace, FIRST_END, 1, new Findings());
        assertThatIllegalStateException()
                .isThrownBy(() -> record.add(new Results.Line(FIRST_END + 1, "{}", true, Instant.EPOCH)));
    }

    private void assertCaught(String task, String problem, Consumer<ObjectNode> spoil) {
        assertThat(check(task, spoil)).singleElement().asString().contains(task + " at " + SPOILED_END, problem);
    }

    private List<String> check(String spoiledTask, Consumer<ObjectNode> spoil) {
        Findings findings = new Findings();
        List<TaskRecord> records = tasks.stream()
                .map(task -> new TaskRecord(task, trace, FIRST_END, 1, findings))
                .toList();
        for (TaskRecord record : records) {
            for (long end = FIRST_END; end <= LAST_END; end++) {
                ObjectNode line = trueLine(record.task(), end);
                if (end == SPOILED_END && record.task().name().equals(spoiledTask)) {
                    spoil.accept(line);
                }
                record.add(new Results.Line(end, line.toString(), true, Instant.EPOCH));
            }
        }
        AnswerCheck check = new AnswerCheck(new Ledger(trace), records, FIRST_END, LAST_END, findings);
        check.checkGlobals();
        check.checkRows(WINDOW_SECONDS);
        return findings.examples();
    }

    private ObjectNode trueLine(Task task, long end) {
        Window window = model.window(end, task.windowSeconds());
        ObjectNode line = JsonMapper.shared()
                .valueToTree(Map.of(
                        "slide_readings",
                        model.window(end, 1).count(),
                        "quality",
                        Map.of(
                                "level",
                                "exact",
                                "rank_error",
                                0,
                                "complete",
                                true,
                                "coverage",
                                1,
                                "degraded",
                                false,
                                "delayed",
                                false)));
        ArrayNode rows = line.putArray("rows");
        ObjectNode globals = line.putObject("globals").putNull("fleet_median");
        window.median().ifPresent(median -> {
            globals.put("fleet_median", median / 1000.0);
            if (task.shape() == Task.Shape.OUTLIERS) {
                model.window(end, WINDOW_SECONDS)
                        .outliers(median)
                        .forEach((home, row) -> rows.addArray()
                                .add((Long) home)
                                .add(row.above())
                                .add(row.plugs())
                                .add(row.share()));
            } else {
                rows.addArray().add(median / 1000.0).add(window.count());
            }
        });
        return line;
    }

    private static ObjectNode approximate(ObjectNode line, double rankError, boolean degraded) {
        line.withObjectProperty("quality")
                .put("level", "approximate")
                .put("rank_error", rankError)
                .put("degraded", degraded);
        return line;
    }

    private static ArrayNode rows(ObjectNode line) {
        return line.withArrayProperty("rows");
    }

    private static ArrayNode row(ObjectNode line) {
        return (ArrayNode) rows(line).get(0);
    }
}
