package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.reference.Reading;
import io.surety.reference.Window;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Checks every result of a {@link SilentFleet}'s task, and its label, against the readings that were saved in the end. */
final class OutageLabels {
    /** What one result was like. */
    record Seen(boolean exact, boolean delayed, Set<Long> missingHomes) {}

    private final SilentFleet fleet;
    private final boolean outliers;
    private final Map<List<Long>, List<Long>> shown = new HashMap<>();
    /** Of the homes whose rows were removed as withheld, and have not come back. */
    private final Map<Long, Integer> lastKnown = new HashMap<>();

    private OutageLabels(SilentFleet fleet, boolean outliers) {
        this.fleet = fleet;
        this.outliers = outliers;
    }

    /** By window_end. */
    static NavigableMap<Long, Seen> check(SilentFleet fleet, String task) {
        OutageLabels labels = new OutageLabels(fleet, task.equals("outliers"));
        NavigableMap<Long, Seen> seen = new TreeMap<>();
        for (JsonNode result : fleet.results(task, ResultQuery.Rows.CHANGES)) {
            long end = result.get("window_end").asLong();
            assertThat(seen.isEmpty() || seen.lastKey() == end - fleet.slideSeconds)
                    .isTrue();
            seen.put(end, labels.check(end, result));
        }
        return seen;
    }

    private Seen check(long end, JsonNode result) {
        result.path("removed").forEach(key -> shown.remove(numbers(key)));
        result.path("withheld").forEach(key -> lastKnown.merge(key.get(0).asLong(), 1, Integer::sum));
        result.get("rows").forEach(row -> shown.put(numbers(row).subList(0, outliers ? 1 : 2), numbers(row)));
        Set<Long> homes = homesOf(shown);
        lastKnown.keySet().removeAll(homes);

        Map<List<Long>, List<Long>> expected = trueRows(end, result);
        Set<Long> missing = homesOf(expected);
        missing.removeAll(homes);
        missing.stream()
                .filter(home -> home >= SilentFleet.HOMES)
                .forEach(newcomer -> lastKnown.putIfAbsent(newcomer, 0));
        assertThat(lastKnown.keySet().containsAll(missing)).as("%s", result).isTrue();
        expected.keySet().removeIf(key -> missing.contains(key.getFirst()));
        assertThat(shown).as("%s", result).isEqualTo(expected);

        JsonNode quality = result.get("quality");
        boolean exact = quality.get("level").asString().equals("exact");
        long readings = fleet.truth.window(end, fleet.slideSeconds).count();
        if (quality.get("complete").asBoolean()) {
            assertThat(missing).as("%s", result).isEmpty();
            assertThat(result.get("slide_readings").asLong()).as("%s", result).isEqualTo(readings);
            lastKnown.clear();
        } else {
            assertThat(!exact && quality.get("degraded").asBoolean())
                    .as("%s", result)
                    .isTrue();
            assertThat(result.get("slide_readings").asLong()).as("%s", result).isBetween(1L, readings);
            checkCoverage(result, missing);
        }
        return new Seen(exact, quality.get("delayed").asBoolean(), missing);
    }

    /** A withheld home that turns out to have no rows may have been let go at any time. */
    private void checkCoverage(JsonNode result, Set<Long> missing) {
        double rows = shown.size();
        double most = rows / (rows + missing.stream().mapToInt(lastKnown::get).sum());
        double least = rows
                / (rows
                        + lastKnown.values().stream()
                                .mapToInt(Integer::intValue)
                                .sum());
        // A new home has no last known rows, and counts by its keys.
        long added = missing.stream().filter(home -> home >= SilentFleet.HOMES).count();
        least *= (double) SilentFleet.HOMES / (SilentFleet.HOMES + added);
        double coverage = result.at("/quality/coverage").asDouble();
        assertThat(coverage).as("%s", result).isBetween(0.6, Math.min(most, Math.nextDown(1.0)));
        if (missing.stream().allMatch(fleet.everSilent::contains)) {
            assertThat(coverage).as("%s", result).isGreaterThanOrEqualTo(Math.nextDown(least));
            assertThat(result.at("/quality/cause").asString()).startsWith("outage");
        }
    }

    private Map<List<Long>, List<Long>> trueRows(long end, JsonNode result) {
        Map<List<Long>, List<Long>> rows = new HashMap<>();
        Window window = fleet.truth.window(end, fleet.rowSeconds);
        if (!outliers) {
            window.byKey().forEach((key, plug) -> {
                LongSummaryStatistics loads =
                        plug.readings().stream().mapToLong(Reading::value).summaryStatistics();
                List<Long> row = List.of(
                        (Long) key.get(0),
                        (Long) key.get(1),
                        loads.getSum(),
                        loads.getMax(),
                        plug.quantile(0.5).orElseThrow());
                rows.put(row.subList(0, 2), row);
            });
        } else if (window.count() > 0) {
            long median = result.at("/globals/fleet_median").asLong();
            assertThat(fleet.truth.window(end, SilentFleet.FLEET_SECONDS).rankError(0.5, median))
                    .as("%s", result)
                    .isLessThanOrEqualTo(result.at("/quality/rank_error").asDouble());
            window.outliers(median)
                    .forEach((home, row) ->
                            rows.put(List.of((Long) home), List.of((Long) home, row.above(), row.plugs())));
        }
        return rows;
    }

    private static Set<Long> homesOf(Map<List<Long>, List<Long>> rows) {
        return rows.keySet().stream().map(List::getFirst).collect(Collectors.toCollection(TreeSet::new));
    }

    private static List<Long> numbers(JsonNode array) {
        return array.valueStream().map(JsonNode::asLong).toList();
    }
}
