package io.surety.bench.check;

import io.surety.client.Results;
import io.surety.workload.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** All that a subscriber was told by one task. One thread adds to it; others may read it once that has stopped. */
public final class TaskRecord implements Answers {
    private final Task task;
    private final long firstEnd;
    private final Findings findings;
    private final List<Answer> answers = new ArrayList<>();
    private final RowHistory rows;
    private JsonNode onlyRow = MissingNode.getInstance();

    /** The task's first result must be for the window_end {@code firstEnd}. It keeps the rows of every {@code homeStep}th home. */
    public TaskRecord(Task task, Trace trace, long firstEnd, int homeStep, Findings findings) {
        this.task = task;
        this.firstEnd = firstEnd;
        this.findings = findings;
        rows = new RowHistory(trace, task.shape() == Task.Shape.OUTLIERS ? trace.homeCount() : 0, homeStep);
    }

    /** Takes the next result, and throws if it is out of order. */
    public void add(Results.Line line) {
        long windowEnd = firstEnd + answers.size();
        if (line.windowEnd() != windowEnd) {
            throw new IllegalStateException(
                    task.name() + " gave the result for " + line.windowEnd() + " in place of " + windowEnd);
        }
        Consumer<String> problems = problem -> findings.add(task, windowEnd, problem);
        JsonNode json = read(line.json(), problems);
        JsonNode median;
        if (task.shape() == Task.Shape.OUTLIERS) {
            rows.finish(answers.size(), json.path("removed"), line.whole(), problems);
            median = json.required("globals").path("fleet_median");
        } else {
            JsonNode given = json.required("rows");
            if (given.size() > 1) {
                problems.accept("it has more than one row");
            }
            if (line.whole() || !given.isEmpty() || !json.path("removed").isEmpty()) {
                onlyRow = given.path(0);
            }
            median = onlyRow.path(0);
        }
        answers.add(new Answer(
                windowEnd,
                label(json.required("quality")),
                json.required("slide_readings").asLong(),
                median.isNumber() ? OptionalLong.of(Math.round(median.asDouble() * 1000)) : OptionalLong.empty(),
                onlyRow.path(1).longValueOpt()));
    }

    @Override
    public Task task() {
        return task;
    }

    @Override
    public Answer answer(long windowEnd) {
        return answers.get(Math.toIntExact(windowEnd - firstEnd));
    }

    RowHistory rows() {
        return rows;
    }

    /** Outliers' rows go straight into the history, and are left out. */
    private JsonNode read(String line, Consumer<String> problems) {
        ObjectNode fields = JsonMapper.shared().createObjectNode();
        try (JsonParser parser = JsonMapper.shared().createParser(line)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                if (name.equals("rows") && task.shape() == Task.Shape.OUTLIERS) {
                    rows.addRows(answers.size(), parser, problems);
                } else {
                    fields.set(name, parser.readValueAsTree());
                }
            }
        }
        return fields;
    }

    private static Answer.Label label(JsonNode quality) {
        return new Answer.Label(
                quality.required("level").asString().equals("exact"),
                quality.required("rank_error").asDouble(),
                quality.required("complete").asBoolean(),
                quality.required("coverage").asDouble(),
                quality.required("degraded").asBoolean(),
                quality.required("delayed").asBoolean());
    }
}
