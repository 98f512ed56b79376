package io.surety.bench.times;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What cores did in some spans of time. It adds up the figures of nodes' SPENT lines, all as microseconds. */
final class Spending {
    static final String COLUMNS = "workers | results, control, rest | sending | log | compiler | collector"
            + " | other programs | stolen | idle, disk busy | idle | loops queued for a core | loops on disk | paused";

    private static final List<String> OWN =
            List.of("workers", "results", "control", "rest", "network", "log", "compiler", "collector");

    /** A node that logs nothing for this long was frozen. */
    private static final double FROZEN_MICROS = 500_000;

    private final Map<String, Double> micros = new HashMap<>();

    /** Reads a line's NAME=VALUE pairs. */
    static Spending parse(String pairs) {
        Spending line = new Spending();
        for (String pair : pairs.split(" ", -1)) {
            int equals = pair.indexOf('=');
            line.micros.put(pair.substring(0, equals).intern(), Double.parseDouble(pair.substring(equals + 1)));
        }
        double span = line.span();
        // These are counts at the span's end.
        for (String count : List.of("cores", "loops_on_disk", "logs_on_disk")) {
            line.micros.put(count, line.of(count) * span);
        }
        line.micros.put("frozen", span > FROZEN_MICROS ? span : 0);
        return line;
    }

    double span() {
        return of("span");
    }

    void add(Spending other, double share) {
        other.micros.forEach((name, value) -> micros.merge(name, value * share, Double::sum));
    }

    /** Why a node that spent so long in this way was slow. */
    String cause(long forMs) {
        double span = span();
        if (span - of("frozen") < forMs * 1000 / 2.0) {
            return "a fault";
        } else if (of("stolen") > 0.2 * of("cores")) {
            return "a slower machine";
        } else if (of("paused") > 0.3 * span) {
            return "the collector";
        } else if (of("loops_on_disk") > 0.3 * span) {
            return "its disk";
        } else if (of("idle", "idle_on_disk") < 0.2 * of("cores") || of("busiest") > 0.8 * span) {
            return "more work";
        }
        return of("logs_on_disk") > 0.5 * span ? "its disk" : "waiting for others";
    }

    /** The cells of {@link #COLUMNS}. The first ten are shares of the cores' time, and the others of the node's. */
    String cells() {
        double others = of("cores") - of(OWN.toArray(String[]::new)) - of("stolen", "idle_on_disk", "idle");
        Stream<Double> ofCores = Stream.of(
                        of("workers"),
                        of("results", "control", "rest"),
                        of("network"),
                        of("log"),
                        of("compiler"),
                        of("collector"),
                        Math.max(0, others),
                        of("stolen"),
                        of("idle_on_disk"),
                        of("idle"))
                .map(part -> part / of("cores"));
        Stream<Double> ofNode =
                Stream.of(of("queued"), of("loops_on_disk"), of("paused")).map(part -> part / span());
        return Stream.concat(ofCores, ofNode)
                .map(share -> share.isNaN() ? "" : String.format(Locale.ROOT, "%.0f", 100 * share))
                .collect(Collectors.joining(" | "));
    }

    private double of(String... names) {
        return Stream.of(names)
                .mapToDouble(name -> micros.getOrDefault(name, 0.0))
                .sum();
    }
}
