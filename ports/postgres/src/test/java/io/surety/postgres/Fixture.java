package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.postgres.link.Acceptor;
import io.surety.postgres.link.RemoteResults;
import io.surety.postgres.session.Sessions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The JDBC driver, connected to sessions in this process. They read fake results over a real link. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class Fixture {
    final FakeResults results = new FakeResults();
    Connection connection;
    private final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();
    private @Nullable Connection retained;
    private int port;

    @BeforeEach
    void start(@TempDir Path dir) throws Exception {
        ServerSocketChannel link = Acceptor.bind(dir.resolve("r"));
        ServerSocketChannel socket =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        opened.addAll(List.of(link, socket));
        RemoteResults.serve(link, _ -> results);
        Sessions sessions = new Sessions(() -> {});
        Acceptor.start(
                "postgres-session",
                socket,
                (in, out) -> sessions.talk(new RemoteResults(dir.resolve("r"), 1), in, out));
        port = socket.socket().getLocalPort();
        connection = connect("");
        ask("set time zone 'UTC'");
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    Connection connect(String options) throws SQLException {
        return connect("surety", options);
    }

    Connection connect(String database, String options) throws SQLException {
        Connection made = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?sslmode=disable&gssEncMode=disable&"
                        + options,
                "reader",
                "");
        opened.add(made);
        return made;
    }

    List<String> ask(String sql) throws SQLException {
        return ask(sql, connection);
    }

    /** Of the database retained. */
    List<String> askRetained(String sql) throws SQLException {
        if (retained == null) {
            retained = connect("retained", "");
            ask("set time zone 'UTC'", retained);
        }
        return ask(sql, retained);
    }

    private static List<String> ask(String sql, Connection at) throws SQLException {
        try (Statement statement = at.createStatement()) {
            return statement.execute(sql) ? lines(statement.getResultSet()) : List.of();
        } catch (SQLException failure) {
            throw new SQLException(sql + ": " + failure.getMessage(), failure.getSQLState(), failure);
        }
    }

    static List<String> lines(ResultSet rows) throws SQLException {
        List<String> lines = new ArrayList<>();
        while (rows.next()) {
            List<String> cells = new ArrayList<>();
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                cells.add(rows.getString(column));
            }
            lines.add(String.join("|", cells));
        }
        return lines;
    }

    void refused(String sql, String state) {
        assertThatThrownBy(() -> ask(sql), "%s", sql)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        failure -> assertThat(failure.getSQLState())
                                .as("%s", failure)
                                .isEqualTo(state));
    }
}
