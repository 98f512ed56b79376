package io.surety.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.client.ClusterApi;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The source before its first record has an offset. ports/kafka/kill-tests runs it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SourceIT {
    private static final long SECOND = 1_800_000_000;

    @Test
    void aWorkerThatDiesBeforeItStoresAnOffsetSkipsNoResult(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        try (Deployment deployment = new Deployment(dir)) {
            ClusterApi cluster = deployment.startStandalone();
            try (Admin admin = Admin.create(Map.of("bootstrap.servers", Deployment.BROKER))) {
                admin.createTopics(List.of(new NewTopic("out", 1, (short) 1)))
                        .all()
                        .get();
            }
            cluster.apply(SinkIT.MANIFEST.replace("NAME", "readings"), false);
            cluster.advanceClock("readings", SECOND * 1000);
            decideThrough(cluster, SECOND + 5);
            deployment.createConnector("out", settings(deployment));
            assertThat(windowEndsThrough(deployment, SECOND + 5)).containsExactly(SECOND + 5);

            deployment.kill("worker");
            decideThrough(cluster, SECOND + 10);
            deployment.restart("worker");
            deployment.createConnector("out", settings(deployment));
            assertThat(windowEndsThrough(deployment, SECOND + 10))
                    .isEqualTo(LongStream.rangeClosed(SECOND + 5, SECOND + 10)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void aStartBeforeTheFirstResultIsStoredThoughTheWorkerEndsTransactions(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Deployment deployment = new Deployment(dir)) {
            ClusterApi cluster = deployment.start();
            cluster.apply(SinkIT.MANIFEST.replace("NAME", "readings"), false);
            deployment.createConnector("out", settings(deployment));
            awaitOffset(deployment, Long.MIN_VALUE);
            cluster.advanceClock("readings", SECOND * 1000);
            decideThrough(cluster, SECOND + 5);
            awaitOffset(deployment, SECOND + 6);
        }
    }

    @Test
    void soIsOneWhoseTransformsDropRecords(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Deployment deployment = new Deployment(dir)) {
            deployment.start().apply(SinkIT.MANIFEST.replace("NAME", "readings"), false);
            Map<String, String> settings = new HashMap<>(settings(deployment));
            settings.putAll(Map.of(
                    "exactly.once.support", "required",
                    "transaction.boundary", "connector",
                    "transforms", "f",
                    "transforms.f.type", "org.apache.kafka.connect.transforms.Filter"));
            deployment.createConnector("out", settings);
            awaitOffset(deployment, Long.MIN_VALUE);
        }
    }

    private static void awaitOffset(Deployment deployment, long from) throws Exception {
        deployment.await(
                "the offset " + from,
                () -> deployment
                        .rest("GET", "/connectors/out/offsets", null)
                        .body()
                        .contains("\"from\":" + from));
    }

    private static Map<String, String> settings(Deployment deployment) {
        return Map.of(
                "connector.class",
                SuretySourceConnector.class.getName(),
                "surety.urls",
                String.join(",", Deployment.URLS),
                "surety.ca.file",
                deployment.secret("ca.pem").toString(),
                "surety.token.file",
                deployment.secret("read.token").toString(),
                "surety.task",
                "readings_total",
                "topic",
                "out",
                "value.converter",
                "org.apache.kafka.connect.storage.StringConverter",
                "exactly.once.support",
                "requested");
    }

    private static void decideThrough(ClusterApi cluster, long windowEnd) throws InterruptedException {
        cluster.advanceClock("readings", (windowEnd + 1) * 1000);
        cluster.get("/v1/tasks/readings_total/results?limit=1&from=" + windowEnd);
    }

    /** Without repeats. */
    private static List<Long> windowEndsThrough(Deployment deployment, long last) throws Exception {
        return deployment.read("out", values -> values.anyMatch(value -> windowEndOf(value) == last)).stream()
                .map(record -> windowEndOf(record.value()))
                .distinct()
                .toList();
    }

    private static long windowEndOf(String result) {
        return JsonMapper.shared().readTree(result).path("window_end").asLong();
    }
}
