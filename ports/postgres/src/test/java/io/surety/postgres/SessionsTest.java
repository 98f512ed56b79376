package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.postgres.link.SqlTable;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionsTest extends Fixture {
    /** A threshold of -1 makes the driver describe each statement first, and use the binary formats. */
    @ParameterizedTest
    @ValueSource(
            strings = {"preferQueryMode=simple", "prepareThreshold=0", "prepareThreshold=1", "prepareThreshold=-1"})
    void parametersAndValuesSurviveEachFormat(String mode) throws SQLException {
        OffsetDateTime time = OffsetDateTime.parse("2027-01-15T08:00:20Z");
        List<Object> values = List.of(
                7L,
                -7,
                0.1,
                0.5f,
                true,
                "it's $1; --",
                new BigDecimal("-12345.00670"),
                new BigDecimal("0.00001"),
                time.plusNanos(1000));
        try (PreparedStatement statement = connect(mode)
                .prepareStatement("select " + "?, ".repeat(values.size())
                        + "load from loads where window_end = ? and home = ?")) {
            for (int home = 1; home <= 3; home++) {
                for (int index = 0; index < values.size(); index++) {
                    statement.setObject(index + 1, values.get(index));
                }
                statement.setTimestamp(values.size() + 1, Timestamp.from(time.toInstant()));
                statement.setInt(values.size() + 2, home);
                ResultSet row = statement.executeQuery();
                assertThat(row.next()).isTrue();
                for (int index = 0; index < values.size(); index++) {
                    assertThat((Object)
                                    row.getObject(index + 1, values.get(index).getClass()))
                            .usingRecursiveComparison()
                            .withComparatorForType(BigDecimal::compareTo, BigDecimal.class)
                            .isEqualTo(values.get(index));
                }
                assertThat(row.getBigDecimal("load")).isEqualTo(home + ".020");
            }
        }
        assertThat(results.reads).containsExactly("20-20/1", "20-20/2", "20-20/3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
    void anArrayPicksKeys(String mode) throws SQLException {
        try (PreparedStatement statement = connect(mode)
                .prepareStatement("select distinct home from loads where home = any(?) and name = any(?)")) {
            statement.setObject(1, new long[] {2, 8});
            statement.setObject(2, new String[] {"it's 2", "\"a,b\\", "c"});
            assertThat(lines(statement.executeQuery())).containsExactly("2");
        }
        assertThat(results.reads).containsExactlyInAnyOrder("10-99/2", "10-99/8");
    }

    @Test
    void aCursorIsReadInPartsBesideOtherQueries() throws SQLException {
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(7);
            ResultSet rows = statement.executeQuery("select load from loads");
            assertThat(ask("select 1")).containsExactly("1");
            assertThat(lines(rows)).hasSize(900).doesNotHaveDuplicates();
        }
        connection.commit();
    }

    @Test
    void aFailedTransactionWaitsForItsEndAndUndoesSettings() throws SQLException {
        ask("begin; set timezone to 'asia/kolkata'");
        assertThat(ask("select date_trunc('day', min(window_end)) from loads"))
                .containsExactly("2027-01-15 00:00:00+05:30");
        refused("select * from absent", "42P01");
        refused("select 1", "25P02");
        ask("rollback");
        assertThat(ask("show time zone")).containsExactly("UTC");
        assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
        assertThat(connection.isValid(0)).isTrue();
    }

    @Test
    void theDriverListsTasksAsTheyComeAndGo() throws SQLException {
        DatabaseMetaData catalog = connection.getMetaData();
        assertThat(column(catalog.getSchemas(), "TABLE_SCHEM")).contains("public");
        assertThat(column(catalog.getCatalogs(), "TABLE_CAT")).containsExactly("surety");
        assertThat(column(catalog.getTables("surety", "public", "%", new String[] {"TABLE"}), "TABLE_NAME"))
                .containsExactly("loads", "stuck");
        assertThat(column(catalog.getColumns(null, null, "loads", "%"), "TYPE_NAME"))
                .startsWith("timestamptz", "int8", "text", "numeric", "float8", "bool");
        assertThat(column(catalog.getColumns(null, null, "loads", "load"), "DECIMAL_DIGITS"))
                .containsExactly("3");

        results.tables.set(0, SqlTable.ofTask("new", List.of(new Column("window_end", ColumnType.BIGINT)), List.of()));
        assertThat(column(catalog.getColumns(null, null, "new", "w%"), "COLUMN_NAME"))
                .containsExactly("window_end", "window_end_");
        refused("select * from loads", "42P01");
    }

    private static List<String> column(ResultSet rows, String name) throws SQLException {
        int index = rows.findColumn(name) - 1;
        return lines(rows).stream().map(line -> line.split("\\|", -1)[index]).toList();
    }

    @Test
    void queriesTakeTurnsAndCanBeCancelled() throws Exception {
        try (var threads = Executors.newCachedThreadPool()) {
            Map<Statement, Future<?>> running = new HashMap<>();
            for (Statement statement :
                    List.of(connect("").createStatement(), connect("").createStatement())) {
                running.put(statement, threads.submit(() -> statement.execute("select * from stuck")));
            }
            results.stuckReads.acquire(2);
            ask("set statement_timeout = 100");
            refused("select * from loads", "57014");
            assertThat(results.reads).hasSize(2);
            for (var query : running.entrySet()) {
                query.getKey().cancel();
                assertThatThrownBy(query.getValue()::get).hasMessageContaining("due to user request");
            }
        }
        ask("reset statement_timeout");
        assertThat(ask("select count(*) from loads")).containsExactly("900");
    }

    @Test
    void anEndlessComputationIsStopped() throws SQLException {
        ask("set statement_timeout = '200ms'");
        refused("select sum(i) from generate_series(1, 1000000000000000) i", "57014");
        ask("set statement_timeout to default");
        assertThat(ask("select 1")).containsExactly("1");
    }

    @Test
    void sessionsAreLimited() throws SQLException {
        for (int more = 1; more < 64; more++) {
            connect("");
        }
        assertThatThrownBy(() -> connect("")).hasMessageContaining("this node has 64 sessions");
    }

    @Test
    void anAnswerThatWasSentHoldsNoRoom() throws SQLException {
        for (int session = 0; session < 5; session++) {
            Connection other = connect("");
            other.setAutoCommit(false);
            Statement statement = other.createStatement();
            statement.setFetchSize(100);
            ResultSet rows = statement.executeQuery("select repeat('x', 50000) from generate_series(1, 1000)");
            int count = 0;
            while (rows.next()) {
                count++;
            }
            assertThat(count).isEqualTo(1000);
        }
    }

    @Test
    void sessionsThatShareADatabaseKeepTheirOwnSettings() throws SQLException {
        try (Statement other = connect("").createStatement()) {
            other.execute("set time zone 'Asia/Tokyo'");
            String hour = "select extract(hour from to_timestamp(0))";
            assertThat(lines(other.executeQuery(hour))).containsExactly("9");
            assertThat(ask(hour)).containsExactly("0");
        }
    }

    @Test
    void answersWhatDriversAskOfThemselves() throws SQLException {
        assertThat(ask("SELECT pg_advisory_unlock_all()")).containsExactly("");
        assertThat(ask("SELECT * FROM current_schema()")).containsExactly("public");
        assertThat(ask("SELECT count(rngsubtype) FROM pg_range")).containsExactly("0");
        assertThat(ask("SELECT proname FROM pg_type t JOIN pg_proc p ON p.oid = typreceive WHERE t.oid = 20"))
                .containsExactly("int8recv");
        assertThat(ask("SELECT parse_ident('Public.\"Loads\"')")).containsExactly("{public,Loads}");
        assertThat(ask("SELECT pg_get_partkeydef(oid) FROM pg_class")).containsOnly("null");
        ask("SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE");
        assertThat(ask("select to_timestamp(0)")).containsExactly("1970-01-01 02:00:00+02");
        ask("SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE");
        assertThat(ask("select to_timestamp(0)")).containsExactly("1970-01-01 00:00:00+00");
    }

    @Test
    void aTimeoutPastTheLimitIsNeverPromised() throws SQLException {
        ask("set statement_timeout = '30s'");
        refused("set statement_timeout = 30001", "22023");
        refused("set statement_timeout = '5min'", "22023");
        assertThat(ask("show statement_timeout")).containsExactly("30s");

        connection = connect("options=-c%20statement_timeout=5min");
        assertThat(ask("show statement_timeout")).containsExactly("30000ms");
    }
}
