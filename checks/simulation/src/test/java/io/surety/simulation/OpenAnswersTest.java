package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.protocol.SuretyException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Answers that are known to be wrong or missing: see docs/known-issues.md. */
class OpenAnswersTest {
    private static final long HOUR = 3_600;
    private static final long DAY = 24 * HOUR;

    /** Midnight in Berlin, two days before its clocks go forward. */
    private static final long START = Instant.parse("2026-03-26T23:00:00Z").getEpochSecond();

    private static final String HOURS = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' HOUR)";
    private static final String DAYS = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY, 'Europe/Berlin')";

    private final Grid grid = new Grid(1, 3);

    @Test
    @ExpectedToFail(value = "a quotient is rounded to 6 places first", withExceptions = AssertionError.class)
    void aQuotientIsRoundedOnce() {
        start("SELECT ROUND(SUM(a) / 10000000.0, 2) FROM " + HOURS + " GROUP BY window_end", "");
        send(10_049_996, START);

        assertThat(rowsAt(START + HOUR).at("/0/0").asDouble()).isEqualTo(1.00);
    }

    @Test
    @ExpectedToFail(value = "a local period's parts have 64 bits", withExceptions = SuretyException.class)
    void aLocalDaysSumMayPass64BitsIfItIsCastToDouble() {
        checkPast64Bits("SUM(CAST(a AS DOUBLE))");
    }

    @Test
    @ExpectedToFail(value = "a local period's parts have 64 bits", withExceptions = SuretyException.class)
    void soMayThatOfItsMean() {
        checkPast64Bits("AVG(a)");
    }

    private void checkPast64Bits(String aggregate) {
        start("SELECT " + aggregate + " FROM " + DAYS + " GROUP BY window_end", "");
        send(1L << 62, START, START + 1, START + 2);

        assertThat(rowsAt(START + DAY).at("/0/0").asDouble()).isGreaterThanOrEqualTo(0x1p62);
    }

    @Test
    @ExpectedToFail(value = "an empty window has no row to judge", withExceptions = AssertionError.class)
    void anAlertOnACountFiresAtZero() {
        start("SELECT COUNT(*) AS n FROM " + HOURS + " GROUP BY window_end", ", alert: {when: n < 3}");
        send(1, START, START + 1, START + 2);

        assertThat(rowsAt(START + 3 * HOUR)).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "`for` counts results with a row, and not time", withExceptions = AssertionError.class)
    void forIsATimeEvenIfAMeterReportsRarely() {
        start(
                "SELECT home, MAX(a) AS a FROM " + HOURS + " GROUP BY window_end, home",
                ", alert: {when: a > 0, for: 4h}");
        send(1, START, START + 3 * HOUR, START + 6 * HOUR);

        assertThat(rowsAt(START + 7 * HOUR)).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "its filter hides the rows that would clear it", withExceptions = AssertionError.class)
    void anAlertThatFiltersOnItsValueClears() {
        start(
                "SELECT home, COUNT(*) AS peaks FROM " + HOURS + " WHERE a > 5000 GROUP BY window_end, home",
                ", alert: {when: peaks > 0}");
        send(9_000, START);
        send(100, START + HOUR, START + 2 * HOUR);

        assertThat(rowsAt(START + 3 * HOUR)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a step counts seconds, and a local day may lack an hour",
            withExceptions = AssertionError.class)
    void aStepOfADayGivesEveryLocalDay() {
        start("SELECT COUNT(*) FROM " + DAYS + " GROUP BY window_end", "");
        long last = START + 5 * DAY - HOUR;
        grid.advance(last + DAY, "readings");

        ResultQuery query =
                new ResultQuery(START + DAY, last, ResultQuery.Rows.ALL, Long.MAX_VALUE, DAY, List.of(), false);
        assertThat(Results.read(grid.cluster, 0, "t", query)).hasSize(5);
    }

    private void start(String sql, String more) {
        grid.declare("clock: manual, ahead: 1d, partitions: 1");
        grid.apply("tasks: {t: {sql: \"%s\", contract: {ceiling: 6s}, retain: 30d%s}}".formatted(sql, more));
        grid.advance(START, "readings");
    }

    private void send(long value, long... seconds) {
        grid.send(
                "readings",
                LongStream.of(seconds)
                        .mapToObj(second ->
                                Map.<String, Object>of("ts", second * 1000, "home", 1L, "plug", 0L, "a", value))
                        .toList());
        grid.run(1);
    }

    private JsonNode rowsAt(long windowEnd) {
        grid.advance(windowEnd + 10, "readings");
        return grid.results("t", windowEnd, windowEnd).getFirst().get("rows");
    }
}
