package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.bench.Site;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/past.md, on real processes. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadingBackTest {
    private static final String MANIFEST = """
            streams:
              s:
                columns: {meter: VARCHAR, ts: TIMESTAMP, n: BIGINT, load: "DECIMAL(18,3)", volts: BIGINT NULL}
                time: ts
                sequence: n
                time_unit: us
                key: [meter]
                lateness: 5s
                clock: manual
              t: {columns: {ts: TIMESTAMP, k: BIGINT, v: BIGINT}, time: ts, key: [k], lateness: 5s, clock: manual}
            tables:
              owners: {columns: {since: TIMESTAMP, meter: VARCHAR, owner: VARCHAR, rate: "DECIMAL(4,2)"}, time: since,
                       key: [meter], lateness: 5s, clock: manual}
            tasks:
              t:
                sql: SELECT meter, SUM(load) AS used FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, meter
                contract: {ceiling: 6s}
            """;
    private static final String READINGS = """
            {"ts":1800000000250000,"meter":"a,\\"ä\\"","n":1,"load":999999999999999.999,"volts":null}
            {"ts":1800000001000000,"meter":"b","n":1,"load":1.234,"volts":230}
            {"ts":1800000001000000,"meter":"b","n":2,"load":-0.001,"volts":0}
            """;
    private static final String OWNERS = """
            {"since":1800000000,"meter":"b","owner":"Ann","rate":null}
            {"since":1800000001.5,"meter":"b","owner":"Bo","rate":0.30}
            """;
    private static final String RANGE = " --from 1800000000 --until 2027-01-15T09:00:02+01:00";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private Site site;

    @Test
    void whatWasSavedComesBackThroughEveryInterface() throws Exception {
        try (Site started = RealCluster.start(dir)) {
            site = started;
            site.api().apply(MANIFEST, false);
            load("s", READINGS);
            load("owners", OWNERS);
            asLines();
            asFiles();
            asTables();
        }
    }

    private void load(String stream, String lines) throws InterruptedException {
        site.api().advanceClock(stream, 1_800_000_000_000L);
        assertThat(send(stream, "application/x-ndjson", lines)).contains("\"refused\":0");
        site.api().advanceClock(stream, 1_800_000_010_000L);
    }

    private void asLines() throws Exception {
        String lines = run("read s" + RANGE);
        assertThat(lines.lines())
                .containsExactlyInAnyOrderElementsOf(READINGS.lines().toList());
        assertThat(send("s", "application/x-ndjson", lines)).contains("\"duplicate\":3");
        assertThat(site.api().get("/v1/streams/owners/rows").lines())
                .containsExactly(OWNERS.lines().toList().getLast());
        assertThat(run("read owners --key b --as-of 1800000001.499").lines())
                .containsExactly(OWNERS.lines().toList().getFirst());
    }

    private void asFiles() throws Exception {
        assertThat(run("export s --out s.csv" + RANGE)).contains("Wrote 3 rows");
        String csv = Files.readString(dir.resolve("s.csv"));
        assertThat(csv.lines()).startsWith("meter,ts,n,load,volts").contains("b,1800000001000000,2,-0.001,0");
        assertThat(send("s", "text/csv", csv)).contains("\"duplicate\":3");
        run("export owners --out owners.csv");
        assertThat(dir.resolve("owners.csv")).hasContent("since,meter,owner,rate\n1800000001.5,b,Bo,0.30");

        assertThat(run("export t --out t.parquet" + RANGE)).contains("Wrote 2 rows");
        assertThat(ask(
                        "jdbc:duckdb:",
                        "select concat_ws('|', epoch_ms(window_end), meter, used, quality_level) from '"
                                + dir.resolve("t.parquet") + "'"))
                .containsExactly("1800000001000|a,\"ä\"|999999999999999.999|exact", "1800000002000|b|1.233|exact");

        assertThat(run("export s --out s.csv --from 1800000000 --until 1800000099"))
                .contains("have closed");
        assertThat(dir.resolve("s.csv")).hasContent(csv);
        try (Stream<Path> files = Files.list(dir)) {
            assertThat(files).noneMatch(file -> file.toString().endsWith(".partial"));
        }
    }

    private void asTables() throws SQLException {
        String node = "jdbc:postgresql://127.0.0.1:"
                + (URI.create(site.api().urls().getFirst()).getPort() + 4) + "/surety?user=reader&sslmode=disable";
        assertThat(ask(
                        node,
                        "select owner || ' ' || sum(load) from s join owners using (meter)"
                                + " where ts >= '2027-01-15 08:00:00Z' and meter = 'b' group by owner"))
                .containsExactly("Bo 1.233");
        assertThat(ask(node, "select count(*) from retained.s")).containsExactly("3");
        assertThat(ask(node, "select used from t where meter = 'b'")).containsExactly("1.233");
        assertThatThrownBy(() -> ask(node, "select * from s")).hasMessageContaining("needs a start");
    }

    private String send(String stream, String type, String body) throws InterruptedException {
        return site.api().post("/v1/streams/" + stream + "/readings", type, body);
    }

    private static List<String> ask(String address, String sql) throws SQLException {
        List<String> cells = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection(address);
                ResultSet rows = connection.createStatement().executeQuery(sql)) {
            while (rows.next()) {
                cells.add(rows.getString(1));
            }
        }
        return cells;
    }

    private String run(String arguments) throws IOException {
        Process command = RealCluster.surety(
                        dir, arguments + " --url " + String.join(",", site.api().urls()))
                .start();
        return new String(command.getInputStream().readAllBytes(), UTF_8);
    }
}
