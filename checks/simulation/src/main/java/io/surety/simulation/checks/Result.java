package io.surety.simulation.checks;

import io.surety.api.ResultQuery;
import io.surety.query.Json;
import io.surety.simulation.history.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A result as a subscriber knows it after a line. Numbers in rows and globals are in thousandths, as loads are held.
 *
 * @param rows whole rows by their keys; null if the subscriber asked for none
 */
record Result(Heading heading, @Nullable Map<List<Long>, List<Long>> rows) {
    static final long UNIT = 1_000;

    /** Everything but the rows. */
    record Heading(
            long windowEnd,
            Label label,
            long decidedAtMs,
            long slideReadings,
            @Nullable Long fleetMedian) {}

    record Label(
            String level,
            double rankError,
            boolean complete,
            double coverage,
            boolean degraded,
            boolean delayed,
            String cause) {
        boolean exact() {
            return level.equals("exact");
        }
    }

    /** A key that a line of changes removes. */
    record Removal(long windowEnd, List<Long> key, boolean withheld) {}

    long windowEnd() {
        return heading.windowEnd;
    }

    Label label() {
        return heading.label;
    }

    /** A session's results, with changes applied to the rows before them. */
    static List<Result> allOf(Session session, Consumer<Removal> onRemoved) {
        List<Result> results = new ArrayList<>();
        Map<List<Long>, List<Long>> rows = Map.of();
        for (Session.Line line : session.lines) {
            JsonNode json = Json.MAPPER.readTree(line.json());
            rows = new HashMap<>(session.query.rows() == ResultQuery.Rows.CHANGES ? rows : Map.of());
            Heading heading = heading(json);
            Set<List<Long>> removed = keysIn(json.path("removed"));
            Set<List<Long>> withheld = keysIn(json.path("withheld"));
            ResultsAreInOrderAndTrue.CHECK.require(
                    json.has("removed") == json.has("withheld")
                            && removed.containsAll(withheld)
                            && (withheld.isEmpty() || !heading.label.complete),
                    "%s withholds the wrong rows: %s",
                    session,
                    line);
            for (JsonNode key : json.path("removed")) {
                ResultsAreInOrderAndTrue.CHECK.require(
                        rows.remove(numbers(key)) != null, "%s removes a row that it never had: %s", session, line);
            }
            Set<List<Long>> keys = new HashSet<>();
            for (JsonNode cells : json.path("rows")) {
                List<Long> row = numbers(cells);
                List<Long> key = row.subList(0, session.task.shape().keyColumns());
                ResultsAreInOrderAndTrue.CHECK.require(keys.add(key), "%s has a row twice: %s", session, line);
                rows.put(key, row);
            }
            removed.forEach(key -> onRemoved.accept(new Removal(heading.windowEnd, key, withheld.contains(key))));
            results.add(new Result(heading, session.query.rows() == ResultQuery.Rows.NONE ? null : rows));
        }
        return results;
    }

    private static Heading heading(JsonNode json) {
        JsonNode quality = json.required("quality");
        JsonNode median = json.path("globals").path("fleet_median");
        Label label = new Label(
                quality.required("level").asString(),
                quality.required("rank_error").asDouble(),
                quality.required("complete").asBoolean(),
                quality.required("coverage").asDouble(),
                quality.required("degraded").asBoolean(),
                quality.required("delayed").asBoolean(),
                quality.path("cause").asString(""));
        return new Heading(
                json.required("window_end").asLong(),
                label,
                thousandths(json.required("decided_at")),
                json.required("slide_readings").asLong(),
                median.isNumber() ? Long.valueOf(thousandths(median)) : null);
    }

    private static Set<List<Long>> keysIn(JsonNode array) {
        return array.valueStream().map(Result::numbers).collect(Collectors.toSet());
    }

    private static List<Long> numbers(JsonNode array) {
        return array.valueStream().map(Result::thousandths).toList();
    }

    private static long thousandths(JsonNode number) {
        return Math.round(number.doubleValue() * UNIT);
    }
}
