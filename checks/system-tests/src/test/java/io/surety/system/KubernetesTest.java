package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cli.local.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands and probes of deploy/kubernetes.yaml and its page. A pod is a process at a loopback address of its own. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KubernetesTest {
    private static final Path ROOT = Path.of("../..");
    private static final int PORT = RealCluster.freePorts();
    private static final List<String> PODS = List.of("surety-0", "surety-1", "surety-2");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private final List<Process> processes = new ArrayList<>();
    private final Map<String, Process> pods = new TreeMap<>();
    private final Map<String, String> addresses = new TreeMap<>();
    private int addressesUsed = 1;

    @AfterEach
    void stop() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void podsAreFormedOnceAndComeBackUnderTheirNames() throws Exception {
        makeSecrets();
        Process job = start(arguments("Job", "")).start();
        processes.add(job);
        startPod("surety-0");
        awaitProbe("surety-0", "livenessProbe");
        assertThat(probe("surety-0", "readinessProbe")).isEqualTo("503");
        startPod("surety-1");
        startPod("surety-2");
        assertThat(outputOf(job)).contains("Formed a cluster of surety-0, surety-1, surety-2.");
        awaitReady();
        Files.writeString(dir.resolve("m.yaml"), """
                streams:
                  readings:
                    columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                    time: ts
                    key: [home]
                    lateness: 1s
                    clock: manual
                """);
        Files.writeString(dir.resolve("r.csv"), "ts,home,load\n1700000000,17,415\n");
        assertThat(asAdmin("apply m.yaml")).contains("created");
        assertThat(asAdmin("ingest --replay readings r.csv")).contains("saved");

        // The two that come back, one of them empty, are then the majority.
        for (String pod : List.of("surety-1", "surety-2")) {
            pods.get(pod).destroy();
            pods.get(pod).waitFor();
            if (pod.equals("surety-2")) {
                Files.move(dir.resolve(pod), dir.resolve("lost"));
            }
            startPod(pod);
            assertThat(run(arguments("Job", ""))).contains("already form cluster", "Nothing was changed");
            awaitReady();
        }
        swapAddresses("surety-1", "surety-2");
        assertThat(asAdmin("upgrade finalize")).contains("surety-2 runs", "The cluster is at level");
        pods.get("surety-0").destroyForcibly().waitFor();

        assertThat(asAdmin("read readings --from 1700000000 --until 1700000001"))
                .contains("415");
    }

    /** Under the policy Parallel, Kubernetes' own rollout would stop a pod while another is down. */
    @Test
    void noPodIsStoppedByAChangeOfTheTemplateAndEachCanBeForwardedTo() throws IOException {
        JsonNode spec = documentOf("StatefulSet").get("spec");

        assertThat(spec.at("/updateStrategy/type").asString()).isEqualTo("OnDelete");
        assertThat(spec.at("/template/spec/containers/0/args").toString()).contains("--listen=0.0.0.0");
    }

    private void makeSecrets() throws IOException, InterruptedException {
        List<String> steps = Files.readAllLines(ROOT.resolve("docs/kubernetes.md"));
        publishNames();
        for (String step : steps) {
            List<String> words = List.of(step.split(" ", -1));
            if (step.startsWith("./surety ")) {
                var _ = run(words.subList(1, words.size()));
            } else if (step.startsWith("kubectl create secret")) {
                Path secret = Files.createDirectory(dir.resolve(words.get(4)));
                for (int at = 6; at < words.size(); at += 2) {
                    try (Stream<Path> files = Files.walk(dir.resolve(words.get(at)))) {
                        for (Path file : files.filter(Files::isRegularFile).toList()) {
                            Files.setPosixFilePermissions(
                                    Files.copy(file, secret.resolve(file.getFileName())),
                                    PosixFilePermissions.fromString("r--r-----"));
                        }
                    }
                }
            }
        }
    }

    private void startPod(String pod) throws IOException {
        addresses.put(pod, "127.0.57." + ++addressesUsed);
        publishNames();
        startProcessOf(pod);
    }

    /** Their names go on giving the old addresses for a while, as a cache does. */
    private void swapAddresses(String first, String second) throws IOException, InterruptedException {
        for (String pod : List.of(first, second)) {
            pods.get(pod).destroy();
            pods.get(pod).waitFor();
        }
        addresses.put(first, addresses.put(second, addresses.get(first)));
        startProcessOf(first);
        startProcessOf(second);
        awaitProbe(first, "livenessProbe");
        awaitProbe(second, "livenessProbe");
        Thread.sleep(3_000);
        publishNames();
        awaitReady();
    }

    private void startProcessOf(String pod) throws IOException {
        Process process = start(arguments("StatefulSet", pod))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        dir.resolve(pod + ".log").toFile()))
                .start();
        processes.add(process);
        pods.put(pod, process);
    }

    /** These processes look names up in that file, and nowhere else. */
    private void publishNames() throws IOException {
        String service = documentOf("StatefulSet").at("/spec/serviceName").asString();
        Files.move(
                Files.writeString(
                        dir.resolve("hosts.new"),
                        addresses.entrySet().stream()
                                .map(pod -> pod.getValue() + " " + pod.getKey() + "." + service + "\n")
                                .collect(Collectors.joining("", "127.0.0.1 localhost\n", ""))),
                dir.resolve("hosts"),
                StandardCopyOption.ATOMIC_MOVE);
    }

    /** With the test's own ports, and a folder for each volume. */
    private List<String> arguments(String kind, String pod) throws IOException {
        JsonNode spec = documentOf(kind).at("/spec/template/spec");
        List<String> arguments = new ArrayList<>();
        for (JsonNode written : spec.at("/containers/0/args")) {
            String argument = written.asString()
                    .replace("$(POD_NAME)", pod)
                    // Pods share this machine's network, so each takes only its own address.
                    .replace("0.0.0.0", addresses.getOrDefault(pod, ""))
                    .replace("7400", "" + PORT)
                    .replace("7402", "" + (PORT + 2));
            for (JsonNode mount : spec.at("/containers/0/volumeMounts")) {
                String folder = spec.path("volumes")
                        .valueStream()
                        .filter(volume -> volume.get("name").equals(mount.get("name")))
                        .map(volume -> volume.at("/secret/secretName").asString())
                        .findFirst()
                        .orElse(pod);
                argument = argument.replace("=" + mount.get("mountPath").asString(), "=" + folder);
            }
            assertThat(argument).as("a path outside every volume").doesNotContain("=/");
            arguments.add(argument);
        }
        return arguments;
    }

    private static JsonNode documentOf(String kind) throws IOException {
        String text = Files.readString(ROOT.resolve("deploy/kubernetes.yaml"));
        for (Object document : new Load(LoadSettings.builder().build()).loadAllFromString(text)) {
            JsonNode tree = JsonMapper.shared().valueToTree(document);
            if (tree.get("kind").asString().equals(kind)) {
                return tree;
            }
        }
        throw new AssertionError("there is no " + kind);
    }

    private void awaitReady() throws IOException, InterruptedException {
        for (String pod : PODS) {
            awaitProbe(pod, "readinessProbe");
        }
    }

    private void awaitProbe(String pod, String name) throws IOException, InterruptedException {
        while (!probe(pod, name).equals("200")) {
            assertThat(pods.get(pod).isAlive())
                    .as(Files.readString(dir.resolve(pod + ".log")))
                    .isTrue();
            Thread.sleep(200);
        }
    }

    /** As the kubelet asks: at the pod's address, with no token, and trusting any certificate. */
    private String probe(String pod, String name) throws IOException {
        JsonNode get = documentOf("StatefulSet").at("/spec/template/spec/containers/0/" + name + "/httpGet");
        String url = "%s://%s:%d%s"
                .formatted(
                        get.get("scheme").asString(),
                        addresses.get(pod),
                        PORT + get.get("port").asInt() - 7400,
                        get.get("path").asString());
        Process curl = new ProcessBuilder("curl", "-sk", "--noproxy", "*", "-m5", "-o/dev/null", "-w%{http_code}", url)
                .start();
        return new String(curl.getInputStream().readAllBytes(), UTF_8);
    }

    private String asAdmin(String command) throws IOException, InterruptedException {
        String urls =
                PODS.stream().map(pod -> "https://" + pod + ".nodes:" + PORT).collect(Collectors.joining(","));
        return run(List.of(
                (command + " --ca secrets/ca.pem --token-file secrets/admin.token --url " + urls).split(" ", -1)));
    }

    private String run(List<String> arguments) throws IOException, InterruptedException {
        processes.add(start(arguments).start());
        return outputOf(processes.getLast());
    }

    private static String outputOf(Process process) throws IOException, InterruptedException {
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private ProcessBuilder start(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(ProcessCluster.suretyCommand());
        command.addAll(
                1,
                List.of(
                        "-Djdk.net.hosts.file=" + dir.resolve("hosts"),
                        "-XX:TieredStopAtLevel=1",
                        "-XX:ActiveProcessorCount=2"));
        command.addAll(arguments);
        return new ProcessBuilder(command).directory(dir.toFile()).redirectErrorStream(true);
    }
}
