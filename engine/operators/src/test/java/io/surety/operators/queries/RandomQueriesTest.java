package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Random queries over random streams must agree with DuckDB. Set -Dqueries.seeds for a longer search. */
class RandomQueriesTest {
    private static final int QUERIES_PER_SEED = 20;
    private static final String FAILED = "failed";
    // A base slide lies in between.
    private static final long ORIGIN = 1_800_000_000 - 20;
    private static final long LAST = ORIGIN + 56;
    private static final List<String> SITES = List.of("a", "b", "cc", "q\"", "Zürich");

    private static final ObjectReader EXACT =
            Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("queries.seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void agreeWithDuckDb(long seed) throws SQLException {
        SplittableRandom random = new SplittableRandom(seed);
        List<Reading> readings = readings(random);
        int withRows = 0;
        try (DuckDb duckDb = new DuckDb(readings, ORIGIN, LAST)) {
            for (int round = 0; round < QUERIES_PER_SEED; round++) {
                RandomQuery query = new RandomQuery(random);
                try {
                    Map<Long, List<List<Object>>> expected = duckDb.query(query.duckDb());
                    withRows += expected.isEmpty() ? 0 : 1;
                    LocalRun run =
                            new LocalRun(Reading.plan(query.surety()), readings, random.nextInt(1, 5), ORIGIN, LAST);
                    checkWholeResults(query, run, expected);
                    checkChanges(query, run, expected, random);
                    TaskDefinition task = Reading.task(query.surety());
                    if (!task.upstream().equals(Upstream.NONE)) {
                        checkWholeResults(
                                query, new LocalRun(task.plan(), task.upstream(), readings, 3, ORIGIN, LAST), expected);
                    }
                } catch (RuntimeException | AssertionError | SQLException failure) {
                    throw new AssertionError("seed " + seed + ": " + failure + "\n" + query.surety(), failure);
                }
            }
        }
        assertThat(withRows).as("queries that had rows").isGreaterThan(QUERIES_PER_SEED / 3);
    }

    /** Levels of 0 cannot be computed here. A result that does not fail must not depend on what they would have been. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noAnswerRestsOnAValueThatFailed(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Reading> readings = readings(random).stream()
                .filter(reading -> reading.level() != 0 || random.nextInt(8) == 0)
                .toList();
        for (int round = 0; round < QUERIES_PER_SEED; round++) {
            String sql = new RandomQuery(random).surety();
            List<String> failing = rowsWith(sql, "(level * level / level)", readings, 3);
            assertThat(rowsWith(sql, "(level * level / level)", readings, 1))
                    .as(sql)
                    .isEqualTo(failing);
            for (int other : new int[] {-3, 5}) {
                List<String> sound = rowsWith(sql, "COALESCE(NULLIF(level, 0), " + other + ")", readings, 3);
                IntStream.range(0, sound.size())
                        .forEach(index -> assertThat(failing.get(index)).as(sql).isIn(FAILED, sound.get(index)));
            }
        }
    }

    private static List<String> rowsWith(String sql, String level, List<Reading> readings, int partitions) {
        LocalRun run = new LocalRun(Reading.plan(sql.replace("level", level)), readings, partitions, ORIGIN, LAST);
        LocalRun.Subscriber subscriber = run.new Subscriber(ORIGIN, List.of());
        List<String> results = new ArrayList<>();
        for (long end : run.windowEnds()) {
            try {
                subscriber.settle(end);
                results.add(rows(EXACT.readTree(subscriber.write(false)).get("rows")).stream()
                        .map(Object::toString)
                        .sorted()
                        .toList()
                        .toString());
            } catch (SuretyException failed) {
                results.add(FAILED);
            }
        }
        return results;
    }

    private static void checkWholeResults(RandomQuery query, LocalRun run, Map<Long, List<List<Object>>> expected) {
        LocalRun.Subscriber subscriber = run.new Subscriber(ORIGIN, List.of());
        for (long end : run.windowEnds()) {
            boolean hasRows = subscriber.settle(end);
            List<List<Object>> rows =
                    rows(EXACT.readTree(subscriber.write(false)).get("rows"));
            assertSameRows(query, end, rows, expected);
            assertThat(hasRows).isNotEqualTo(rows.isEmpty());
        }
    }

    /** A subscriber who joins late, and is told only some of the results, as changes. */
    private static void checkChanges(
            RandomQuery query, LocalRun run, Map<Long, List<List<Object>>> expected, SplittableRandom random) {
        List<Long> ends = run.windowEnds();
        ends = ends.subList(random.nextInt(ends.size() / 2), ends.size());
        LocalRun.Subscriber subscriber = run.new Subscriber(ends.getFirst(), List.of());
        Map<List<Object>, List<Object>> known = new HashMap<>();
        for (long end : ends) {
            subscriber.settle(end);
            if (random.nextInt(3) > 0) {
                JsonNode line = EXACT.readTree(subscriber.write(true));
                rows(line.get("removed"))
                        .forEach(key -> assertThat(known.remove(key)).isNotNull());
                rows(line.get("rows"))
                        .forEach(row -> assertThat(known.put(row.subList(0, query.keyCount()), row))
                                .isNotEqualTo(row));
                assertSameRows(query, end, List.copyOf(known.values()), expected);
            }
        }
    }

