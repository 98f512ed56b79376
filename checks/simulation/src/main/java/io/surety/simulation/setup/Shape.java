package io.surety.simulation.setup;

/** The queries that scenarios run: Voltline's, and one that lists what was counted. */
public enum Shape {
    /** Each plug's readings in each second. Up to three of them can be told from their count, sum, least and greatest. */
    LEDGER(2, """
            SELECT home, plug, COUNT(*) AS readings, SUM(load) AS total, MIN(load) AS lowest, MAX(load) AS highest
            FROM $rows GROUP BY window_end, home, plug"""),
    OUTLIERS(1, """
            WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM $rows GROUP BY window_end, home, plug),
                 fleet AS (SELECT window_end, MEDIAN(load) AS fleet_median FROM $fleet GROUP BY window_end)
            SELECT home, COUNT(*) FILTER (WHERE m > fleet_median) AS above, COUNT(*) AS plugs
            FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home"""),
    FLEET(0, "SELECT MEDIAN(load) AS fleet_median, COUNT(*) AS readings FROM $fleet GROUP BY window_end"),
    /** Quantiles alone, so it may answer before a slide closes. */
    QUANTILES(0, """
            SELECT MEDIAN(load) AS fleet_median, PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY load) AS p90
            FROM $fleet GROUP BY window_end""");

    private final int keyColumns;
    private final String template;

    Shape(int keyColumns, String template) {
        this.keyColumns = keyColumns;
        this.template = template;
    }

    public int keyColumns() {
        return keyColumns;
    }

    String sql(int slideSeconds, int offsetSeconds, int rowSeconds, int fleetSeconds) {
        return template.replace("$rows", hop(slideSeconds, rowSeconds, offsetSeconds))
                .replace("$fleet", hop(slideSeconds, fleetSeconds, offsetSeconds));
    }

    private static String hop(int slideSeconds, int seconds, int offsetSeconds) {
        return "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND, INTERVAL '%d' SECOND)"
                .formatted(slideSeconds, seconds, offsetSeconds);
    }
}
