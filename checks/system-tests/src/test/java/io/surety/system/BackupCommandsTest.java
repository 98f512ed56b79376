package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cli.local.Layout;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/backup.md, on real processes with TLS. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupCommandsTest {
    private static final String MANIFEST = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], lateness: 1s, clock: %s}
            tasks:
              total:
                sql: SELECT home, SUM(load) FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY window_end, home
                contract: {ceiling: 5s}
            """;

    private final int port = RealCluster.freePorts();
    private final String url = "https://127.0.0.1:" + port;
    private final List<Process> processes = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @AfterEach
    void stop() {
        processes.forEach(Process::destroy);
        processes.forEach(process -> process.onExit().join());
    }

    @Test
    void aRestoredClusterHasTheReadingsAndSaysWhatItLacks() throws Exception {
        try (ProcessCluster old = new ProcessCluster(dir.resolve("old"), new Layout(3, port), true, _ -> {})) {
            old.start();
            ClusterApi api = new ClusterApi(
                            old.urls(),
                            Credentials.read(dir.resolve("old/secrets/ca.pem"), dir.resolve("old/secrets/admin.token")))
                    .withPatience(Duration.ofMinutes(1));
            long second = Instant.now().getEpochSecond() - 20;
            api.apply(MANIFEST.formatted("manual"), false);
            api.advanceClock("readings", second * 1000);
            api.post("/v1/streams/readings/readings", "text/csv", "ts,home,load\n" + second + ",17,4150\n");
            api.apply(MANIFEST.formatted("wall"), false);

            assertThat(run("backup saved" + as("old", "read"))).contains("this needs the admin token");
            assertThat(run("backup saved" + as("old", "admin"))).contains("Wrote saved, ");
        }
        Process up = start("cluster up --tls --restore saved --dir new --port " + port);
        assertThat(up.inputReader(UTF_8).lines().takeWhile(line -> !line.startsWith("Serving")))
                .anyMatch(line -> line.startsWith("Stream readings has a gap from "));
        assertThat(run("results total --format table --limit 1 --from "
                        + Instant.now().getEpochSecond() + as("new", "read")))
                .contains("4150")
                .containsPattern("gap=\\d+\\.\\.\\d+");

        Files.delete(dir.resolve("saved/groups/partition-1-0"));
        assertThat(run("restore --check saved"))
                .contains("surety: the backup is damaged: groups/partition-1-0 is missing");
    }

    private String as(String cluster, String role) {
        return " --url " + url + " --ca " + cluster + "/secrets/ca.pem --token-file " + cluster + "/secrets/" + role
                + ".token";
    }

    private Process start(String arguments) throws IOException {
        List<String> command = new ArrayList<>(ProcessCluster.suretyCommand());
        command.addAll(List.of(arguments.split(" ", -1)));
        processes.add(new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start());
        return processes.getLast();
    }

    private String run(String arguments) throws IOException {
        return new String(start(arguments).getInputStream().readAllBytes(), UTF_8);
    }
}
