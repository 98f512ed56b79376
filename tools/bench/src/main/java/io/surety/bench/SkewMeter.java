package io.surety.bench;

import io.surety.client.ClusterApi;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares the busiest range owner's CPU time with the mean, after each move of the hot range. */
final class SkewMeter {
    /** How long the generator's hot range stays. */
    static final int STAY_SECONDS = 30;

    private static final int FIRST_LOOK_SECONDS = 10;
    private static final int SECOND_LOOK_SECONDS = 15;

    private final ClusterApi api;
    private final List<Double> soon = new ArrayList<>();
    private final List<Double> later = new ArrayList<>();
    private final List<Double> byRange = new ArrayList<>();
    private final List<Double> estimates = new ArrayList<>();
    private final List<Double> meanMsPerSecond = new ArrayList<>();

    /** For each move of the hot range, how many slides later the boundaries last changed. */
    private final List<String> reactions = new ArrayList<>();

    /** Running totals of CPU time, and the estimated cost of a slide. */
    private record Sample(
            Map<String, Long> usByNode,
            Map<String, Long> usByRange,
            List<Long> estimatesByRange,
            long boundariesFrom) {}

    SkewMeter(ClusterApi api) {
        this.api = api;
    }

    /** Watches whole stays, of which the first starts at a second. */
    void watch(long from, int seconds, Consumer<String> progress) throws InterruptedException {
        for (long moved = from; moved < from + seconds; moved += STAY_SECONDS) {
            Sample first = sampleAt(moved + FIRST_LOOK_SECONDS);
            Sample second = sampleAt(moved + SECOND_LOOK_SECONDS);
            Sample last = sampleAt(moved + STAY_SECONDS);
            List<Long> used = spent(second.usByNode, last.usByNode);
            soon.add(busiestOverMean(spent(first.usByNode, second.usByNode)));
            reactions.add(last.boundariesFrom > moved ? Long.toString(last.boundariesFrom - moved) : "-");
            later.add(busiestOverMean(used));
            byRange.add(busiestOverMean(spent(second.usByRange, last.usByRange)));
            estimates.add(busiestOverMean(last.estimatesByRange));
            meanMsPerSecond.add(statistics(used).getAverage() / 1000 / (STAY_SECONDS - SECOND_LOOK_SECONDS));
            progress.accept(
                    "range work by node, in microseconds: " + used + "; estimates by range: " + last.estimatesByRange);
        }
    }

    void addTo(Report report) {
        report.put("skew_10s", soon.stream().reduce(0.0, Math::max), 2);
        report.put("skew_10s_each", each(soon));
        report.put("skew_later_each", each(later));
        report.put("boundary_slides_each", String.join(",", reactions));
        report.put("range_skew_each", each(byRange));
        report.put("estimated_skew_each", each(estimates));
        report.put("range_ms_per_s_each", each(meanMsPerSecond));
    }

    private Sample sampleAt(long second) throws InterruptedException {
        WallClock.sleepUntil(second);
        JsonNode ranges = JsonMapper.shared().readTree(api.status()).at("/streams/0/value_ranges");
        long boundariesFrom = ranges.valueStream()
                .mapToLong(range -> range.path("from_slide").asLong(0))
                .max()
                .orElse(0);
        Sample sample = new Sample(new TreeMap<>(), new TreeMap<>(), new ArrayList<>(), boundariesFrom);
        for (JsonNode range : ranges) {
            if (range.hasNonNull("load")) {
                String name = Integer.toString(sample.estimatesByRange.size());
                sample.estimatesByRange.add(
                        range.at("/load/estimated_ns_per_slide").asLong());
                range.at("/load/cpu_us").forEachEntry((node, us) -> {
                    sample.usByNode.merge(node, us.asLong(), Long::sum);
                    sample.usByRange.merge(name, us.asLong(), Long::sum);
                });
            }
        }
        if (sample.usByNode.isEmpty()) {
            throw new IllegalArgumentException("no range's load is measured; skew needs more than three nodes");
        }
        return sample;
    }

    private static List<Long> spent(Map<String, Long> before, Map<String, Long> after) {
        return after.entrySet().stream()
                .map(entry -> entry.getValue() - before.getOrDefault(entry.getKey(), 0L))
                .toList();
    }

    private static double busiestOverMean(Collection<Long> amounts) {
        return statistics(amounts).getMax() / statistics(amounts).getAverage();
    }

    private static LongSummaryStatistics statistics(Collection<Long> amounts) {
        return amounts.stream().mapToLong(Long::longValue).summaryStatistics();
    }

    private static String each(List<Double> figures) {
        return figures.stream()
                .map(figure -> String.format(Locale.ROOT, "%.2f", figure))
                .collect(Collectors.joining(","));
    }
}
