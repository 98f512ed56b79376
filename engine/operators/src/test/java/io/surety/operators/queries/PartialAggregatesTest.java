package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.TaskDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Folding readings before a shuffle must change no row and no failure. Merged plans are held against DuckDB elsewhere. */
class PartialAggregatesTest {

    private static final long LAST = 24;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            COUNT(*), MIN(level), MAX(level), MAX(ts)     | TRUE            |
            AVG(level), SUM(CAST(level AS DOUBLE))        | site <> 'b'     |
            SUM(load) FILTER (WHERE level = 0), AVG(load) | TRUE            |
            SUM(level)                                    | TRUE            | too large
            COUNT(level * level)                          | TRUE            | too large
            MIN(7 / level), AVG(7 / level)                | TRUE            | division by zero
            MIN(7 / level)                                | level <> 0      |
            COUNT(*)                                      | 7 / level > 1   | division by zero
            """)
    void givesWhatMergingGives(String aggregates, String where, String failure) {
        String sql = query(aggregates, where);
        TaskDefinition task = Reading.task(sql);
        List<Reading> readings = readings(40);

        LocalRun run = new LocalRun(task.plan(), task.upstream(), readings, 3, 0, LAST);
        List<String> shuffled = resultsOf(run);

        assertThat(task.plan().gathersAcrossPartitions()).isFalse();
        assertThat(shuffled).isEqualTo(resultsOf(new LocalRun(Reading.plan(sql), readings, 2, 0, LAST)));
        assertThat(Arrays.stream(run.shuffled().longs(task.plan().weightColumn()))
                        .sum())
                .isEqualTo(readings.size());
        assertThat(shuffled.getLast()).startsWith("[[");
        assertThat(shuffled.stream().anyMatch(result -> result.contains(failure == null ? "failed" : failure)))
                .isEqualTo(failure != null);
    }

    @Test
    void aGroupWithHalfTheLoadSendsNoMoreThanAnother() {
        TaskDefinition task = Reading.task(query("SUM(load), COUNT(*)", "TRUE"));

        LocalRun run = new LocalRun(task.plan(), task.upstream(), readings(900), 1, 0, LAST);

        assertThat(run.shuffled().size()).isEqualTo(LAST * 5);
    }

    private static String query(String aggregates, String where) {
        return "SELECT device, " + aggregates
                + " FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND) WHERE " + where
                + " GROUP BY window_end, device";
    }

    /** Device 0 of five has half of them. Second 5 has levels of 0, and seconds 12 and 13 huge ones of opposite signs. */
    private static List<Reading> readings(int perSecond) {
        SplittableRandom random = new SplittableRandom(1);
        List<Reading> readings = new ArrayList<>();
        for (int second = 0; second < LAST; second++) {
            for (int index = 0; index < perSecond; index++) {
                long level = switch (index % 3 == 0 ? second : 0) {
                    case 5 -> 0;
                    case 12 -> Long.MAX_VALUE;
                    case 13 -> Long.MIN_VALUE;
                    default -> random.nextInt(1, 9);
                };
                readings.add(new Reading(
                        second * 1000L + index,
                        List.of("a", "b", "c", "d").get(random.nextInt(4)),
                        0,
                        index % 2 * random.nextLong(1, 5),
                        random.nextInt(-500, 500),
                        level));
            }
        }
        return readings;
    }

    private static List<String> resultsOf(LocalRun run) {
        LocalRun.Subscriber subscriber = run.new Subscriber(0, List.of());
        List<String> results = new ArrayList<>();
        for (long end : run.windowEnds()) {
            try {
                subscriber.settle(end);
                results.add(Json.MAPPER
                        .readTree(subscriber.write(false))
                        .get("rows")
                        .valueStream()
                        .map(Object::toString)
                        .sorted()
                        .toList()
                        .toString());
            } catch (SuretyException failed) {
                results.add(failed.detail());
            }
        }
        return results;
    }
}
