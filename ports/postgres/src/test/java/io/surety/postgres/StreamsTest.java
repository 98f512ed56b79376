package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.link.SqlTable;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Streams and tables as tables. */
class StreamsTest extends Fixture {
    private static final List<Column> COLUMNS = List.of(
            new Column("home", ColumnType.BIGINT),
            new Column("ts", ColumnType.TIMESTAMP),
            new Column("load", ColumnType.decimal(9, 3)));

    @BeforeEach
    void declare() {
        results.tables.add(new SqlTable("s", SqlTable.Kind.STREAM, COLUMNS, List.of(0), true, 1, 0));
        results.tables.add(new SqlTable("t", SqlTable.Kind.TABLE, COLUMNS, List.of(0), true, 1, 0));
    }

    @Test
    void aFilterOnTimeLosesNoReadingOfASecondThatItCuts() throws SQLException {
        for (String start : List.of(
                "ts > '2027-01-15 08:00:10'",
                "ts >= '2027-01-15 08:00:10.3'",
                "extract(epoch from ts) > 1800000010.25",
                "ts - interval '0.6 second' >= '2027-01-15 08:00:10'",
                "ts at time zone 'Europe/Berlin' > '2027-01-15 09:00:10.1'",
                "ts > (select max(window_end) from loads) - interval '3 seconds'")) {
            for (String end : List.of("true", "ts < '2027-01-15 08:01:38.5'", "ts <= '2027-01-15 08:01:38'")) {
                String where = start + " and " + end;
                assertThat(ask("select count(*), min(ts), max(ts) from s where " + where))
                        .as(where)
                        .isEqualTo(ask("select count(*), min(ts), max(ts) from t where " + where))
                        .noneMatch(row -> row.startsWith("0|"));
            }
        }
    }

    @Test
    void onlyTheNamedKeysAndSecondsAreRead() throws SQLException {
        assertThat(ask(
                        "select * from s where home in (7, 8) and ts >= '2027-01-15 08:00:10.6' and ts < '2027-01-15 08:00:11'"
                                + " limit 1"))
                .containsExactly("7|2027-01-15 08:00:10.75+00|null");
        assertThat(results.reads).isSubsetOf("10-10[7]", "10-10[8]").isNotEmpty();
    }

    @Test
    void aStreamNeedsAStartAndAnEndThatHasClosed() throws SQLException {
        refused("select * from s limit 1", "72000");
        refused("select * from s where home = 7 or ts > '2027-01-15 08:00:10'", "72000");
        refused("select * from s where ts between '2027-01-15 08:00:10' and '2027-01-15 08:01:40'", "55000");
        refused("select count(*) from loads join t using (home)", "72000");
        assertThat(ask("select count(*) from s where ts >= '2027-01-15 08:01:39' and ts < '2027-01-15 08:01:40'"))
                .containsExactly("4");
        assertThat(ask("select count(*) from retained.s")).containsExactly("400");
    }

    @Test
    void lostTimeIsAWarning() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("select count(*) from s where ts >= '2027-01-15 08:00:10'");
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("some were lost");
        }
    }
}
