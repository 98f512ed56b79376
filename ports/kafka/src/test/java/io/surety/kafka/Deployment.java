package io.surety.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.transforms.Transformation;
import tools.jackson.databind.json.JsonMapper;

/** A broker, a Connect worker and three secured nodes of a release, each a process on loopback. Logs go in the directory. */
final class Deployment implements AutoCloseable {
    private static final Path RELEASE = Path.of(System.getProperty("surety.test.release"));
    private static final int PORT = Integer.getInteger("surety.test.port", 9600);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    static final String BROKER = "127.0.0.1:" + (PORT + 40);
    static final List<String> URLS = IntStream.range(0, 3)
            .mapToObj(node -> "https://127.0.0.1:" + (PORT + 10 * node))
            .toList();

    private final Path dir;
    private final Map<String, List<String>> commands = new HashMap<>();
    private final Map<String, Process> running = new HashMap<>();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private long fencingsDue;

    Deployment(Path dir) {
        this.dir = dir;
    }

    /** Returns the cluster, as its administrator. */
    ClusterApi start() throws Exception {
        return start("ConnectDistributed", "worker.properties");
    }

    /** With a worker that has no transactions, and stores offsets only once an hour. */
    ClusterApi startStandalone() throws Exception {
        return start("ConnectStandalone", "standalone.properties");
    }

    private ClusterApi start(String worker, String settings) throws Exception {
        writeKafkaSettings();
        String cluster = Uuid.randomUuid().toString();
        for (String part : List.of("controller", "broker")) {
            run("format", kafka("kafka.tools.StorageTool", "format", "-t", cluster, "-c", part + ".properties"));
            define(part, kafka("kafka.Kafka", part + ".properties"));
        }
        define("worker", kafka("org.apache.kafka.connect.cli." + worker, settings));
        run("secrets", surety("init --secrets secrets --secrets-only " + URLS.getFirst()));
        for (int node = 0; node < 3; node++) {
            define(
                    "node" + node,
                    surety("node --id n%d --dir n%d --port %d --secrets secrets/nodes/127.0.0.1"
                            .formatted(node, node, PORT + 10 * node)));
        }
        run("init", surety("init --secrets secrets --single-machine " + String.join(" ", URLS)));
        await("the worker", () -> rest("GET", "/health", null).statusCode() == 200);
        return new ClusterApi(URLS, Credentials.read(secret("ca.pem"), secret("admin.token"))).withPatience(PATIENCE);
    }

    Path secret(String name) {
        return dir.resolve("secrets").resolve(name);
    }

    void kill(String part) throws IOException {
        Process process = running.remove(part);
        assertThat(process.isAlive()).as("%s was running", part).isTrue();
        if (part.equals("broker")) {
            fencingsDue = timesFenced() + 1;
        }
        process.destroyForcibly().onExit().join();
    }

