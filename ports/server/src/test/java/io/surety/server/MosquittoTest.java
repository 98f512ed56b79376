package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.surety.server.access.ClusterSecrets;
import io.surety.server.access.NodeSecrets;
import io.surety.server.access.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mosquitto's own clients against a secured node. Skipped where they are not installed. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MosquittoTest {
    private static final String CSV = "streams/readings/csv";
    private static final String ONE_LATE = "ts,home,load\n1,17,2.5\n-1,18,1\n";

    private final FakeGateway gateway = new FakeGateway();
    private final List<Process> processes = new ArrayList<>();
    private ClusterSecrets secrets;
    private Server server;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        secrets = new ClusterSecrets(directory);
        server = Server.start(
                gateway, NodeSecrets.read(secrets.provide("127.0.0.1")).clients(), "127.0.0.1", 0, 0, 0);
    }

    @AfterEach
    void stop() {
        processes.forEach(Process::destroyForcibly);
        server.close();
    }

    /** The token goes in Mosquitto's options file, as the docs advise. */
    private Process run(String program, Role role, String version, String... arguments) throws IOException {
        Path options = Files.createTempDirectory(secrets.directory(), "options");
        Files.writeString(
                options.resolve(program),
                role == null ? "" : "-u any\n-P " + Files.readString(secrets.tokenFile(role)));
        List<String> command = new ArrayList<>(
                List.of(program, "-h", "127.0.0.1", "-p", "" + server.mqttPort(), "-V", version, "-q", "1"));
        command.addAll(List.of("--cafile", secrets.authorityFile().toString()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("XDG_CONFIG_HOME", options.toString());
        try {
            processes.add(builder.start());
        } catch (IOException e) {
            abort(program + " is not installed");
        }
        return processes.getLast();
    }

    private static String output(Process process) throws IOException {
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", "311"})
    void publishesBothFormats(String version) throws IOException {
        assertThat(output(run("mosquitto_pub", Role.INGEST, version, "-t", CSV, "-m", "ts,home,load\n1,17,2.5")))
                .isEmpty();
        assertThat(output(run(
                        "mosquitto_pub",
                        Role.INGEST,
                        version,
                        "-t",
                        "streams/readings/ndjson",
                        "-m",
                        "{\"ts\":1,\"home\":18,\"load\":3}")))
                .isEmpty();
        assertThat(gateway.saved).isEqualTo(Map.of(List.of(1000L, 17L), 2500L, List.of(1000L, 18L), 3000L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", "311"})
    void hearsItsOwnRejections(String version) throws IOException {
        assertThat(output(run(
                        "mosquitto_rr",
                        Role.INGEST,
                        version,
                        "-i",
                        "a",
                        "-e",
                        "rejections/a",
                        "-t",
                        CSV,
                        "-m",
                        ONE_LATE)))
                .contains("\"saved\":1", "\"first\":2,\"last\":2,\"reason\":\"late\"");
    }

    @Test
    void showsTheReasonCode() throws IOException {
        assertThat(output(run("mosquitto_pub", Role.INGEST, "5", "-d", "-t", CSV, "-m", ONE_LATE)))
                .contains("RC:131");
        assertThat(output(run("mosquitto_pub", Role.READ, "5", "-d", "-t", CSV, "-m", ONE_LATE)))
                .contains("RC:135");
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", "311"})
    void onlyAReaderWatchesEveryonesRejections(String version) throws Exception {
        assertThat(output(run("mosquitto_sub", Role.INGEST, version, "-t", "rejections/#")))
                .contains("denied");
        Process watcher = run("mosquitto_sub", Role.READ, version, "-v", "-C", "1", "-t", "rejections/#");
        while (watcher.isAlive()) {
            run("mosquitto_pub", Role.INGEST, version, "-i", "a", "-t", CSV, "-m", ONE_LATE)
                    .waitFor();
        }
        assertThat(output(watcher)).startsWith("rejections/a {").contains("late");
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", "311"})
    void needsAToken(String version) throws IOException {
        assertThat(output(run("mosquitto_pub", null, version, "-t", CSV, "-m", ONE_LATE)))
                .containsIgnoringCase("bad user name or password");
        assertThat(gateway.saved).isEmpty();
    }
}
