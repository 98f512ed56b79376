package io.surety.system;

import static io.surety.system.RealCluster.surety;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Voltline;
import io.surety.bench.mqtt.MqttSink;
import io.surety.bench.mqtt.Payload;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/security.md, on real processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecuredClusterTest {
    private static final int PORT = RealCluster.freePorts();

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void stop() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private Process start(ProcessBuilder builder) throws IOException {
        processes.add(builder.start());
        return processes.getLast();
    }

    private String run(Path dir, String token, String arguments) throws IOException {
        ProcessBuilder builder = surety(dir, arguments + " --url " + url(1));
        builder.environment().putAll(Map.of("SURETY_CA", "s/ca.pem", "SURETY_TOKEN_FILE", "s/" + token + ".token"));
        return new String(start(builder).getInputStream().readAllBytes(), UTF_8);
    }

    private static String url(int node) {
        return "https://127.0.0.1:" + (PORT + 10 * node);
    }

    @Test
    void initMakesWhatNodesAndClientsNeed(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        Process init = start(surety(dir, "init --single-machine --secrets s " + url(0) + " " + url(1) + " " + url(2)));
        BufferedReader said = init.inputReader(UTF_8);
        assertThat(said.readLine()).contains("127.0.0.1 needs a copy of s/nodes/127.0.0.1");
        List<Process> nodes = new ArrayList<>();
        for (int node = 0; node < 3; node++) {
            nodes.add(startNode(dir, node));
        }
        assertThat(said.lines()).last().isEqualTo("Formed a cluster of n0, n1, n2.");
        Credentials reader = Credentials.read(dir.resolve("s/ca.pem"), dir.resolve("s/read.token"));
        new ClusterApi(List.of(url(0), url(1), url(2)), reader)
                .withPatience(Duration.ofMinutes(1))
                .awaitServing();

        Files.writeString(dir.resolve("m.yaml"), Voltline.example(1000).replace("clock: wall", "clock: manual"));
        Files.writeString(dir.resolve("r.csv"), "ts,home,plug,load\n1700000000,17,1,41.5\n");
        assertThat(run(dir, "ingest", "apply m.yaml")).contains("this needs the admin token");
        assertThat(run(dir, "admin", "apply m.yaml")).contains("created");
        assertThat(run(dir, "admin", "ingest readings r.csv")).contains("add --replay");
        assertThat(run(dir, "admin", "ingest --replay readings r.csv")).contains("saved");
        assertThat(run(dir, "read", "results outliers_1h --from 1700000001 --limit 1 --format json"))
                .contains("41.5");
        assertThat(dir.resolve("1.log")).content().doesNotContain(reader.token());
        homesSendAgainAfterReconnecting(dir);
        assertThat(run(dir, "admin", "delete stream readings")).startsWith("surety: ");
        assertThat(run(dir, "admin", "delete task fleet_now")).contains("Deleted task fleet_now.");
        assertThat(run(dir, "read", "status")).contains("outliers_1h").doesNotContain("\nfleet_now");

        nodes.getLast().destroyForcibly().waitFor();
        Process waiting = start(surety(dir, "status --wait --ca s/ca.pem --token-file s/read.token --url " + url(1)));
        BufferedReader waited = waiting.inputReader(UTF_8);
        assertThat(waited.readLine()).startsWith("Waiting: ");
        startNode(dir, 2);
        assertThat(waited.lines()).contains("n1 is serving.").doesNotContain("missing replica");
        assertThat(waiting.waitFor()).isZero();
    }

    private Process startNode(Path dir, int node) throws IOException {
        return start(RealCluster.securedNode(dir, PORT, node));
    }

    private static void homesSendAgainAfterReconnecting(Path dir) throws Exception {
        Credentials sender = Credentials.read(dir.resolve("s/ca.pem"), dir.resolve("s/ingest.token"));
        long second = 1_700_000_007;
        Trace trace = Trace.of(new TraceSpec(1, Profile.MOVING, 30, 200, second));
        try (MqttSink homes =
                new MqttSink(new ClusterApi(List.of(url(0), url(1), url(2)), sender), trace, Payload.CSV)) {
            homes.goLive();
            ReadingBatch batch = new ReadingBatch(homes.schema(), 200);
            trace.addReadings(second, 0, 200, batch);
            assertThat(homes.send(batch).get().refused()).isZero();
            homes.reconnectAll();
            Arrays.fill(batch.longs(PlugStream.LOAD), -1);
            assertThat(homes.send(batch).get().count(Verdict.CONFLICT))
                    .isPositive()
                    .isEqualTo(batch.size());
        }
    }
}