    /**
     * A killed broker is fenced first, as it must be before it can register again. Kafka 4.4 can drop commit markers if
     * that happens while it starts, and the worker then waits for ever.
     */
    void restart(String part) throws Exception {
        if (part.equals("broker")) {
            await("the controller to fence the broker", () -> timesFenced() >= fencingsDue);
        }
        ProcessBuilder builder = new ProcessBuilder(commands.get(part))
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        dir.resolve(part + ".log").toFile()));
        builder.environment().put("SURETY_JAVA_OPTS", "-Xmx1g");
        running.put(part, builder.start());
    }

    private long timesFenced() throws IOException {
        return Files.readString(dir.resolve("controller.log"), ISO_8859_1)
                .lines()
                .filter(line -> line.contains("Fencing broker 1"))
                .count();
    }

    /** Calls the worker. */
    HttpResponse<String> rest(String method, String path, Object body) throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (PORT + 42) + path))
                        .timeout(PATIENCE)
                        .header("Content-Type", "application/json")
                        .method(
                                method,
                                body == null
                                        ? HttpRequest.BodyPublishers.noBody()
                                        : HttpRequest.BodyPublishers.ofString(
                                                JsonMapper.shared().writeValueAsString(body)))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    void createConnector(String name, Map<String, String> settings) throws Exception {
        await(
                "connector " + name,
                () -> rest("PUT", "/connectors/" + name + "/config", settings).statusCode() < 300);
    }

    /** Reads a topic's first partition from its start, until it has enough. */
    List<ConsumerRecord<String, String>> read(String topic, Predicate<Stream<String>> enoughValues) throws Exception {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", BROKER, "auto.offset.reset", "earliest"),
                new StringDeserializer(),
                new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            await("the records of " + topic, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return enoughValues.test(records.stream().map(ConsumerRecord::value));
            });
        }
        return records;
    }

    void await(String what, Callable<Boolean> done) throws Exception {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                if (done.call()) {
                    return;
                }
            } catch (IOException _) {
                // It is not listening yet.
            }
            assertThat(System.nanoTime() - deadlineNs)
                    .as("waiting for %s; the logs are in %s", what, dir)
                    .isNegative();
            Thread.sleep(50);
        }
    }

    @Override
    public void close() {
        running.values().forEach(process -> process.destroyForcibly().onExit().join());
        http.close();
    }

    private void define(String part, List<String> command) throws Exception {
        commands.put(part, command);
        restart(part);
    }

    private void run(String name, List<String> command) throws Exception {
        define(name, command);
        await(name, () -> !running.get(name).isAlive());
        assertThat(running.remove(name).exitValue())
                .as(Files.readString(dir.resolve(name + ".log")))
                .isZero();
    }

    private static List<String> surety(String arguments) {
        List<String> command = new ArrayList<>(List.of(RELEASE.resolve("surety").toString()));
        command.addAll(List.of(arguments.split(" ", -1)));
        return command;
    }

    private static List<String> kafka(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx768m",
                "-cp",
                System.getProperty("surety.test.kafka") + "/*"));
        command.addAll(List.of(arguments));
        return command;
    }

    /** Returns the directory of another maker's transform and converter. */
    private Path installPlugins() throws IOException {
        Path root = dir.resolve("plugins/other");
        Path classes = Files.createDirectories(root.resolve("io/surety/kafka"));
        Path services = Files.createDirectories(root.resolve("META-INF/services"));
        for (var plugin : Map.of(Reshape.class, Transformation.class, OwnLoader.class, Converter.class)
                .entrySet()) {
            String file = plugin.getKey().getSimpleName() + ".class";
            try (InputStream code = plugin.getKey().getResourceAsStream(file)) {
                Files.copy(code, classes.resolve(file));
            }
            Files.writeString(
                    services.resolve(plugin.getValue().getName()),
                    plugin.getKey().getName());
        }
        return root.getParent();
    }

    /** Kafka's own waits are short, so that it notices a death in seconds. */
    private void writeKafkaSettings() throws IOException {
        // The controller is apart, so that it can fence a killed broker before that is back.
        Files.writeString(dir.resolve("controller.properties"), """
                process.roles=controller
                node.id=2
                listeners=CONTROLLER://127.0.0.1:%d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=2@127.0.0.1:%<d
                log.dirs=controller-data
                num.partitions=3
                broker.session.timeout.ms=3000
                broker.heartbeat.interval.ms=250
                """.formatted(PORT + 41));
        Files.writeString(dir.resolve("broker.properties"), """
                process.roles=broker
                node.id=1
                listeners=PLAINTEXT://%s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=2@127.0.0.1:%d
                broker.heartbeat.interval.ms=250
                log.dirs=broker-data
                num.partitions=3
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                group.initial.rebalance.delay.ms=0
                """.formatted(BROKER, PORT + 41));
        Files.writeString(dir.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=http://127.0.0.1:%d
                plugin.path=%s,%s
                plugin.discovery=service_load
                group.id=workers
                exactly.once.source.support=enabled
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                config.storage.topic=configs
                config.storage.replication.factor=1
                offset.storage.topic=offsets
                offset.storage.partitions=1
                offset.storage.replication.factor=1
                status.storage.topic=statuses
                status.storage.replication.factor=1
                offset.flush.interval.ms=200
                scheduled.rebalance.max.delay.ms=0
                session.timeout.ms=6000
                heartbeat.interval.ms=1000
                consumer.session.timeout.ms=6000
                consumer.heartbeat.interval.ms=1000
                """.formatted(
                        BROKER, PORT + 42, RELEASE.resolve("kafka-connect"), installPlugins()));
        Files.writeString(
                dir.resolve("standalone.properties"), Files.readString(dir.resolve("worker.properties")) + """
                offset.storage.file.filename=offsets
                offset.flush.interval.ms=3600000
                """);
    }
}
