package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real clients of PostgreSQL on a secured cluster of real processes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PostgresTest {
    private static final int PORT = RealCluster.freePorts();
    private static final long START = 1_700_000_000;
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: "DECIMAL(9,3)"}
                time: ts
                key: [home]
                lateness: 1s
                clock: manual
            tasks:
              loads:
                sql: SELECT home, SUM(load) AS total FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, home
                contract: {quality: exact, ceiling: 6s}
              brief:
                sql: SELECT COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                contract: {quality: exact, ceiling: 6s}
                retain: 2s
            """;
    private static final String TOTALS = "select count(*) || ' ' || coalesce(sum(total), 0) from loads";
    /** Homes 0 to 4 report their number and a half, for 20 seconds. */
    private static final String ALL = "100 250.000";

    private static final List<Process> NODES = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    @BeforeAll
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void start() throws Exception {
        // On a busy machine the lowest priority might get no time at all, so this one only notes that it was asked for.
        Path nice =
                Files.writeString(dir.resolve("nice"), "#!/bin/sh\necho \"$2\" >>\"$0.asked\"; shift 2; exec \"$@\"\n");
        assertThat(nice.toFile().setExecutable(true)).isTrue();
        // The last node finds its port taken, and must still make up the majority.
        try (var _ = new ServerSocket(PORT + 24, 1, InetAddress.getLoopbackAddress())) {
            Process init = surety("init --single-machine --secrets s " + String.join(" ", urls()))
                    .start();
            assertThat(init.inputReader(UTF_8).readLine()).contains("needs a copy");
            for (int node = 0; node < 3; node++) {
                NODES.add(startNode(node));
            }
            assertThat(init.waitFor()).isZero();
            awaitServing();
            while (!Files.readString(dir.resolve("2.log")).contains("does not serve PostgreSQL")) {
                Thread.sleep(100);
            }
        }
        Files.writeString(dir.resolve("m.yaml"), MANIFEST);
        Files.writeString(
                dir.resolve("r.csv"),
                IntStream.range(0, 100)
                        .mapToObj(row -> "%d,%d,%d.5\n".formatted(START + row / 5, row % 5, row % 5))
                        .collect(Collectors.joining("", "ts,home,load\n", "")));
        String asAdmin = " --ca s/ca.pem --token-file s/admin.token --url " + String.join(",", urls());
        assertThat(output(surety("apply m.yaml" + asAdmin))).contains("created");
        assertThat(output(surety("ingest --replay readings r.csv" + asAdmin))).contains("saved");
        awaitAll(0);
    }

    @AfterAll
    static void stop() {
        NODES.forEach(node -> node.destroyForcibly().onExit().join());
    }

    private static List<String> urls() {
        return IntStream.range(0, 3)
                .mapToObj(node -> "https://127.0.0.1:" + (PORT + 10 * node))
                .toList();
    }

    private static void awaitServing() throws Exception {
        new ClusterApi(urls(), Credentials.read(dir.resolve("s/ca.pem"), dir.resolve("s/read.token")))
                .withPatience(Duration.ofMinutes(3))
                .awaitServing();
    }

    private static ProcessBuilder surety(String arguments) throws IOException {
        return RealCluster.surety(dir, arguments);
    }

    private static Process startNode(int node) throws IOException {
        ProcessBuilder builder = RealCluster.securedNode(dir, PORT, node);
        builder.environment().merge("PATH", dir.toString(), (usual, first) -> first + ":" + usual);
        return builder.start();
    }

    private static String output(ProcessBuilder program) throws IOException {
        return new String(
                program.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    }

    private static String token(String role) throws IOException {
        return Files.readString(dir.resolve("s/" + role + ".token")).strip();
    }

    private static String address(int node, String mode) {
        return "postgresql://127.0.0.1:%d/surety?user=reader&sslmode=%s&sslrootcert=%s"
                .formatted(PORT + 10 * node + 4, mode, dir.resolve("s/ca.pem"));
    }

    private static String ask(String address, String password, String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:" + address + "&sslResponseTimeout=120000&connectTimeout=120", "reader", password);
                ResultSet row = connection.createStatement().executeQuery(sql)) {
            row.next();
            return row.getString(1);
        }
    }

    /** Asks again only while the node says that it is unavailable, or cannot be reached. */
    private static String askPatiently(int node, String sql) throws Exception {
        while (true) {
            try {
                return ask(address(node, "verify-full"), token("read"), sql);
            } catch (SQLException failure) {
                assertThat(failure.getSQLState()).as("%s", failure).matches("57P03|57014|0800.");
                Thread.sleep(100);
            }
        }
    }

    private static void awaitAll(int node) throws Exception {
        while (!askPatiently(node, TOTALS).equals(ALL)) {
            Thread.sleep(100);
        }
    }

    /** Runs a client of the first node, and again if a starved cluster was unavailable to it. */
    private static String client(String... command) throws IOException {
        ProcessBuilder program = new ProcessBuilder(command);
        program.command().add(address(0, "verify-full"));
        program.environment().putAll(Map.of("PGPASSWORD", token("read"), "LC_ALL", "C"));
        String said = output(program);
        return said.contains("57P03") || said.contains("CannotConnectNow") ? client(command) : said;
    }

    @Test
    void onlyAReaderGetsInAndOnlyOverTls() throws Exception {
        assertThatThrownBy(() -> ask(address(0, "disable"), token("read"), TOTALS))
                .hasMessageContaining("needs TLS");
        assertThatThrownBy(() -> ask(address(0, "verify-full"), "wrong", TOTALS))
                .hasMessageContaining("not one of this cluster's");
        assertThatThrownBy(() -> ask(address(0, "verify-full"), token("ingest"), TOTALS))
                .hasMessageContaining("needs the read token");
        assertThat(dir.resolve("0.log")).content().doesNotContain(token("read"), token("ingest"));
    }

    @Test
    void aRangeThatIsGoneIsAnError() throws Exception {
        assertThatThrownBy(() -> {
                    while (true) {
                        assertThat(
                                        askPatiently(
                                                0,
                                                "select coalesce(min(extract(epoch from window_end)), 0) from brief where window_end > '2023-01-01'"))
                                .isIn("0", "" + (START + 1));
                        Thread.sleep(200);
                    }
                })
                .hasMessageContaining("no longer retained");
        assertThat(askPatiently(0, "select max(n) from brief")).isEqualTo("5");
    }

    @Test
    void psqlListsAndReadsTasks() throws IOException {
        assumeTrue(!output(new ProcessBuilder("sh", "-c", "command -v psql")).isBlank(), "psql is not installed");
        assertThat(client(
                        "psql",
                        "-XAt",
                        "-v",
                        "VERBOSITY=verbose",
                        "-c",
                        "\\dt",
                        "-c",
                        "\\d loads",
                        "-c",
                        "select * from loads where home = 3 and window_end = '2023-11-14 22:13:25Z'"))
                .contains(
                        "public|loads|table",
                        "window_end|timestamp with time zone",
                        "2023-11-14 22:13:25+00|3|3.500|exact|0|1|")
                .doesNotContain("ERROR");
    }

    @Test
    void psycopgUsesBothFormats() throws IOException {
        String python = System.getenv("SURETY_PSYCOPG_PYTHON");
        assumeTrue(python != null, "SURETY_PSYCOPG_PYTHON does not name a Python with psycopg");
        assertThat(client(python, "-c", """
                import datetime, psycopg, sys
                since = datetime.datetime.fromtimestamp(1700000011, datetime.timezone.utc)
                sql = "select max(window_end), max(window_end) - %s, sum(total) from loads where window_end >= %s and home = any(%s)"
                with psycopg.connect(sys.argv[1]) as connection:
                    for binary in False, True:
                        print(*connection.execute(sql, [since, since, [1, 4]], binary=binary, prepare=binary).fetchone())
                """)).isEqualTo("2023-11-14 22:13:40+00:00 0:00:09 60.000\n".repeat(2));
    }

    @Test
    void answersStayTheSameThroughTheLossOfAQueryProcessAndOfANode() throws Exception {
        assertThat(askPatiently(1, TOTALS)).isEqualTo(ALL);
        assertThat(dir.resolve("nice.asked")).content().startsWith("19");
        ProcessHandle first = NODES.get(1).children().findFirst().orElseThrow();
        first.destroyForcibly();
        first.onExit().join();
        assertThat(askPatiently(1, TOTALS)).isEqualTo(ALL);

        Path sockets = Path.of(Pattern.compile("sockets in (\\S+)")
                .matcher(awaitSecondStart())
                .results()
                .toList()
                .getLast()
                .group(1));
        assertThat(sockets).exists();
        NODES.get(1).destroyForcibly().waitFor();
        assertThat(askPatiently(0, TOTALS)).isEqualTo(ALL);
        // Its last act, once its node has gone.
        while (Files.exists(sockets)) {
            Thread.sleep(100);
        }
        NODES.set(1, startNode(1));
        assertThat(askPatiently(1, TOTALS)).isEqualTo(ALL);
        awaitServing();
    }

    private static String awaitSecondStart() throws Exception {
        while (Files.readString(dir.resolve("1.log")).split("sockets in", -1).length < 3) {
            Thread.sleep(100);
        }
        return Files.readString(dir.resolve("1.log"));
    }
}
