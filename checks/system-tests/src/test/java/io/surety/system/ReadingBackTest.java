package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.bench.Site;
import io.surety.client.Query;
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
            asQueries();
            onceResultsHaveExpired();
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

        assertThat(run("export t --out t.csv --until 1800000099")).contains("in the future");
        assertThat(run("export s --out s.csv --from 1800000000 --until 1800000099"))
                .contains("have closed");
        assertThat(dir.resolve("s.csv")).hasContent(csv);
        try (Stream<Path> files = Files.list(dir)) {
            assertThat(files).noneMatch(file -> file.getFileName().toString().startsWith(".surety-export"));
        }
    }

    private void onceResultsHaveExpired() throws Exception {
        site.api()
                .applyAndGiveUp(
                        MANIFEST.replace("contract: {ceiling: 6s}", "contract: {ceiling: 6s}\n    retain: 10s"), false);
        site.api().advanceClock("s", 1_800_000_200_000L);
        send("s", "text/csv", "meter,ts,n,load\nc,1800000200000000,1,7\n");
        site.api().advanceClock("s", 1_800_000_206_000L);
        site.api().get("/v1/tasks/t/results?limit=1&from=1800000201");
        while (!run("export t --out t.csv --from 1800000001").contains("no longer retained")) {
            Thread.sleep(500);
        }
        assertThat(run("export t --out t.csv")).contains("no longer retained", "Wrote 1 rows");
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

    private void asQueries() throws Exception {
        String sql =
                "SELECT MAX(\"load\") AS most\nFROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND)\nWHERE meter <> 'a\\\\' GROUP BY window_end";
        List<String> arguments =
                List.of("query", sql, "--from", "1800000001", "--until", "1800000003", "--format", "csv");
        assertThat(run(arguments).lines())
                .containsExactly(
                        "window_end,most,level,rank_error,coverage,doubts,gap",
                        "1800000001,999999999999999.999,exact,0,1,,",
                        "1800000002,1.234,exact,0,1,,");
        assertThatThrownBy(() -> Query.of(site.api().urls(), sql, 1_800_000_001, 1_800_000_099)
                        .next())
                .hasMessageContaining("still open");
        assertThatThrownBy(() -> Query.of(site.api().urls(), sql.replace("MAX", "MOST"), 1, 2)
                        .next())
                .hasMessageContaining("line 1, column 8");
        assertThatThrownBy(() -> site.api().post("/v1/query", "application/json", "{\"sql\": \"\", \"from\": 1.5}"))
                .hasMessageContaining("from must be a window_end");

        String joined =
                "SELECT o.owner, SUM(r.load) AS used FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '2' SECOND) AS r JOIN owners FOR SYSTEM_TIME AS OF r.ts AS o ON r.meter = o.meter GROUP BY r.window_end, o.owner";
        assertThat(run(List.of("query", joined, "--from", "1800000002", "--until", "1800000002", "--format", "json")))
                .contains("\"rows\":[[\"Ann\",1.233]]");

        // More are dropped than may run at once, so each must have been freed.
        for (int dropped = 0; dropped < 6; dropped++) {
            try (Query query = Query.of(site.api().urls(), sql, 1_800_000_002, 1_800_000_005)) {
                assertThat(query.next())
                        .hasValueSatisfying(line -> assertThat(line).contains("\"rows\":[[1.234]]"));
            }
        }
        assertThat(site.api().get("/v1/manifest")).doesNotContain("most");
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
        return run(List.of(arguments.split(" ", -1)));
    }

    private String run(List<String> arguments) throws IOException {
        ProcessBuilder command = RealCluster.surety(
                dir,
                arguments.getFirst() + " --url " + String.join(",", site.api().urls()));
        command.command().addAll(arguments.subList(1, arguments.size()));
        return new String(command.start().getInputStream().readAllBytes(), UTF_8);
    }
}
