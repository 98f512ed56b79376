package io.surety.reference;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** Some readings, and what queries make of them, by sorting. */
public record Window(List<Reading> readings) {
    /** Of a home's plugs that have readings, how many have a median above the threshold. */
    public record OutlierRow(long above, long plugs) {
        public double share() {
            return (double) above / plugs;
        }
    }

    public long count() {
        return readings.size();
    }

    public OptionalLong median() {
        return quantile(0.5);
    }

    /** PERCENTILE_DISC; empty if there are no readings. */
    public OptionalLong quantile(double fraction) {
        long[] values = readings.stream().mapToLong(Reading::value).toArray();
        Arrays.sort(values);
        return values.length == 0
                ? OptionalLong.empty()
                : OptionalLong.of(values[(int) Ranks.of(fraction, values.length) - 1]);
    }

    /** The least rank error that a value has as that quantile. */
    public double rankError(double fraction, long value) {
        long below =
                readings.stream().filter(reading -> reading.value() < value).count();
        long atMost =
                readings.stream().filter(reading -> reading.value() <= value).count();
        return Ranks.error(fraction, count(), below, atMost);
    }

    /** The readings of each key. */
    public Map<List<?>, Window> byKey() {
        return readings.stream()
                .collect(Collectors.groupingBy(
                        Reading::key,
                        LinkedHashMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), Window::new)));
    }

    /** Voltline's outlier rows, by the first key column. */
    public Map<Object, OutlierRow> outliers(long threshold) {
        Map<Object, OutlierRow> rows = new LinkedHashMap<>();
        byKey().forEach((key, plug) -> rows.merge(
                key.getFirst(),
                new OutlierRow(plug.median().orElseThrow() > threshold ? 1 : 0, 1),
                (some, more) -> new OutlierRow(some.above() + more.above(), some.plugs() + more.plugs())));
        return rows;
    }
}
