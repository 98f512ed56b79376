package io.surety.bench;

import io.surety.bench.cluster.Stage;
import io.surety.bench.cluster.StageMeter.Place;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The nanoseconds that each stage took for a reading.
 *
 * @param readings those saved, times the nodes, so that on three nodes a figure is one replica's
 */
record StageFigures(Map<Place, Double> nanos, double readings) {
    private static final int METHODS_SHOWN = 40;

    void addTo(Report report) {
        for (Stage stage : Stage.values()) {
            double used = nanos.entrySet().stream()
                    .filter(place -> place.getKey().stage() == stage)
                    .mapToDouble(Map.Entry::getValue)
                    .sum();
            report.put("ns_" + stage, used / readings, 1);
        }
    }

    List<String> dearestMethods() {
        return nanos.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(METHODS_SHOWN)
                .map(place -> String.format(
                        Locale.ROOT,
                        "%6.1f ns  %-9s %s",
                        place.getValue() / readings,
                        place.getKey().stage(),
                        place.getKey().method()))
                .toList();
    }
}
