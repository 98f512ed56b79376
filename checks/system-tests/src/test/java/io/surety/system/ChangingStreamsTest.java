package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Site;
import io.surety.bench.cluster.LocalCluster;
import io.surety.client.ClusterApi;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.Verdict;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A stream outlives its tasks and gains a column, on real nodes, one of which dies. Its clock is manual. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangingStreamsTest {
    private static final long START = 1_700_000_000;
    private static final String STREAM = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home],
                         lateness: 1s, ahead: 1h, remember: 1m, clock: manual, retain: 1h,
                         mqtt: [{topic: "plugs/{home}", json: {ts: /0, load: /1}}]}
            """;
    private static final String TASK = """
            tasks:
              t:
                sql: SELECT home, %s FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '2' HOUR) GROUP BY window_end, home
                contract: {ceiling: 5s}
            """;

    private ClusterApi api;

    @Test
    void aLaterTaskHasTheHistoryAndOldSendersGoOn(@TempDir Path dir) throws Exception {
        try (Site site = RealCluster.start(dir)) {
            LocalCluster cluster = site.localCluster().orElseThrow();
            api = site.api().withPatience(Duration.ofMinutes(2));
            assertThat(api.apply(STREAM, true))
                    .contains("1h of retained readings, which its tasks share: 580 MB of disk");
            api.apply(STREAM + TASK.formatted("COUNT(*)").replace("'2' HOUR", "'1' MINUTE"), false);
            api.advanceClock("readings", START * 1000);
            assertThat(post(
                            "text/csv",
                            IntStream.range(0, 1_000)
                                    .mapToObj(second -> START + second + ",17," + second)
                                    .collect(Collectors.joining("\n", "ts,home,load\n", ""))))
                    .contains("\"refused\":0");
            api.advanceClock("readings", (START + 1_001) * 1000);
            assertThat(rowsAt(1_000)).containsExactly("[17,60]");
            assertThat(api.deleteTaskAndTell("t")).doesNotContain("gives_up");

            cluster.kill(2);
            api.apply(TASK.formatted("SUM(load)"), false);
            assertThat(rowsAt(1_000)).containsExactly("[17,499500]");
            appendAColumn(URI.create(cluster.urls().getFirst()).getPort());
        }
    }

    /** The old senders connect before the change. Each sends for a home of its own. */
    private void appendAColumn(int port) throws Exception {
        long time = START + 1_005;
        Instant instant = Instant.ofEpochSecond(time);
        try (SuretyClient client = SuretyClient.connect(List.of("127.0.0.1:" + (port + 1)));
                MqttClient device = new MqttClient("tcp://127.0.0.1:" + (port + 3), "plug", new MemoryPersistence())) {
            StreamWriter old = client.writer("readings");
            device.connect();
            device.publish("plugs/1", ("[" + time + ", 1]").getBytes(UTF_8), 1, false);
            assertThat(old.sendRow(instant, 2, 1).join().of(0).refused()).isFalse();

            api.deleteTask("t");
            api.apply(
                    STREAM.replace("load: BIGINT", "load: BIGINT, volts: 'DECIMAL(4,1) NULL'")
                            + TASK.formatted(
                                    "COUNT(*), COUNT(volts), SUM(volts), ARG_MIN(volts, ts), INTEGRAL(volts, INTERVAL '2' SECOND)"),
                    false);
            assertThat(api.get("/v1/manifest")).contains("DECIMAL(4,1) NULL");

            device.publish("plugs/1", ("[" + (time + 1) + ", 1]").getBytes(UTF_8), 1, false);
            device.publish(
                    "streams/readings/csv",
                    ("ts,home,load,volts\n" + (time + 2) + ",1,1,-0.5").getBytes(UTF_8),
                    1,
                    false);
            device.disconnect();
            assertThat(old.sendRow(instant, 2, 1).join().of(0)).isEqualTo(Verdict.DUPLICATE);
            assertThat(old.sendRow(instant.plusSeconds(1), 2, 1).join().of(0).refused())
                    .isFalse();
            StreamWriter fresh = client.writer("readings");
            assertThat(fresh.sendRow(instant, 2, 1).join().of(0)).isEqualTo(Verdict.DUPLICATE);
            assertThat(fresh.sendRow(instant, 2, 1, 0).join().of(0)).isEqualTo(Verdict.CONFLICT);
            assertThat(fresh.sendRow(instant.plusSeconds(2), 2, 1, 230.1)
                            .join()
                            .of(0)
                            .refused())
                    .isFalse();
        }
        assertThat(post("text/csv", "ts,home,load\n" + (START + 999) + ",17,999"))
                .contains("\"duplicate\":1");
        assertThat(post("application/x-ndjson", """
    {"ts": $.1, "home": 3, "load": 1, "rssi": -60}
    {"ts": $.2, "home": 3, "load": 1, "volts": null}
    {"ts": $.3, "home": 3, "load": 1, "volts": 0}
    {"ts": $.4, "home": 3, "load": 1, "volts": -999.9}
    """.replace("$", "" + time))).contains("\"refused\":0");
        api.advanceClock("readings", (START + 1_011) * 1000);
        assertThat(rowsAt(1_010))
                .containsExactly(
                        "[1,3,1,-0.5,-0.5,-1.0]",
                        "[17,1000,0,null,null,null]",
                        "[2,3,1,230.1,230.1,460.2]",
                        "[3,4,2,-999.9,0.0,-1999.8]");
    }

    private String post(String mediaType, String body) throws InterruptedException {
        return api.post("/v1/streams/readings/readings", mediaType, body);
    }

    private List<String> rowsAt(int second) throws InterruptedException {
        long end = START + second;
        JsonNode result;
        // A subscription may end with an error while a leader is replaced.
        do {
            result = JsonMapper.shared().readTree(api.get("/v1/tasks/t/results?from=" + end + "&until=" + end));
        } while (result.path("error").asString("").equals("unavailable"));
        return result.path("rows")
                .valueStream()
                .map(JsonNode::toString)
                .sorted()
                .toList();
    }
}
