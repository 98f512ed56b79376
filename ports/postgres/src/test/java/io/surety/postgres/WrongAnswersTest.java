package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.link.SqlTable;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known issues: each query must get PostgreSQL's answer, or be refused as not supported. */
class WrongAnswersTest extends Fixture {
    private void assertAnswer(String sql, String... rows) throws SQLException {
        try {
            assertThat(ask(sql)).containsExactly(rows);
        } catch (SQLException failure) {
            if (!"0A000".equals(failure.getSQLState())) {
                throw failure;
            }
        }
    }

    @Test
    @ExpectedToFail(value = "it runs as count(*)", withExceptions = AssertionError.class)
    void aCountOfAStarLeavesOutMissingRows() throws SQLException {
        assertAnswer(
                "select count(r.*) from (values (1), (2)) h(home) left join (values (1)) r(home) on r.home = h.home",
                "1");
    }

    @Test
    @ExpectedToFail(value = "one null makes every comparison null", withExceptions = AssertionError.class)
    void aRowIsNotInASubqueryWhoseOtherFieldDiffers() throws SQLException {
        assertAnswer("select a from (values (1, 1)) t(a, b) where (a, b) not in (select 3, null::int)", "1");
    }

    @Test
    @ExpectedToFail(value = "the column stays in its place", withExceptions = AssertionError.class)
    void aJoinsColumnComesFirst() throws SQLException {
        assertAnswer(
                "select * from (values (7, 1)) a(plug, home) join (values (1, 9)) b(home, n) using (home)", "1|7|9");
    }

    @Test
    @ExpectedToFail(value = "each step is rounded to the first row's places", withExceptions = AssertionError.class)
    void aRecursionKeepsItsDigits() throws SQLException {
        assertAnswer(
                "with recursive t(n, x) as (select 0, 0.0 union all select n + 1, x + 0.125 from t where n < 1) select max(x) from t",
                "0.125");
    }

    @Test
    @ExpectedToFail(value = "the float's binary value is rounded", withExceptions = AssertionError.class)
    void aFloatIsRoundedAsItIsSpelt() throws SQLException {
        assertAnswer("select 1.005::float8::numeric(4,2)", "1.01");
    }

    @Test
    @ExpectedToFail(value = "a power is computed as a float", withExceptions = AssertionError.class)
    void theCeilingOfAPowerIsExact() throws SQLException {
        assertAnswer("select ceil(1.1 ^ 2 * 100)", "121");
    }

    @Test
    @ExpectedToFail(value = "only a bare constant is seen as an end", withExceptions = AssertionError.class)
    void aDayThatIsStillOpenIsRefused() {
        results.tables.add(new SqlTable(
                "s",
                SqlTable.Kind.STREAM,
                List.of(new Column("home", ColumnType.BIGINT), new Column("ts", ColumnType.TIMESTAMP)),
                List.of(0),
                true,
                1,
                0));
        refused("select count(*) from s where ts >= '2027-01-15 08:00:10' and ts::date = '2027-01-15'", "55000");
    }
}
