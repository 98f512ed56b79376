package io.surety.simulation;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.averagingLong;
import static java.util.stream.Collectors.groupingBy;

import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The shapes of the example tasks, with short windows, each beside its plain recomputation. */
enum MixedQuery {
    PLUG_QUANTILES("SELECT home, plug, MEDIAN(load) AS m, PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY load) AS p90 "
            + "FROM $hop GROUP BY window_end, home, plug"),
    TYPICAL_PLUG("WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM $hop "
            + "GROUP BY window_end, home, plug) SELECT MEDIAN(m) AS typical, COUNT(*) AS plugs FROM plugs "
            + "GROUP BY window_end"),
    TOP_HOMES("SELECT home, AVG(load) AS mean FROM $hop GROUP BY window_end, home ORDER BY mean DESC LIMIT 3"),
    TUMBLING_AVERAGES("SELECT home, AVG(load) AS mean FROM $tumble GROUP BY window_end, home"),
    SILENT_PLUGS("SELECT home, plug, MAX(ts) AS last_seen FROM $hop GROUP BY window_end, home, plug "
            + "HAVING MAX(ts) < window_end - INTERVAL '5' SECOND"),
    MEDIAN_WHILE_ON("SELECT MEDIAN(load) AS median_on FROM $hop WHERE load > 0 GROUP BY window_end");

    private static final int HOP_SECONDS = 30;
    private static final int TUMBLE_SECONDS = 10;

    private final String template;

    MixedQuery(String template) {
        this.template = template;
    }

    String task() {
        return name().toLowerCase(Locale.ROOT);
    }

    String sql() {
        String source = "TABLE readings, DESCRIPTOR(ts), INTERVAL ";
        return template.replace("$hop", "HOP(" + source + "'1' SECOND, INTERVAL '" + HOP_SECONDS + "' SECOND)")
                .replace("$tumble", "TUMBLE(" + source + "'" + TUMBLE_SECONDS + "' SECOND)");
    }

    int slideSeconds() {
        return this == TUMBLING_AVERAGES ? TUMBLE_SECONDS : 1;
    }

    /** A result's rows, in any order. Every number here fits a double exactly. */
    List<List<Double>> recompute(StreamModel model, long windowEnd) {
        Window window = model.window(windowEnd, this == TUMBLING_AVERAGES ? TUMBLE_SECONDS : HOP_SECONDS);
        Stream<List<Double>> rows = switch (this) {
            case PLUG_QUANTILES ->
                plugs(window)
                        .map(plug -> row(
                                key(plug, 0),
                                key(plug, 1),
                                plug.median().orElseThrow(),
                                plug.quantile(0.9).orElseThrow()));
            case TYPICAL_PLUG -> {
                long[] medians = plugs(window)
                        .mapToLong(plug -> plug.median().orElseThrow())
                        .sorted()
                        .toArray();
                yield Stream.of(row(medians[(medians.length - 1) / 2], medians.length));
            }
            case TOP_HOMES ->
                averages(window).sorted(comparing(row -> -row.get(1))).limit(3);
            case TUMBLING_AVERAGES -> averages(window);
            case SILENT_PLUGS ->
                plugs(window)
                        .map(plug -> row(key(plug, 0), key(plug, 1), lastSecond(plug)))
                        .filter(row -> row.get(2) < windowEnd - 5);
            case MEDIAN_WHILE_ON -> {
                Window on = new Window(window.readings().stream()
                        .filter(reading -> reading.value() > 0)
                        .toList());
                yield Stream.of(row(on.median().orElseThrow()));
            }
        };
        return rows.toList();
    }

    private static Stream<Window> plugs(Window window) {
        return window.byKey().values().stream();
    }

    private static Stream<List<Double>> averages(Window window) {
        return window.readings().stream()
                .collect(groupingBy(reading -> (Long) reading.key().getFirst(), averagingLong(Reading::value)))
                .entrySet()
                .stream()
                .map(home -> row(home.getKey(), home.getValue()));
    }

    private static long key(Window plug, int column) {
        return (Long) plug.readings().getFirst().key().get(column);
    }

    private static long lastSecond(Window plug) {
        return plug.readings().stream().mapToLong(Reading::second).max().orElseThrow();
    }

    private static List<Double> row(Number... cells) {
        return Arrays.stream(cells).map(Number::doubleValue).toList();
    }
}
