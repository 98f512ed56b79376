package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Site;
import io.surety.bench.cluster.LocalCluster;
import io.surety.client.ClusterApi;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A stream outlives its tasks on real nodes, one of which dies. Its clock is manual. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangingStreamsTest {
    private static final long START = 1_700_000_000;
    private static final String STREAM = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home],
                         lateness: 1s, ahead: 1h, remember: 1m, clock: manual, retain: 1h}
            """;
    private static final String TASK = """
            tasks:
              t:
                sql: SELECT home, %s FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '2' HOUR) GROUP BY window_end, home
                contract: {ceiling: 5s}
            """;

    private ClusterApi api;

    @Test
    void aLaterTaskHasTheHistory(@TempDir Path dir) throws Exception {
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
        }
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
