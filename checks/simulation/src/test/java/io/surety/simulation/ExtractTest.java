package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.reference.QueryModel;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** EXTRACT over readings, rows and window ends, through changes of the clocks. */
class ExtractTest {
    private static final String HOURS = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' HOUR)";
    private static final Map<String, ChronoField> PARTS = new TreeMap<>(Map.of(
            "MINUTE",
            ChronoField.MINUTE_OF_HOUR,
            "HOUR",
            ChronoField.HOUR_OF_DAY,
            "ISODOW",
            ChronoField.DAY_OF_WEEK,
            "DAY",
            ChronoField.DAY_OF_MONTH,
            "MONTH",
            ChronoField.MONTH_OF_YEAR,
            "YEAR",
            ChronoField.YEAR));

    private final Grid grid = new Grid(1, 3);

    @ParameterizedTest
    @CsvSource({
        "Europe/Berlin, 2024-03-30T22:00:00Z",
        "Europe/Berlin, 2024-10-26T22:00:00Z",
        "Australia/Lord_Howe, 2023-09-30T12:00:00Z",
        "America/Sao_Paulo, 2018-11-04T00:00:00Z",
        "Asia/Kolkata, 1969-12-31T16:00:00Z"
    })
    void itAgreesWithTheJdk(ZoneId zone, Instant from) {
        String at = " AT TIME ZONE '" + zone + "')";
        grid.declare("clock: manual, ahead: 1d");
        task(
                "sums",
                "SELECT "
                        + PARTS.keySet().stream()
                                .map(part -> "SUM(a * EXTRACT(%s FROM ts%s) AS of_%1$s".formatted(part, at))
                                .collect(Collectors.joining(", "))
                        + " FROM " + HOURS + " GROUP BY window_end");
        task(
                "by_hour",
                "SELECT home, EXTRACT(HOUR FROM ts%s AS h, SUM(a) AS a FROM %s WHERE EXTRACT(MINUTE FROM ts%1$s < 45 GROUP BY window_end, home, EXTRACT(HOUR FROM ts%1$s"
                        .formatted(at, HOURS));
        task(
                "of_rows",
                "SELECT EXTRACT(HOUR FROM window_end%s AS h, extract(day from (window_end - INTERVAL '1' HOUR) at time zone '%s') AS before, EXTRACT(HOUR FROM window_time) AS utc FROM sums"
                        .formatted(at, zone));
        long start = from.getEpochSecond();
        grid.advance(start, "readings");
        LongStream.range(0, 30).forEach(step -> grid.sendAt((start + step * 600) * 1000));
        grid.run(3);
        grid.advance(start + 6 * 3_600, "readings");

        QueryModel hours = QueryModel.hop(grid.streams.get("readings"), 3_600, 3_600);
        for (long end = start + 3_600; end <= start + 5 * 3_600; end += 3_600) {
            Map<String, Object> sums = new HashMap<>();
            Map<List<Object>, Long> byHour = new HashMap<>();
            for (Map<String, Object> reading : hours.at(end)) {
                ZonedDateTime time =
                        Instant.ofEpochMilli((Long) reading.get("ts")).atZone(zone);
                long a = (Long) reading.get("a");
                PARTS.forEach((part, field) ->
                        sums.merge("of_" + part, a * time.get(field), (one, other) -> (Long) one + (Long) other));
                if (time.getMinute() < 45) {
                    byHour.merge(List.of(reading.get("home"), (long) time.getHour()), a, Long::sum);
                }
            }
            assertThat(rowsOf("sums", end)).containsExactly(sums);
            assertThat(rowsOf("by_hour", end).stream()
                            .collect(Collectors.toMap(
                                    row -> List.of(row.get("home"), row.get("h")), row -> row.get("a"))))
                    .isEqualTo(byHour);
            ZonedDateTime time = Instant.ofEpochSecond(end).atZone(zone);
            assertThat(rowsOf("of_rows", end))
                    .containsExactly(Map.of(
                            "h",
                            (long) time.getHour(),
                            "before",
                            (long) time.minusHours(1).getDayOfMonth(),
                            "utc",
                            (long) Math.floorMod(end / 3_600 - 1, 24)));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "EXTRACT(HOUR FROM ts AT TIME ZONE 'Mars/Olympus')|column 46: there is no time zone",
                "EXTRACT(HOUR FROM ts AT TIME ZONE 'UTC+2')|name a place",
                "EXTRACT(HOUR FROM ts AT TIME ZONE home)|a time zone is a constant",
                "EXTRACT(WEEK FROM ts)|EXTRACT takes MINUTE, HOUR, ISODOW",
                "EXTRACT(HOUR FROM a)|BIGINT cannot be converted to TIMESTAMP",
                "ts AT TIME ZONE 'UTC'|supported only as EXTRACT",
                "EXTRACT(HOUR FROM ts + INTERVAL '1' HOUR AT TIME ZONE 'UTC')|in parentheses"
            })
    void theRestIsRefused(String term, String reason) {
        grid.declare("clock: manual");
        assertThatThrownBy(() -> task("t", "SELECT MAX(" + term + ") FROM " + HOURS + " GROUP BY window_end"))
                .hasMessageContaining(reason);
    }

    private void task(String name, String sql) {
        grid.apply("tasks: {%s: {sql: \"%s\", contract: {ceiling: 6s}, retain: 1d}}".formatted(name, sql));
    }

    private List<Map<String, Object>> rowsOf(String task, long end) {
        return Grid.rowsOf(grid.results(task, end, end).getFirst());
    }
}
