package io.surety.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.client.ClusterApi;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Readings go from a topic through Surety to another, while each part is killed. ports/kafka/kill-tests runs it. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KillsIT {
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 1s
                ahead: 60s
                clock: manual
            tasks:
              totals:
                sql: |
                  SELECT home, COUNT(*) AS readings, SUM(load) AS total
                  FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
                  GROUP BY window_end, home
                contract: {quality: exact, ceiling: 6s}
              present:
                sql: |
                  SELECT SUM(load) AS total, home AS id
                  FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                  WHERE load < 100
                  GROUP BY window_end, home
                contract: {quality: exact, ceiling: 6s}
              fragile:
                sql: |
                  SELECT 57000 / (COUNT(*) - 60000) AS fails_in_the_first_second
                  FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                  GROUP BY window_end
                contract: {quality: exact, ceiling: 6s}
            """;

    /** Those of one line die in turn, and then start again. With no nodes, the worker dies holding readings. */
    private static final List<String> KILLS = List.of(
            "worker",
            "node0",
            "controller broker",
            "node1",
            "worker",
            "node2",
            "node0 node1 worker",
            "controller broker worker",
            "broker",
            "worker");

    private final Traffic traffic = new Traffic();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> background = new ArrayList<>();
    private final Totals totals = new Totals();
    private final Map<String, String> deadLetters = new HashMap<>();
    private final List<JsonNode> fragile = new ArrayList<>();
    private final Map<Long, Long> compacted = new HashMap<>();
    private Deployment deployment;
    private int deadLetterCount;

    @AfterEach
    void stop() {
        threads.shutdownNow();
        deployment.close();
    }

    @Test
    void nothingIsLostAndNothingCountsTwice(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        long seed = Long.getLong("surety.test.seed", new Random().nextInt());
        System.out.println("surety.test.seed=" + seed);
        Random random = new Random(seed);
        deployment = new Deployment(dir);
        ClusterApi cluster = deployment.start();
        cluster.apply(MANIFEST, false);
        cluster.advanceClock("readings", 1000 * (Traffic.START + 1));
        refuseSettingsThatCouldLoseOrRepeat();
        Future<Long> lastWindowEnd = threads.submit(traffic::produce);
        background.addAll(List.of(lastWindowEnd, threads.submit(() -> traffic.closeSeconds(cluster))));
        create("in", sink());
        create("out", source("totals"));
        Map<String, String> byRow = source("present");
        byRow.put("surety.records", "rows");
        create("present", byRow);
        create("fragile", source("fragile"));

        try (KafkaConsumer<String, String> consumer = consumer()) {
            for (String parts : KILLS) {
                // More than can have been under way, so each part has recovered.
                long target = totals.next + 15;
                readUntil(consumer, "results before killing " + parts, () -> totals.next >= target);
                Thread.sleep(random.nextInt(300));
                for (String part : parts.split(" ", -1)) {
                    deployment.kill(part);
                    System.out.println("Killed " + part + " at result " + (totals.next - Traffic.START));
                    Thread.sleep(3000);
                }
                for (String part : parts.split(" ", -1)) {
                    deployment.restart(part);
                }
            }
            long target = totals.next + 15;
            readUntil(consumer, "results after the last kill", () -> totals.next >= target);
            traffic.stop();
            readUntil(
                    consumer,
                    "the last records",
                    () -> lastWindowEnd.isDone()
                            && totals.next > lastWindowEnd.resultNow()
                            && Traffic.START + fragile.size() >= lastWindowEnd.resultNow()
                            && compacted.equals(presentAt(lastWindowEnd.resultNow()))
                            && deadLetters.size() >= traffic.bad.size());
        }
        assertThat(totals.next).isEqualTo(lastWindowEnd.get() + 1);
        assertThat(deadLetters).isEqualTo(traffic.bad);
        assertThat(fragile.getFirst().path("error").asString()).isEqualTo("query_failed");
        assertThat(fragile.subList(1, fragile.size()))
                .allMatch(result -> result.path("rows").toString().equals("[[-1]]"));
        assertThat(deployment.rest("GET", "/connectors?expand=status", null).body())
                .doesNotContain("FAILED");
        assertThat(Files.readString(dir.resolve("worker.log"), ISO_8859_1).contains("On this version of Connect"))
                .as("the sink could not reach its consumer")
                .isFalse();
        System.out.println((totals.next - Traffic.START - 1) + " results; " + deadLetterCount + " dead letters for "
                + deadLetters.size() + " records");
    }

    private static Map<Long, Long> presentAt(long windowEnd) {
        Map<Long, Long> rows = new HashMap<>();
        for (int home = 0; home < Traffic.HOMES; home++) {
            long load = Traffic.load(home, windowEnd - 1);
            if (Traffic.reports(home, windowEnd - 1) && load < 100) {
                rows.put(Traffic.id(home), load);
            }
        }
        return rows;
    }

    private void refuseSettingsThatCouldLoseOrRepeat() throws Exception {
        for (String key : List.of(
                "errors.deadletterqueue.topic.name",
                "errors.tolerance",
                "consumer.override.isolation.level",
                "exactly.once.support",
                "transaction.boundary")) {
            Map<String, String> settings = sink().containsKey(key) ? sink() : source("totals");
            settings.remove(key);
            assertThat(deployment
                            .rest("PUT", "/connectors/unsafe/config", settings)
                            .body())
                    .contains("\"error_code\":400", key);
        }
    }

    private void create(String name, Map<String, String> settings) throws Exception {
        var reply = deployment.rest("PUT", "/connectors/" + name + "/config", settings);
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(201);
    }

    private Map<String, String> sink() {
        Map<String, String> settings = connector("SuretySink", "ingest.token", "converters.ByteArrayConverter");
        settings.putAll(Map.of(
                "topics", "readings",
                "tasks.max", "2",
                "surety.stream", "readings",
                "consumer.override.isolation.level", "read_committed",
                "errors.tolerance", "all",
                "errors.deadletterqueue.topic.name", "refused",
                "errors.deadletterqueue.topic.replication.factor", "1",
                "errors.deadletterqueue.context.headers.enable", "true"));
        return settings;
    }

    private Map<String, String> source(String task) {
        Map<String, String> settings = connector("SuretySource", "read.token", "storage.StringConverter");
        settings.putAll(Map.of(
                "topic",
                task,
                "surety.task",
                task,
                "surety.from",
                Long.toString(Traffic.START + 1),
                "exactly.once.support",
                "required",
                "transaction.boundary",
                "connector"));
        return settings;
    }

    private Map<String, String> connector(String name, String token, String converter) {
        return new HashMap<>(Map.of(
                "connector.class",
                "io.surety.kafka." + name + "Connector",
                "surety.urls",
                String.join(",", Deployment.URLS),
                "surety.ca.file",
                deployment.secret("ca.pem").toString(),
                "surety.token.file",
                deployment.secret(token).toString(),
                "key.converter",
                "org.apache.kafka.connect." + converter,
                "value.converter",
                "org.apache.kafka.connect." + converter));
    }

    private static KafkaConsumer<String, String> consumer() {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        Deployment.BROKER,
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
        List<TopicPartition> partitions = new ArrayList<>();
        for (String topic : List.of("totals", "present", "fragile", "refused")) {
            for (int partition = 0; partition < (topic.equals("refused") ? 1 : 3); partition++) {
                partitions.add(new TopicPartition(topic, partition));
            }
        }
        consumer.assign(partitions);
        return consumer;
    }

    private void readUntil(KafkaConsumer<String, String> consumer, String what, BooleanSupplier done) throws Exception {
        deployment.await(what, () -> {
            for (Future<?> job : background) {
                if (job.isDone()) {
                    job.get();
                }
            }
            for (ConsumerRecords<String, String> records = consumer.poll(Duration.ofMillis(100));
                    !records.isEmpty();
                    records = consumer.poll(Duration.ofMillis(20))) {
                records.forEach(this::check);
                if (done.getAsBoolean()) {
                    break;
                }
            }
            return done.getAsBoolean();
        });
    }

    private void check(ConsumerRecord<String, String> record) {
        switch (record.topic()) {
            case "totals" -> totals.check(JsonMapper.shared().readTree(record.value()));
            case "present" ->
                compacted.compute(
                        JsonMapper.shared().readTree(record.key()).path("id").asLong(-1),
                        (_, _) -> record.value() == null
                                ? null
                                : JsonMapper.shared()
                                        .readTree(record.value())
                                        .at("/row/total")
                                        .longValue());
            case "fragile" -> {
                fragile.add(JsonMapper.shared().readTree(record.value()));
                assertThat(fragile.getLast().path("window_end").asLong()).isEqualTo(Traffic.START + fragile.size());
            }
            default -> {
                String reason = new String(
                        record.headers()
                                .lastHeader("__connect.errors.exception.message")
                                .value(),
                        UTF_8);
                assertThat(traffic.bad).as(reason).containsKey(record.value());
                deadLetters.put(record.value(), reason.split("[ :]", -1)[0]);
                deadLetterCount++;
            }
        }
    }

    /** Expects every part of every result once and in order, with each home's own count and sum. */
    private static final class Totals {
        long next = Traffic.START + 1;

        private final long[] counts = new long[Traffic.HOMES];
        private final long[] sums = new long[Traffic.HOMES];
        private final Map<Long, List<Long>> rows = new HashMap<>();
        private int part = 1;

        void check(JsonNode record) {
            assertThat(record.path("window_end").asLong() + "/" + record.path("part"))
                    .isEqualTo(next + "/" + part);
            assertThat(record.at("/quality/level").asString()).isEqualTo("exact");
            for (JsonNode row : record.path("rows")) {
                assertThat(rows.put(
                                row.get(0).longValue(),
                                List.of(row.get(1).longValue(), row.get(2).longValue())))
                        .isNull();
            }
            if (part++ == record.path("parts").asInt()) {
                assertThat(rows.size()).as("rows at %d", next).isEqualTo(Traffic.HOMES);
                for (int home = 0; home < Traffic.HOMES; home++) {
                    if (Traffic.reports(home, next - 1)) {
                        counts[home]++;
                        sums[home] += Traffic.load(home, next - 1);
                    }
                    assertThat(rows.get(Traffic.id(home)))
                            .as("home %d at %d", home, next)
                            .isEqualTo(List.of(counts[home], sums[home]));
                }
                rows.clear();
                part = 1;
                next++;
            }
        }
    }
}
