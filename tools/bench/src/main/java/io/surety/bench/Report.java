package io.surety.bench;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A run's figures, which print as one line of key=value. */
public final class Report {
    private final Map<String, String> figures = new LinkedHashMap<>();
    private @Nullable String plot;

    void setPlot(String svg) {
        plot = svg;
    }

    /** As SVG, if the scenario draws one. */
    public Optional<String> plot() {
        return Optional.ofNullable(plot);
    }

    public void put(String key, Object value) {
        figures.put(key, value.toString().toLowerCase(Locale.ROOT));
    }

    public void put(String key, double value, int decimals) {
        figures.put(key, String.format(Locale.ROOT, "%." + decimals + "f", value));
    }

    /** Adds the figures of the same run with fixed boundaries. Its wrong answers count too. */
    public void addControl(Report fixed) {
        fixed.figures.forEach((key, value) -> {
            if (key.contains("skew") || key.startsWith("range_") || key.startsWith("result_")) {
                figures.put("fixed_" + key, value);
            }
        });
        figures.merge(
                "wrong",
                fixed.figures.getOrDefault("wrong", "1"),
                (one, other) -> Long.toString(Long.parseLong(one) + Long.parseLong(other)));
    }

    public Map<String, String> figures() {
        return new LinkedHashMap<>(figures);
    }

    /** Whether the answers were checked, and none was wrong. */
    public boolean right() {
        return "0".equals(figures.get("wrong"));
    }

    @Override
    public String toString() {
        return figures.entrySet().stream().map(Object::toString).collect(Collectors.joining(" "));
    }
}
