package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus.TaskStatus;
import io.surety.api.ResultQuery;
import io.surety.reference.QueryModel;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Local days and months against a brute force, with readings on both sides of each midnight. */
class LocalWindowsTest {
    private static final String[] CLOCKS = {"readings", "meters", "homes", "feeders"};
    private static final String PARTS =
            "SUM(a) AS total, COUNT(*) AS n, MIN(a) AS least, MAX(a) AS most, AVG(a) AS d, SUM(a) FILTER (WHERE EXTRACT(HOUR FROM ts AT TIME ZONE '$Z') < 6) AS night";
    private static final String SERIES =
            "SELECT home, plug, ARG_MIN(a, ts) AS early, ARG_MAX(a, ts) AS late, CAST(1000 * INTEGRAL(a, INTERVAL '2' SECOND) AS BIGINT) AS used FROM $M GROUP BY window_end, home, plug";

    private static final Comparator<Map<String, Object>> BY_TIME = Comparator.comparing(row -> (Long) row.get("ts"));

    private record Checked(ChronoUnit unit, QueryModel model) {}

    private final Map<String, Checked> tasks = new LinkedHashMap<>();
    private Grid grid = new Grid(1, 3);
    private ZoneId zone = ZoneId.of("Europe/Berlin");

    /** A day of 23 hours, one of 25, a zone on the half hour, a change of half an hour, a skipped midnight and a repeated one. */
    static Stream<Arguments> changes() {
        List<String> all = List.of(
                "Europe/Berlin 2024-03-30",
                "Europe/Berlin 2021-10-30",
                "Asia/Kolkata 2024-02-28",
                "Australia/Lord_Howe 2023-09-29",
                "America/Asuncion 2023-09-29",
                "America/Havana 2020-10-30");
        return Seeds.of("surety.calendars", "0-5")
                .mapToObj(seed -> Arguments.of(seed, all.get((int) (seed % all.size()))));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void throughFaultsSplitsAndARestore(long seed, String change) {
        grid = new Grid(seed, 3);
        zone = ZoneId.of(change.split(" ", -1)[0]);
        LocalDate first = LocalDate.parse(change.split(" ", -1)[1]);
        grid.declare("clock: manual, ahead: 2d, partitions: 2");
        List<Runnable> kinds = new ArrayList<>(List.of(
                this::ofHomes, this::ofTheFleet, this::ofFeeders, this::ofMedians, this::ofSeries, this::ofTasks));
        kinds.get((int) (seed % kinds.size())).run();
        kinds.get((int) ((seed + 1 + seed / kinds.size() % (kinds.size() - 1)) % kinds.size()))
                .run();

        Random random = new Random(seed);
        int splitOn = random.nextInt(4);
        grid.advance(startOf(first) - 10, CLOCKS);
        for (int day = 0; day < 4; day++) {
            long start = startOf(first.plusDays(day));
            long end = startOf(first.plusDays(day + 1L));
            LongStream.of(start, start + 2 + random.nextInt(20_000), start + 30_000 + random.nextInt(50_000), end - 1)
                    .forEach(second -> grid.sendAt(second * 1000));
            grid.run(2);
            if (day == splitOn) {
                grid.declare("clock: manual, ahead: 2d, partitions: 3");
            }
            grid.advance(start + random.nextLong(end - start), CLOCKS);
            if (day == 2 && seed % 2 == 0) {
                grid.restore(0);
            } else {
                grid.upset(random.nextInt(3), random.nextInt(4), 2);
            }
            grid.advance(end, CLOCKS);
        }
        grid.advance(startOf(first.plusDays(4)) + 10, CLOCKS);
        check(first, first.plusDays(4));
    }

    @Test
    void aFailureSpoilsOnlyItsOwnDayAndADayCanBeRevised() {
        grid.declare("clock: manual, ahead: 5d");
        String sql =
                "SELECT home, SUM(100 / CASE WHEN EXTRACT(DAY FROM ts AT TIME ZONE '$Z') = 30 THEN 0 ELSE %d END) AS a, TIMESTAMPDIFF(HOUR, window_start, window_end) AS hours FROM $D GROUP BY window_start, window_end, home";
        task("t", sql.formatted(1), "");
        LocalDate first = LocalDate.parse("2024-03-30");
        grid.steady = true;
        grid.advance(startOf(first), CLOCKS);
        LongStream.of(1, 2, 3).forEach(day -> grid.sendAt((startOf(first.plusDays(day)) - 1) * 1000));
        grid.run(2);
        grid.advance(startOf(first.plusDays(2)) + 10, CLOCKS);
        task("t", sql.formatted(2), ", revision: 2");
        grid.advance(startOf(first.plusDays(3)) + 10, CLOCKS);

        assertThatThrownBy(() -> grid.results("t", startOf(first.plusDays(1)), startOf(first.plusDays(1))))
                .hasMessageContaining("division by zero");
        assertThat(grid.results("t", startOf(first.plusDays(2)), startOf(first.plusDays(3))))
                .map(result -> result.get("revision") + " " + result.at("/rows/0"))
                .containsExactly("1 [0,200,23]", "2 [0,100,24]");
    }

    @Test
    void aTaskThatComesLaterAnswersFromRetainedReadings() {
        LocalDate first = LocalDate.parse("2024-10-01");
        loadHistory(first, 26, 30);
        grid.advance(startOf(first.plusMonths(1)) + 10, CLOCKS);
        String sql = "SELECT home, " + PARTS + " FROM $M GROUP BY window_end, home";
        task("month", sql, ", from: " + startOf(first.plusMonths(1)));
        tasks.put(
                "month",
                new Checked(ChronoUnit.MONTHS, readings(ChronoUnit.MONTHS).groupBy(List.of("home"), this::partsOf)));
        check(first.plusDays(1), first.plusMonths(1));
        assertThat(grid.cluster.status(0).tasks().getFirst().inputs())
                .filteredOn(input -> input.kind().equals("task"))
                .hasSize(2);
    }

    @Test
    void aLiveMonthThatHasBegunIsAnsweredInFull() {
        LocalDate first = LocalDate.parse("2027-01-01");
        loadHistory(first, 3, 12);
        grid.declare("ahead: 1d, retain: 40d");
        grid.run(20);
        ofHomes();
        assertThat(grid.cluster.status(0).tasks())
                .map(TaskStatus::first)
                .containsExactly(startOf(first.plusDays(15)), startOf(first.plusMonths(1)));
        grid.run(20);
        grid.stopAll(
                (int) (startOf(first.plusMonths(1)) - 20 - grid.simulation.nowMs() / 1000), Grid.Return.SAME_DISKS);
        grid.sendAt(grid.simulation.nowMs());
        grid.run(40);
        check(first.plusDays(15), first.plusMonths(1));
    }

    @Test
    void lostTimeIsLabelledOnlyInItsOwnDay() {
        LocalDate first = LocalDate.parse("2027-02-01");
        long end = startOf(first);
        grid.cluster.awaitServing();
        grid.stopAll((int) (end - 70 - grid.simulation.nowMs() / 1000), Grid.Return.SAME_DISKS);
        grid.declare("partitions: 2");
        task("t", "SELECT home, SUM(a) AS a FROM $D GROUP BY window_end, home", "");
        grid.run(10);
        grid.restore(5);
        grid.run(70);
        grid.stopAll(86_400, Grid.Return.SAME_DISKS);
        grid.run(10);
        assertThat(grid.results("t", end, end + 86_400))
                .map(result -> result.get("quality").has("gap"))
                .containsExactly(true, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", retain: 1d"})
    void aPriceThatChangesInTheMiddleOfAMonthHoldsForThatMonth(String retain) {
        LocalDate first = LocalDate.parse("2024-10-01");
        String sql = "SELECT home, %d * COUNT(*) AS a FROM $M GROUP BY window_end, home";
        grid.declare("clock: manual, ahead: 1d" + retain);
        task("t", sql.formatted(1), "");
        grid.steady = true;
        grid.advance(startOf(first.minusMonths(3)), CLOCKS);
        for (long day : List.of(0, 9, 20)) {
            grid.advance(startOf(first.plusDays(day)), CLOCKS);
            grid.sendAt(startOf(first.plusDays(day)) * 1000);
            grid.run(10);
        }
        task("t", sql.formatted(7), ", revision: 2");
        long end = startOf(first.plusMonths(1));
        grid.advance(end + 10, CLOCKS);
        assertThat(grid.results("t", startOf(first), end))
                .map(result -> result.get("revision") + " " + result.at("/rows/0"))
                .containsExactly("1 ", "2 [0,42]");
    }

    /** The stream is far older than what it retains. */
    private void loadHistory(LocalDate first, long... moreDays) {
        grid.declare("clock: manual, ahead: 1d, retain: 40d");
        grid.advance(startOf(first.minusYears(1)), CLOCKS);
        LongStream.concat(LongStream.of(-1, 0), LongStream.of(moreDays))
                .map(day -> startOf(first.plusDays(day)))
                .forEach(second -> {
                    grid.advance(second, CLOCKS);
                    grid.sendAt(second * 1000);
                    grid.run(4);
                });
    }

    /** The month's last seconds are held for a backlog, or the controller is lost in them. One task is added late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liveAcrossTheEndOfAMonth(boolean held) {
        LocalDate first = LocalDate.parse("2027-02-01");
        long end = startOf(first);
        grid.cluster.awaitServing();
        grid.stopAll((int) (end - 45 - grid.simulation.nowMs() / 1000), Grid.Return.SAME_DISKS);
        grid.declare("partitions: 2, retain: 40d");
        grid.apply(
                "streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], time: ts, lateness: 3s, remember: 20s, partitions: 2, retain: 40d, outage: {below: 0.95, lateness: 5m}}}");
        ofHomes();
        grid.steady = true;
        grid.goLive();
        grid.run(15);
        ofTheFleet();
        ofMedians();
        grid.run((int) (end - 2 - grid.simulation.nowMs() / 1000));
        if (held) {
            grid.silent = home -> home < 12;
            grid.run(10);
            assertThat(grid.cluster.status(0).streams().getFirst().held()).isNotNull();
            grid.silent = _ -> false;
        } else {
            grid.upset(grid.cluster.indexOf(grid.cluster.status(0).controller()), 1, 10);
        }
        grid.run(10);
        check(first, first);
        assertThat(tasks.keySet())
                .allMatch(name -> grid.results(name, end, end)
                                .getFirst()
                                .at("/quality/delayed")
                                .asBoolean()
                        == held);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "SELECT MEDIAN(a) FROM $M GROUP BY window_end|a month is added up from parts",
                "SELECT SUM(a) FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '2' DAY, '$Z') GROUP BY window_end|a window in a time zone is",
                "SELECT SUM(a) FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY, INTERVAL '1' MONTH, '$Z') GROUP BY window_end|a window in a time zone is",
                "SELECT SUM(a) FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MONTH) GROUP BY window_end|'Europe/Berlin'",
                "SELECT SUM(a) FROM TUMBLE(TABLE hours, DESCRIPTOR(window_time), INTERVAL '1' DAY, 'Asia/Kolkata') GROUP BY window_end|which is no window_end of rows that come every 3600 s",
                "SELECT x.a FROM hours AS x JOIN (SELECT window_end, SUM(a) AS a FROM $D GROUP BY window_end) AS y USING (window_end)|share their ends"
            })
    void theRestIsRefused(String sql, String reason) {
        grid.declare("clock: manual");
        task(
                "hours",
                "SELECT SUM(a) AS a FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' HOUR) GROUP BY window_end",
                "");
        assertThatThrownBy(() -> task("t", sql, "")).hasMessageContaining(reason);
    }

    private void ofHomes() {
        add(
                "homes_day",
                ChronoUnit.DAYS,
                "SELECT home, " + PARTS + " FROM $D GROUP BY window_end, home",
                rows -> rows.groupBy(List.of("home"), this::partsOf));
        add(
                "homes_top",
                ChronoUnit.MONTHS,
                "SELECT home, " + PARTS + " FROM $M GROUP BY window_end, home ORDER BY AVG(a) DESC, home LIMIT 5",
                rows -> rows.groupBy(List.of("home"), this::partsOf)
                        .then(all -> all.sorted(
                                        Comparator.comparing((Map<String, Object> row) -> -(Double) row.get("d"))
                                                .thenComparing(row -> (Long) row.get("home")))
                                .limit(5)));
    }

    private void ofTheFleet() {
        add(
                "fleet_month",
                ChronoUnit.MONTHS,
                "SELECT " + PARTS + " FROM $M WHERE a > 0 GROUP BY window_end",
                rows -> rows.then(all -> all.filter(row -> (Long) row.get("a") > 0))
                        .groupBy(List.of(), this::partsOf));
        add(
                "shares",
                ChronoUnit.DAYS,
                "SELECT home, own, fleet FROM (SELECT window_end, home, SUM(a) AS own FROM $D GROUP BY window_end, home) JOIN (SELECT window_end, SUM(a) AS fleet FROM $D GROUP BY window_end) USING (window_end)",
                rows -> rows.groupBy(
                                List.of("home"),
                                group -> Map.of("own", valuesOf(group).sum()))
                        .join(
                                rows.groupBy(
                                        List.of(),
                                        group -> Map.of("fleet", valuesOf(group).sum())),
                                List.of(),
                                false,
                                _ -> true));
    }

    private void ofFeeders() {
        add(
                "feeders_month",
                ChronoUnit.MONTHS,
                "SELECT feeder, " + PARTS.replace("FROM ts", "FROM r.ts")
                        + " FROM $M AS r LEFT JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder",
                rows -> rows.joinAsOf(grid.tables.get("homes"), true, _ -> true)
                        .groupBy(List.of("feeder"), this::partsOf));
    }

    private void ofMedians() {
        Function<List<Map<String, Object>>, Map<String, Object>> ranks = group -> Map.of(
                "m",
                valuesOf(group).sorted().toArray()[(group.size() - 1) / 2],
                "kinds",
                valuesOf(group).distinct().count(),
                "most",
                valuesOf(group).max().orElseThrow());
        String selected = "MEDIAN(a) AS m, COUNT(DISTINCT a) AS kinds, MAX(a) AS most FROM $D GROUP BY window_end";
        add(
                "medians",
                ChronoUnit.DAYS,
                "SELECT home, " + selected + ", home HAVING MEDIAN(a) > 40",
                rows -> rows.groupBy(List.of("home"), ranks).then(all -> all.filter(row -> (Long) row.get("m") > 40)));
        add("fleet_median", ChronoUnit.DAYS, "SELECT " + selected, rows -> rows.groupBy(List.of(), ranks));
    }

    /** A value holds for 2 s, so one from just before a month's end counts in both. */
    private void ofSeries() {
        task("series", SERIES, "");
        List<Map<String, Object>> readings = grid.streams.get("readings");
        tasks.put(
                "series",
                new Checked(
                        ChronoUnit.MONTHS,
                        QueryModel.revised(
                                1,
                                end -> readings(ChronoUnit.MONTHS).groupBy(List.of("home", "plug"), group -> {
                                    long start = startOf(LocalDate.ofInstant(Instant.ofEpochSecond(end), zone)
                                            .minusMonths(1));
                                    List<Map<String, Object>> own = readings.stream()
                                            .filter(row -> row.get("home")
                                                            .equals(group.getFirst()
                                                                    .get("home"))
                                                    && row.get("plug")
                                                            .equals(group.getFirst()
                                                                    .get("plug")))
                                            .sorted(BY_TIME)
                                            .toList();
                                    long used = 0;
                                    for (int at = 0; at < own.size(); at++) {
                                        long from = (Long) own.get(at).get("ts");
                                        long until = Math.min(
                                                from + 2_000,
                                                at + 1 < own.size()
                                                        ? (Long) own.get(at + 1).get("ts")
                                                        : Long.MAX_VALUE);
                                        used += (Long) own.get(at).get("a")
                                                * Math.max(
                                                        0, Math.min(until, end * 1000) - Math.max(from, start * 1000));
                                    }
                                    return Map.of(
                                            "early",
                                            Collections.min(group, BY_TIME).get("a"),
                                            "late",
                                            Collections.max(group, BY_TIME).get("a"),
                                            "used",
                                            used);
                                }))));
    }

    private void ofTasks() {
        task(
                "quarters",
                "SELECT home, SUM(a) AS a FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '15' MINUTE) GROUP BY window_end, home",
                "");
        String over =
                "SELECT home, SUM(a) AS a FROM TUMBLE(TABLE %s, DESCRIPTOR(window_time), INTERVAL '1' %s, '$Z') GROUP BY window_end, home";
        UnaryOperator<QueryModel> sums = rows -> rows.groupBy(
                List.of("home"), group -> Map.of("a", valuesOf(group).sum()));
        add("days", ChronoUnit.DAYS, over.formatted("quarters", "DAY"), sums);
        add("of_days", ChronoUnit.MONTHS, over.formatted("days", "MONTH"), sums);
        add("of_quarters", ChronoUnit.MONTHS, over.formatted("quarters", "MONTH"), sums);
        task(
                "seconds",
                "SELECT home, SUM(a) AS a FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, home",
                "");
        add("of_seconds", ChronoUnit.DAYS, over.formatted("seconds", "DAY"), sums);
        add("copy", ChronoUnit.DAYS, "SELECT home, a FROM days", sums);
    }

    private Map<String, Object> partsOf(List<Map<String, Object>> group) {
        LongSummaryStatistics all = valuesOf(group).summaryStatistics();
        Map<String, Object> row = new HashMap<>(Map.of(
                "total",
                all.getSum(),
                "n",
                all.getCount(),
                "least",
                all.getMin(),
                "most",
                all.getMax(),
                "d",
                all.getAverage()));
        valuesOf(group.stream()
                        .filter(reading -> Instant.ofEpochMilli((Long) reading.get("ts"))
                                        .atZone(zone)
                                        .getHour()
                                < 6)
                        .toList())
                .reduce(Long::sum)
                .ifPresent(night -> row.put("night", night));
        return row;
    }

    private static LongStream valuesOf(List<Map<String, Object>> group) {
        return group.stream().mapToLong(row -> (Long) row.get("a"));
    }

    private void check(LocalDate first, LocalDate last) {
        tasks.forEach((name, task) -> {
            List<Long> ends = first.datesUntil(last.plusDays(1))
                    .filter(date -> task.unit == ChronoUnit.DAYS || date.getDayOfMonth() == 1)
                    .map(this::startOf)
                    .toList();
            List<JsonNode> results = grid.results(name, ResultQuery.FIRST, startOf(last));
            assertThat(results)
                    .as(name)
                    .map(result -> result.get("window_end").asLong())
                    .isEqualTo(ends);
            for (JsonNode result : results) {
                long end = result.get("window_end").asLong();
                assertThat(Grid.rowsOf(result))
                        .as("%s at %s", name, Instant.ofEpochSecond(end))
                        .containsExactlyInAnyOrderElementsOf(task.model.at(end).stream()
                                .map(row -> QueryModel.only(
                                        row.keySet().stream()
                                                .filter(column -> !column.equals(QueryModel.TIME))
                                                .toList(),
                                        row))
                                .toList());
                assertThat(result.at("/quality/level").asString()).isEqualTo("exact");
                if (name.equals("medians")) {
                    assertThat(result.get("slide_readings").asInt())
                            .isEqualTo(readings(task.unit).at(end).size());
                }
            }
            assertThat(results.getLast().get("rows")).isNotEmpty();
        });
    }

    private void add(String name, ChronoUnit unit, String sql, UnaryOperator<QueryModel> model) {
        task(name, sql, "");
        tasks.put(name, new Checked(unit, model.apply(readings(unit))));
    }

    private QueryModel readings(ChronoUnit unit) {
        return QueryModel.local(grid.streams.get("readings"), zone, unit);
    }

    private void task(String name, String sql, String more) {
        String window = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' %s, '$Z')";
        grid.apply("tasks: {%s: {sql: \"%s\", contract: {ceiling: 6s}, retain: 100d%s}}"
                .formatted(
                        name,
                        sql.replace("$D", window.formatted("DAY"))
                                .replace("$M", window.formatted("MONTH"))
                                .replace("$Z", zone.getId()),
                        more));
    }

    private long startOf(LocalDate date) {
        return date.atStartOfDay(zone).toEpochSecond();
    }
}
