package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.surety.bench.Site;
import io.surety.client.ClusterApi;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A manifest deletes history only when it is told to. Ten days are loaded under a manual clock. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GivingUpTest {
    private static final long DAY = 86_400;
    private static final long START = 20_000 * DAY;

    private ClusterApi api;

    private static String manifest(String ofStream, String ofTask) {
        return """
                streams:
                  readings:
                    columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                    time: ts
                    key: [home]
                    lateness: 1s
                    clock: manual
                    %s
                tasks:
                  daily:
                    sql: SELECT home, SUM(load) FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY) GROUP BY window_end, home
                    contract: {ceiling: 5s}
                    %s
                """.formatted(ofStream, ofTask);
    }

    @Test
    void aLoweredRetainNeedsGiveUpOnlyIfItWouldDropSomething(@TempDir Path dir) throws Exception {
        try (Site site = RealCluster.start(dir)) {
            api = site.api().withPatience(Duration.ofMinutes(2));
            api.apply(manifest("retain: 90d", "retain: 90d"), false);
            api.advanceClock("readings", (START + 10) * 1000);
            api.post("/v1/streams/readings/readings", "text/csv", "ts,home,load\n" + (START + 10) + ",17,5");
            api.advanceClock("readings", (START + 10 * DAY + 1) * 1000);
            api.get("/v1/tasks/daily/results?limit=1&from=" + (START + 10 * DAY));
            site.localCluster().orElseThrow().kill(0);

            assertThat(api.apply(manifest("retain: 10d", "retain: 9d"), false)).doesNotContain("gives_up");
            String kept = api.get("/v1/manifest");
            String nineResults =
                    "results of daily from " + (START + DAY) + " (2024-10-05T00:00:00Z) through " + (START + 9 * DAY);
            assertRefused(manifest("retain: 10d", "retain: 1m"), nineResults);
            assertRefused(manifest("retain: 10d", ""), nineResults);
            assertRefused(manifest("retain: 10d", "retain: 8d"), "through " + (START + DAY));
            assertRefused(
                    manifest("retain: 10d", "retain: 8d").replace("manual", "wall"), "through " + (START + 10 * DAY));
            assertRefused(manifest("retain: 9d", "retain: 9d"), "until " + (START + DAY));
            assertRefused(manifest("", "retain: 9d"), "readings of readings from " + (START + 9));
            assertThat(api.applyAndGiveUp(manifest("", ""), true)).contains("gives_up", nineResults);
            assertThat(api.get("/v1/manifest")).isEqualTo(kept);
            assertThat(api.get("/v1/tasks/daily/results?limit=1&from=" + (START + DAY)))
                    .contains("[[17,5]]");

            assertThat(api.applyAndGiveUp(manifest("", ""), false)).contains(nineResults, "readings of readings");
            assertThat(api.apply(manifest("", ""), false)).doesNotContain("updated");
            assertThat(api.deleteTaskAndTell("daily")).contains("\"results_from\":" + (START + DAY));
        }
    }

    private void assertRefused(String manifest, String names) {
        for (boolean dryRun : List.of(true, false)) {
            assertThatExceptionOfType(SuretyException.class)
                    .isThrownBy(() -> api.apply(manifest, dryRun))
                    .matches(refusal -> refusal.code() == ErrorCode.CONFLICT)
                    .withMessageContainingAll(names, "--give-up");
        }
    }
}