    private static void assertSameRows(
            RandomQuery query, long end, List<List<Object>> rows, Map<Long, List<List<Object>>> all) {
        List<List<Object>> expected = all.getOrDefault(end, List.of());
        boolean same = rows.size() == expected.size()
                && expected.stream().allMatch(wanted -> rows.stream().anyMatch(row -> agree(query, row, wanted)));
        assertThat(same).as("at %d, got %s but wanted %s", end, rows, expected).isTrue();
    }

    private static boolean agree(RandomQuery query, List<Object> row, List<Object> wanted) {
        return IntStream.range(0, wanted.size())
                .allMatch(column -> Objects.equals(row.get(column), wanted.get(column))
                        || (query.isRough(column) && isClose(row.get(column), wanted.get(column))));
    }

    /** Allows for a quotient's six decimal places, where DuckDB gives a double, and for the last bits of a large sum. */
    private static boolean isClose(Object value, Object wanted) {
        return value instanceof BigDecimal got
                && wanted instanceof BigDecimal number
                && Math.abs(got.subtract(number).doubleValue()) <= Math.max(6e-7, 4 * Math.ulp(number.doubleValue()));
    }

    private static List<List<Object>> rows(JsonNode array) {
        return array.valueStream()
                .map(row -> row.valueStream().map(RandomQueriesTest::value).toList())
                .toList();
    }

    private static Object value(JsonNode cell) {
        return cell.isNumber() ? cell.decimalValue().stripTrailingZeros() : Json.MAPPER.treeToValue(cell, Object.class);
    }

    /** Busy, sparse and silent spells, with many ties. */
    private static List<Reading> readings(SplittableRandom random) {
        List<Reading> readings = new ArrayList<>();
        int spread = new int[] {3, 40, 400}[random.nextInt(3)];
        int perSecond = 20;
        for (long second = ORIGIN; second < LAST - 14; second++) {
            perSecond = random.nextInt(5) == 0 ? new int[] {0, 1, 8, 30}[random.nextInt(4)] : perSecond;
            for (int index = 0; index < perSecond; index++) {
                readings.add(new Reading(
                        second * 1000 + index * 33L,
                        SITES.get(random.nextInt(SITES.size())),
                        random.nextInt(-1, 2),
                        random.nextInt(3),
                        random.nextInt(4) == 0 ? 0 : random.nextInt(-spread, 2 * spread) * (400L / spread),
                        random.nextInt(-2, 5)));
            }
        }
        return readings;
    }
}
