package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.surety.bench.Site;
import io.surety.bench.cluster.LocalCluster;
import io.surety.cli.local.ProcessCluster;
import java.io.File;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.MqttTopic;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The examples for MQTT on real nodes with few files, fed by Paho and Mosquitto in version 3.1.1. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DevicesTest {
    private static final Path EXAMPLES = Path.of("../../examples/mqtt");
    private static Site site;
    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "ulimit -n 1024; exec \"$@\"", "sh"));
        command.addAll(ProcessCluster.suretyCommand());
        site = Site.local(command, dir, 3, RealCluster.freePorts(), 0, true, false);
        cluster = site.localCluster().orElseThrow();
        for (String name : List.of("tasmota", "shelly", "zigbee2mqtt")) {
            // Only so that results come sooner.
            site.api()
                    .apply(
                            Files.readString(EXAMPLES.resolve(name + ".yaml")).replace("lateness: 20s", "lateness: 4s"),
                            false);
        }
    }

    @AfterAll
    static void stop() {
        site.close();
    }

    private static int mqttPort(int node) {
        return URI.create(cluster.urls().get(node)).getPort() + 3;
    }

    private static MqttClient connect(int port, String id) throws MqttException {
        MqttClient client = new MqttClient("tcp://127.0.0.1:" + port, id, new MemoryPersistence());
        MqttConnectOptions options = new MqttConnectOptions();
        options.setMaxInflight(10_000);
        client.connect(options);
        return client;
    }

    private static void publish(MqttClient client, int qos, String topic, String payload) throws MqttException {
        client.publish(topic, payload.getBytes(UTF_8), qos, false);
    }

    /** What each kind of device says, with the chatter around it. Their names start with the prefix. */
    private static void sendAsDevices(MqttClient client, String prefix) throws MqttException {
        Instant now = Instant.now();
        String local = LocalDateTime.ofEpochSecond(now.getEpochSecond(), 0, ZoneOffset.UTC)
                .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
        for (String line : """
                0 tele/P1/LWT Online
                0 tele/P1/STATE {"Time":"LOCAL","Uptime":"0T00:00:10","POWER":"ON"}
                0 tele/P1/SENSOR {"Time":"LOCAL","ENERGY":{"Total":3.1,"Power":41,"Voltage":230}}
                0 tele/P2/SENSOR {"Time":"LOCAL+00:00","ENERGY":{"Power":[7,8],"Voltage":230}}
                0 tele/P3/SENSOR {"Time":"LOCAL","DS18B20":{"Temperature":20.5}}
                1 P4/online true
                1 P4/events/rpc {"src":"P4","method":"NotifyStatus","params":{"ts":EPOCH.25,"cloud":{"connected":false}}}
                1 P4/events/rpc {"src":"P4","method":"NotifyStatus","params":{"ts":EPOCH.25,"switch:1":{"id":1,"apower":9.5}}}
                0 shellies/P5/relay/0 on
                2 shellies/P5/relay/0/power 118.40
                0 zigbee2mqtt/bridge/state {"state":"online"}
                0 zigbee2mqtt/P6 {"power":12.5,"state":"ON","linkquality":120,"last_seen":"LOCAL.250Z"}
                0 zigbee2mqtt/P7 {"brightness":215,"state":"ON"}
                1 zigbee2mqtt/P8 {"power":3,"state":"ON"}
                """.replaceAll("P([0-9])", prefix + "$1")
                .replace("LOCAL", local)
                .replace("EPOCH", "" + now.getEpochSecond())
                .lines()
                .toList()) {
            String[] qosTopicPayload = line.split(" ", 3);
            publish(client, Integer.parseInt(qosTopicPayload[0]), qosTopicPayload[1], qosTopicPayload[2]);
        }
    }

    private static void requireDevicesCounted(String prefix) throws InterruptedException {
        long end = Instant.now().getEpochSecond() + 2;
        List<String> rows = new ArrayList<>();
        for (String task : List.of("tasmota_power", "shelly_power", "zigbee_power")) {
            String result = site.api().get("/v1/tasks/" + task + "/results?from=" + end + "&until=" + end);
            JsonMapper.shared().readTree(result).get("rows").forEach(row -> rows.add(row.toString()));
        }
        assertThat(rows)
                .filteredOn(row -> row.startsWith("[\"" + prefix))
                .map(row -> row.replace(prefix, "P").replaceAll("[\\[\\]\"]|\\.0\\b", ""))
                .containsExactlyInAnyOrder(
                        "P1,0,41,1", "P2,0,7,1", "P2,1,8,1", "P4,1,9.5,1", "P5,0,118.4,1", "P6,12.5,1", "P8,3,1");
    }

    private static List<JsonNode> keptFrom(String clientId, int node) throws InterruptedException {
        return site.api()
                .at(List.of(cluster.urls().get(node)))
                .get("/v1/refused")
                .lines()
                .filter(line -> !line.isEmpty())
                .map(JsonMapper.shared()::readTree)
                .filter(kept -> kept.get("client_id").asString().equals(clientId))
                .toList();
    }

    private static Optional<Path> find(String program) {
        String cache = Optional.ofNullable(System.getenv("XDG_CACHE_HOME"))
                .orElse(System.getProperty("user.home") + "/.cache");
        return Stream.concat(
                        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1)),
                        Stream.of("/usr/sbin", cache + "/surety/mosquitto/sbin"))
                .map(directory -> Path.of(directory, program))
                .filter(Files::isExecutable)
                .findFirst();
    }

    @Test
    void eachKindOfDeviceIsCountedOnOneConnection() throws Exception {
        try (MqttClient client = connect(mqttPort(1), "direct")) {
            assertThat(client.subscribeWithResponse("cmnd/direct1/#").getGrantedQos())
                    .containsExactly(0);
            sendAsDevices(client, "direct");
            requireDevicesCounted("direct");
            client.disconnect();
        }
        assertThat(keptFrom("direct", 2))
                .hasSize(8)
                .allMatch(kept -> kept.get("error").asString().equals("not_found"));
    }

    @Test
    void aMessageGoesToEveryStreamThatTakesIt() throws Exception {
        String tasmota = Files.readString(EXAMPLES.resolve("tasmota.yaml"))
                .replace("tele/", "both/")
                .replace("lateness: 20s", "lateness: 2s\n    partitions: 1");
        site.api().apply(tasmota.replace("tasmota", "volts").replace("ENERGY/Power", "ENERGY/Voltage"), false);
        site.api().apply(tasmota.replace("tasmota", "watts"), false);
        Instant now = Instant.now();
        try (MqttClient client = connect(mqttPort(1), "both")) {
            publish(client, 1, "both/a/SENSOR", "{\"Time\":\"" + now + "\",\"ENERGY\":{\"Power\":41,\"Voltage\":230}}");
            client.disconnect();
        }
        String query = "/results?limit=1&from=" + (now.getEpochSecond() + 1);
        assertThat(site.api().get("/v1/tasks/volts_power" + query)).contains("[[\"a\",0,230");
        assertThat(site.api().get("/v1/tasks/watts_power" + query)).contains("[[\"a\",0,41");
    }

    @Test
    void eachKindOfDeviceIsCountedThroughTheBridge(@TempDir Path dir) throws Exception {
        assumeTrue(find("mosquitto").isPresent(), "Mosquitto's broker is not installed");
        int port = mqttPort(0) + 2;
        String bridge = Files.readString(EXAMPLES.resolve("mosquitto-bridge.conf"))
                .replaceFirst("(?m)^address .*", "address 127.0.0.1:" + mqttPort(0) + "\nremote_clientid bridge");
        Path settings = Files.writeString(
                dir.resolve("mosquitto.conf"), "listener " + port + " 127.0.0.1\nallow_anonymous true\n" + bridge);
        Process broker = new ProcessBuilder(find("mosquitto").orElseThrow().toString(), "-c", settings.toString())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile())
                .start();
        try {
            // It announces itself on a topic of its own.
            while (keptFrom("bridge", 0).isEmpty()) {
                Thread.sleep(100);
            }
            try (MqttClient client = connect(port, "local")) {
                sendAsDevices(client, "bridged");
                requireDevicesCounted("bridged");
                client.disconnect();
            }
            assertThat(keptFrom("bridge", 0))
                    .filteredOn(kept -> kept.get("topic").asString().startsWith("$SYS"))
                    .hasSize(1);
            requireABurstToCrossTheBridge(port);
        } finally {
            broker.destroyForcibly();
        }
    }

    /** By default, Mosquitto drops what it has acknowledged once 1,000 messages wait for the bridge. */
    private static void requireABurstToCrossTheBridge(int port) throws Exception {
        int before = keptFrom("bridge", 0).size();
        try (MqttClient client = connect(port, "local")) {
            MqttTopic lamp = client.getTopic("zigbee2mqtt/lamp");
            for (int message = 1; message < 3_000; message++) {
                lamp.publish("{}".getBytes(UTF_8), 1, false);
            }
            publish(client, 1, lamp.getName(), "{}");
            client.disconnect();
        }
        while (keptFrom("bridge", 0).size() < before + 3_000) {
            Thread.sleep(100);
        }
    }

    @Test
    void whatWasAcknowledgedAndNotSavedOutlivesTheNodeThatTookIt() throws Exception {
        assumeTrue(find("mosquitto_pub").isPresent(), "mosquitto_pub is not installed");
        List<String> payloads = new ArrayList<>();
        for (int message = 0; message < 200; message++) {
            payloads.add("1800000000,no-header," + message);
        }
        Process publisher = new ProcessBuilder(
                        "mosquitto_pub",
                        "-h",
                        "127.0.0.1",
                        "-p",
                        "" + mqttPort(0),
                        "-V",
                        "311",
                        "-q",
                        "1",
                        "-i",
                        "careless",
                        "-t",
                        "streams/zigbee/csv",
                        "-l")
                .start();
        try (var lines = publisher.outputWriter(UTF_8)) {
            lines.write(String.join("\n", payloads) + "\n");
        }
        assertThat(publisher.waitFor()).isZero();
        payloads.add("x".repeat(400_000));
        try (MqttClient client = connect(mqttPort(0), "careless")) {
            publish(client, 2, "streams/zigbee/csv", payloads.getLast());
            client.disconnect();
        }
        cluster.kill(0);
        cluster.wipe(0);
        List<JsonNode> kept = keptFrom("careless", 1);
        cluster.restart(0);
        cluster.awaitServing();
        assertThat(kept).map(line -> line.get("payload").asString()).isEqualTo(payloads);
        assertThat(keptFrom("careless", 0)).isEqualTo(kept);
    }

    @Test
    void idleConnectionsLeaveANodeItsFiles() throws Exception {
        List<Socket> idle = new ArrayList<>();
        try {
            for (int connection = 0; connection < 1100; connection++) {
                idle.add(new Socket(InetAddress.getLoopbackAddress(), mqttPort(2) - 2));
            }
            String more = Files.readString(EXAMPLES.resolve("tasmota.yaml"))
                    .replace("tasmota", "more")
                    .replace("tele/", "more/")
                    .replace("lateness: 20s", "lateness: 1s\n    partitions: 24");
            site.api().at(List.of(cluster.urls().getFirst())).apply(more, false);
            site.api().at(List.of(cluster.urls().getFirst())).get("/v1/tasks/more_power/results?limit=4");
            assertThat(cluster.deadNodes()).isEmpty();
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
        cluster.awaitServing();
    }
}
