package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.cli.http.Documents;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code surety cluster up} promises, on real processes. */
@Timeout(180)
class ClusterUpTest {
    record Node(String id, String url, long pid, String dir, List<String> command) {}

    record Description(List<Node> nodes) {}

    private final List<Process> children = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void killChildren() throws InterruptedException {
        for (Process child : children) {
            child.descendants().forEach(ProcessHandle::destroyForcibly);
            child.destroyForcibly().waitFor();
        }
    }

    @Test
    void formsRestartsStopsAndResumes() throws IOException, InterruptedException {
        Process up = surety("cluster", "up", "--dir", clusterDirectory(), "--port", "" + RealCluster.freePorts());
        List<Node> nodes = awaitDescription(up);
        ClusterStatus first = awaitServing(nodes.getFirst());
        assertThat(nodes).hasSize(3);
        assertThat(first.singleMachine()).isTrue();

        Node victim = nodes.getLast();
        Process twin = spawn(victim.command());
        assertThat(twin.waitFor()).isEqualTo(1);
        assertThat(log()).contains("is in use by another Surety process");

        kill(victim);
        Process restarted = spawn(victim.command());
        assertThat(awaitServing(victim).cluster()).isEqualTo(first.cluster());

        up.destroy();
        up.waitFor();
        restarted.waitFor();
        assertThat(nodes).allMatch(node -> ProcessHandle.of(node.pid()).isEmpty());

        List<Node> resumed = awaitDescription(surety("cluster", "up", "--dir", clusterDirectory()));
        assertThat(awaitServing(resumed.getFirst()).cluster()).isEqualTo(first.cluster());
    }

    @Test
    void resumesWithoutANodeThatWasRemoved() throws IOException, InterruptedException {
        Process up = surety("cluster", "up", "--dir", clusterDirectory(), "--port", "" + RealCluster.freePorts());
        List<Node> nodes = awaitDescription(up);
        kill(nodes.getFirst());
        // It is refused while the node still seems to be running.
        while (surety("remove", nodes.getFirst().id(), "--url", nodes.getLast().url())
                        .waitFor()
                != 0) {
            assertThat(up.isAlive()).as(log()).isTrue();
        }
        up.destroy();
        up.waitFor();

        List<Node> resumed = awaitDescription(surety("cluster", "up", "--dir", clusterDirectory()));

        assertThat(resumed).map(Node::id).containsExactly("node2", "node3");
    }

    @Test
    void aNodeWhoseLogIsStuckServes() throws IOException, InterruptedException {
        List<Node> nodes = awaitDescription(
                surety("cluster", "up", "--dir", clusterDirectory(), "--port", "" + RealCluster.freePorts()));
        Node victim = nodes.getLast();
        kill(victim);

        // Nobody reads the pipe, and `yes` fills it.
        List<String> command = new ArrayList<>(List.of("sh", "-c", "yes & exec \"$@\" 2>&1", "sh"));
        command.addAll(victim.command());
        children.add(new ProcessBuilder(command).start());

        assertThat(awaitServing(victim).cluster())
                .isEqualTo(awaitServing(nodes.getFirst()).cluster());
    }

    private static void kill(Node node) {
        ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
    }

    private String clusterDirectory() {
        return directory.resolve("cluster").toString();
    }

    private String log() throws IOException {
        return Files.readString(directory.resolve("log"));
    }

    private Process surety(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(ProcessCluster.suretyCommand());
        command.addAll(List.of(arguments));
        return spawn(command);
    }

    private Process spawn(List<String> command) throws IOException {
        children.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("log").toFile()))
                .start());
        return children.getLast();
    }

    private List<Node> awaitDescription(Process up) throws IOException, InterruptedException {
        Path file = Path.of(clusterDirectory(), "cluster.json");
        while (!Files.exists(file)) {
            assertThat(up.waitFor(50, TimeUnit.MILLISECONDS)).as(log()).isFalse();
        }
        return Json.MAPPER.readValue(file, Description.class).nodes();
    }

    private static ClusterStatus awaitServing(Node node) throws InterruptedException {
        while (true) {
            try {
                ClusterStatus status = Documents.status(new ClusterApi(List.of(node.url()), Credentials.NONE));
                if (status.serving()) {
                    return status;
                }
            } catch (SuretyException stillStarting) {
                assertThat(stillStarting.code().retryable()).isTrue();
            }
            Thread.sleep(50);
        }
    }
}
