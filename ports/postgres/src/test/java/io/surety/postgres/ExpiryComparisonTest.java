package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Puts random queries to a task that has lost results, and to one that still has them. Each query goes back a limited
 * way, so none is "of whatever is retained". Every layer of one has the columns t, home and v.
 */
class ExpiryComparisonTest extends Fixture {
    private static final int QUERIES = Integer.getInteger("expiry.queries", 60);
    private static final List<String> REFUSED = List.of("refused");

    private final Random random = new Random(0);
    private final List<String> wrong = new ArrayList<>();
    /** Whether all layers together stay within what is retained. */
    private boolean near;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aQueryIsRefusedOrAnsweredAsIfNothingHadExpired(long seed) throws SQLException {
        begin(seed);
        for (int count = 0; count < QUERIES; count++) {
            String query = query();
            List<String> answer = answer(query, "loads");
            if (!answer.equals(REFUSED)) {
                compare(query, answer, answer(query, "older"));
            }
        }
        assertThat(String.join("\n", wrong)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 6})
    void aQueryThatStaysWithinWhatIsRetainedIsAnsweredAsRetained(long seed) throws SQLException {
        begin(seed);
        near = true;
        for (int count = 0; count < QUERIES; count++) {
            String query = query();
            compare(query, answer(query, "retained.loads"), answer(query, "older"));
        }
        assertThat(String.join("\n", wrong)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {7, 8})
    void aQueryWithARetainedStartIsAnswered(long seed) throws SQLException {
        begin(seed);
        for (int count = 0; count < QUERIES; count++) {
            String since = " where " + start(FakeResults.OLDEST + 3) + ")";
            String query = query();
            compare(query + since, answer(query, "(from loads" + since), answer(query, "(from older" + since));
        }
        assertThat(String.join("\n", wrong)).isEmpty();
    }

    @Test
    void aStartIsRefusedExactlyIfAnExpiredSecondPassesIt() throws SQLException {
        begin(9);
        for (int count = 0; count < QUERIES; count++) {
            long second = FakeResults.OLDEST + random.nextInt(-2, 3);
            String query = "select count(*), min(load) from TASK where " + start(second);
            List<String> answer = answer(query, "loads");
            assertThat(answer).as(query).isEqualTo(second < FakeResults.OLDEST ? REFUSED : answer(query, "older"));
        }
    }

    /** Some way to say that window_end is this second or later. */
    private String start(long second) {
        String time = "to_timestamp(" + second + ")";
        String ago = "interval '" + (FakeResults.NEWEST - second) + " s'";
        return any(
                "window_end >= " + time,
                "window_end >= " + time,
                "window_end::timestamp >= " + time + "::timestamp",
                "window_end at time zone 'Asia/Tokyo' >= " + time + " at time zone 'Asia/Tokyo'",
                "window_end + interval '1 day' >= " + time + " + interval '1 day'",
                "extract(epoch from window_end) * 1000 >= " + second * 1000,
                "to_timestamp(" + FakeResults.NEWEST + ") - window_end <= " + ago,
                "window_end >= (select max(window_end) - " + ago + " from loads)");
    }

    private void begin(long seed) {
        results.tables.add(FakeResults.OLDER);
        random.setSeed(seed);
    }

    private void compare(String query, List<String> answer, List<String> whole) {
        if (!answer.equals(whole) || whole.equals(REFUSED)) {
            wrong.add("%s gave %.60s for %.60s".formatted(query, answer, whole));
        }
    }

    private List<String> answer(String query, String task) throws SQLException {
        try {
            return ask(query.replace("TASK", task)).stream().sorted().toList();
        } catch (SQLException failure) {
            if (!"72000".equals(failure.getSQLState())) {
                throw failure;
            }
            return REFUSED;
        }
    }

    private String query() {
        String rows = random.nextInt(3) == 0 ? joined() : scanned();
        boolean isGrouped = random.nextInt(3) == 0;
        rows = isGrouped ? grouped().replace("ROWS", "(" + rows + ") g") : rows;
        for (int frames = random.nextInt(5) / 2; frames > 0; frames--) {
            rows = framed().replace("ROWS", "(" + rows + ") f");
        }
        return picked().replace("ROWS", "(" + rows + ") p");
    }

    private String scanned() {
        return "select window_end as t, home, load as v from TASK s"
                + any("", "", " where home = 1", " where odd", near ? "" : " where load not between 1.02 and 1.1");
    }

    private String joined() {
        return "select o.window_end as t, o.home, l.load as v from older o %s TASK l on l.home = o.home and l.window_end = %s%s"
                .formatted(
                        any("join", "left join"),
                        any("o.window_end", "o.window_end - " + span()),
                        any(
                                "",
                                " where o.odd",
                                " where o.share is not null",
                                near ? "" : " where o.load in (1.005, 2.099)",
                                near ? "" : " where o.load = 1.005 or l.load > 9"));
    }

    private String grouped() {
        return "select " + bucket() + " as t, home, " + any("sum(v)", "count(v)", "min(v)")
                + " as v from ROWS group by 1, 2";
    }

    private String framed() {
        return "select t, home, %s as v from ROWS"
                .formatted(any(
                        "sum(v) over (partition by home order by t rows " + count() + " preceding)",
                        "sum(v) over (partition by home order by t range " + span() + " preceding)",
                        "sum(v) over (order by t groups " + count() + " preceding)",
                        "sum(v) over (order by home, t rows " + count() + " preceding)",
                        "sum(v) over (order by " + bucket() + " desc)",
                        "sum(v) over (order by " + bucket() + " groups 1 preceding)",
                        "sum(v) over (partition by home, " + bucket() + ")",
                        "lag(v, " + count() + ") over (partition by home order by t)",
                        "lag(v, " + count() + ") over (partition by home order by " + bucket() + ", t)",
                        "lead(v, " + count() + ") over (order by home, t desc)",
                        "nth_value(v, " + count() + ") over (partition by home order by t desc"
                                + " rows between unbounded preceding and unbounded following)"));
    }

    private String picked() {
        String total = "select count(*), sum(v) from ";
        String ranked = "(select *, %s as r from ROWS) q"
                .formatted(any(
                        "row_number() over (partition by home order by t desc)",
                        "rank() over (partition by home order by t desc)",
                        "dense_rank() over (order by t desc)"));
        return any(
                "select * from ROWS where t > to_timestamp(" + FakeResults.NEWEST + ") - " + span(),
                "select * from ROWS order by t desc, home limit 1",
                "select * from ROWS order by t desc, home limit 1 offset " + count(),
                "select distinct on (home) * from ROWS order by home, t desc",
                "select * from " + ranked + " where r = " + any("1", count()),
                total + ranked + " where r <= " + count(),
                "select sum(v) filter (where r <= " + count() + ") from " + ranked,
                total + "(select * from ROWS order by t desc, home limit " + count() + ") q",
                "select distinct t from (select * from ROWS order by t desc, home limit " + count() + ") q",
                total + "(values (1), (3)) h(id), lateral (select v from ROWS where home = id order by t desc limit "
                        + count() + ") q",
                "select (array_agg(v order by t desc))[" + count() + "] from ROWS where home = 1",
                "select arg_max(n, d) from (select " + bucket() + " as d, count(*) as n from ROWS group by 1) q",
                "select (select count(*) from (select 1 from ROWS where home = 1 and t < e order by t desc limit "
                        + count() + ") q) from (values (to_timestamp(" + FakeResults.NEWEST + "))) n(e)",
                "with n as (select v, row_number() over (order by t desc) as r from ROWS where home = 1)"
                        + " select b.v from n a join n b on b.r = a.r + " + count() + " where a.r = 1",
                total + "(select * from ROWS where home = 1 order by 1 desc limit " + count() + ") q",
                total + "(select * from ROWS where home = 1 order by home, t desc limit " + count() + ") q",
                "select sum(v) over () from (select * from ROWS where home = 1 order by t desc limit " + count()
                        + ") q");
    }

    private String bucket() {
        String seconds = "date_bin('%s s', t, to_timestamp(" + FakeResults.START + "))";
        return near
                ? seconds.formatted(any("2", "4"))
                : any(
                        seconds.formatted("4"),
                        seconds.formatted("20"),
                        "date_trunc('minute', t)",
                        "date_trunc('day', t)");
    }

    private String span() {
        return "interval '" + count() + " s'";
    }

    private String count() {
        return near ? any("2", "3", "5") : any("2", "5", "23", "45", "89", "90", "91", "95");
    }

    private String any(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
