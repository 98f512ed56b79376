package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Ticket;
import io.surety.protocol.SuretyException;
import io.surety.sql.ManifestCompiler;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Random queries over local days, with joins to globals, unused columns, `from` and revisions, against a brute force. Set
 * surety.plans to FIRST-LAST for other seeds.
 */
class RandomPlansTest {
    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
    private static final String DAY = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY, 'Europe/Berlin')";
    private static final int DAYS = 4;
    private static final int TASKS = 3;
    private static final Map<String, ToLongFunction<Collection<Long>>> AGGREGATES = new TreeMap<>(Map.of(
            "SUM(a)", all -> all.stream().mapToLong(a -> a).sum(),
            "MAX(a)", all -> all.stream().mapToLong(a -> a).max().orElseThrow(),
            "MIN(a)", all -> all.stream().mapToLong(a -> a).min().orElseThrow(),
            "COUNT(*)", Collection::size));
    private static final Map<String, ToLongFunction<Collection<Long>>> GLOBALS = new TreeMap<>(Map.of(
            "MEDIAN(a)",
            RandomPlansTest::median,
            "COUNT(DISTINCT a)",
            all -> all.stream().distinct().count()));

    /** Rows of window_end, home and a. Its model gives each home's a, by the number of the day. */
    private record Query(String sql, IntFunction<Map<Long, Long>> model) {}

    /** @param revisions by the first day that each makes */
    private record Task(int from, NavigableMap<Integer, Query> revisions) {}

    private final List<Task> tasks = new ArrayList<>();
    private Grid grid;
    private Random random;
    private int revisions = 1;

    static LongStream seeds() {
        return Seeds.of("surety.plans", "1-4");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void tasksAndOneOffQueriesAreRight(long seed) {
        grid = new Grid(seed, 3);
        random = new Random(new SplittableRandom(seed).nextLong());
        grid.declare("clock: manual, ahead: 2d, retain: 30d, partitions: 1");
        List<String> declared = new ArrayList<>();
        for (int number = 0; number < TASKS; number++) {
            int from = number == TASKS - 1 ? 1 + random.nextInt(DAYS - 1) : 0;
            Query query = query(2, number);
            tasks.add(new Task(from, new TreeMap<>(Map.of(0, query))));
            declared.add(manifestOf(number, query, from == 0 ? "" : ", from: " + endOf(from)));
        }
        grid.apply("tasks: {" + String.join(", ", declared) + "}");

        revise(0);
        grid.advance(endOf(-1) + 10, "readings");
        int reviseOn = 1 + random.nextInt(DAYS - 1);
        for (int day = 0; day < DAYS; day++) {
            if (day == reviseOn) {
                revise(day);
            }
            send(day);
            grid.advance(endOf(day) + 10, "readings");
        }

        for (int number = 0; number < TASKS; number++) {
            int from = tasks.get(number).from;
            Query task = task(number);
            check(
                    tasks.get(number).toString(),
                    task,
                    from,
                    grid.results("t" + number, ResultQuery.FIRST, endOf(DAYS - 1)));
        }
        Query once = query(2, TASKS - 1);
        Gateway gateway = grid.cluster.gateway(0);
        Ticket ticket = grid.simulation.await(gateway.ticket());
        var plan = ManifestCompiler.compileQuery(once.sql, grid.simulation.await(gateway.manifest()), ticket.id());
        check(
                once.sql,
                once,
                1,
                Results.readAll(
                        grid.simulation,
                        grid.simulation.await(gateway.query(plan, endOf(1), endOf(DAYS - 1), ticket))));
    }

    private void check(String what, Query query, int from, List<JsonNode> results) {
        assertThat(results.stream().map(result -> result.get("window_end").asLong()))
                .as("seed %d: %s", grid.simulation.seed(), what)
                .containsExactlyElementsOf(IntStream.range(from, DAYS)
                        .mapToObj(RandomPlansTest::endOf)
                        .toList());
        for (int day = from; day < DAYS; day++) {
            assertThat(Grid.rowsOf(results.get(day - from)).stream()
                            .collect(Collectors.toMap(row -> (Long) row.get("home"), row -> (Long) row.get("a"))))
                    .as("seed %d, day %d: %s", grid.simulation.seed(), day, what)
                    .isNotEmpty()
                    .isEqualTo(query.model.apply(day));
        }
    }

    /** From a day on, unless a reader could not follow that. */
    private void revise(int day) {
        int number = random.nextInt(TASKS - 1);
        Query query = query(2, number);
        try {
            grid.apply("tasks: {" + manifestOf(number, query, ", revision: " + ++revisions) + "}");
            tasks.get(number).revisions.put(day, query);
        } catch (SuretyException refusal) {
            assertThat(refusal.detail()).contains("cannot read both");
        }
    }

    private static String manifestOf(int number, Query query, String more) {
        return "t%d: {sql: \"%s\", contract: {ceiling: 6s}, retain: 30d%s}".formatted(number, query.sql, more);
    }

    /** @param readable how many of the tasks it may read */
    private Query query(int depth, int readable) {
        return switch (random.nextInt(depth == 0 ? 3 : 7)) {
            case 0 -> readable == 0 ? besideAGlobal() : task(random.nextInt(readable));
            case 1 -> besideAGlobal();
            case 2 -> grouped(pick(AGGREGATES));
            case 3 -> lessTheMedian(query(depth - 1, readable), query(depth - 1, readable));
            case 4 -> {
                String aggregate = pick(AGGREGATES);
                yield joined(lessTheMedian(grouped(aggregate), grouped(aggregate)), query(depth - 1, readable));
            }
            default -> joined(query(depth - 1, readable), query(depth - 1, readable));
        };
    }

    private Query task(int number) {
        return new Query(
                "SELECT window_end, home, a FROM t" + number,
                day -> tasks.get(number)
                        .revisions
                        .floorEntry(day)
                        .getValue()
                        .model
                        .apply(day));
    }

    /** Another column goes unused, and comes first or last. */
    private Query grouped(String aggregate) {
        String unused = pick(AGGREGATES).replace("(a)", "(a + 1)") + " AS unused";
        String columns = random.nextBoolean() ? aggregate + " AS a, " + unused : unused + ", " + aggregate + " AS a";
        return new Query(
                "SELECT window_end, home, a FROM (SELECT window_end, home, %s FROM %s GROUP BY window_end, home) AS x"
                        .formatted(columns, DAY),
                day -> perHome(day, AGGREGATES.get(aggregate)));
    }

    private Query besideAGlobal() {
        String aggregate = pick(AGGREGATES);
        String global = pick(GLOBALS);
        return new Query(
                ("SELECT r.window_end, home, %s + g AS a FROM %s AS r %s JOIN (SELECT window_end, %s AS g FROM %2$s GROUP BY"
                                + " window_end) AS f ON r.window_end = f.window_end GROUP BY r.window_end, home, g")
                        .formatted(aggregate, DAY, random.nextInt(3) > 0 ? "LEFT" : "", global),
                day -> {
                    long g = GLOBALS.get(global)
                            .applyAsLong(readingsOf(day).stream()
                                    .map(row -> (Long) row.get("a"))
                                    .toList());
                    return perHome(day, all -> AGGREGATES.get(aggregate).applyAsLong(all) + g);
                });
    }

    private Query lessTheMedian(Query rows, Query others) {
        return new Query(
                ("SELECT x.window_end, home, a - g AS a FROM (%s) AS x JOIN (SELECT window_end, MEDIAN(a) AS g FROM (%s) AS z"
                                + " GROUP BY window_end) AS y ON x.window_end = y.window_end")
                        .formatted(rows.sql, others.sql),
                day -> {
                    long g = median(others.model.apply(day).values());
                    return combined(rows.model.apply(day), rows.model.apply(day), (a, _) -> a - g);
                });
    }

    private Query joined(Query left, Query right) {
        return new Query(
                ("SELECT x.window_end, x.home, x.a + 2 * y.a AS a FROM (%s) AS x JOIN (%s) AS y"
                                + " ON x.window_end = y.window_end AND x.home = y.home")
                        .formatted(left.sql, right.sql),
                day -> combined(left.model.apply(day), right.model.apply(day), (x, y) -> x + 2 * y));
    }

    private static Map<Long, Long> combined(Map<Long, Long> left, Map<Long, Long> right, LongBinaryOperator how) {
        return left.keySet().stream()
                .collect(Collectors.toMap(home -> home, home -> how.applyAsLong(left.get(home), right.get(home))));
    }

    private Map<Long, Long> perHome(int day, ToLongFunction<Collection<Long>> aggregate) {
        return readingsOf(day).stream()
                .collect(Collectors.groupingBy(
                        row -> (Long) row.get("home"),
                        Collectors.collectingAndThen(
                                Collectors.mapping(row -> (Long) row.get("a"), Collectors.toList()),
                                aggregate::applyAsLong)));
    }

    private List<Map<String, Object>> readingsOf(int day) {
        return grid.streams.get("readings").stream()
                .filter(row ->
                        (Long) row.get("ts") / 1000 >= endOf(day - 1) && (Long) row.get("ts") / 1000 < endOf(day))
                .toList();
    }

    private void send(int day) {
        grid.send(
                "readings",
                LongStream.range(0, 12)
                        .mapToObj(row -> Map.<String, Object>of(
                                "ts",
                                (endOf(day) - 1 - 30_000L * random.nextInt(3)) * 1000,
                                "home",
                                row % 3,
                                "plug",
                                row,
                                "a",
                                random.nextLong(100, 1_000)))
                        .toList());
        grid.run(2);
    }

    /** The second day has 23 hours. */
    private static long endOf(int day) {
        return LocalDate.of(2024, 3, 31).plusDays(day).atStartOfDay(ZONE).toEpochSecond();
    }

    private static long median(Collection<Long> values) {
        return values.stream().sorted().toList().get((values.size() - 1) / 2);
    }

    private String pick(Map<String, ?> choices) {
        return List.copyOf(choices.keySet()).get(random.nextInt(choices.size()));
    }
}
