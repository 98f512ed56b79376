package io.surety.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.client.ClusterApi;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Where Connect's own ways could lose or falsify a reading. Each test gives one name to its topic, connector, stream and
 * task. ports/kafka/kill-tests runs it.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SinkIT {
    private static final long SECOND = 1_800_000_000;
    static final String MANIFEST = """
            streams:
              NAME: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], lateness: 1s, clock: manual, partitions: 1}
            tasks:
              NAME_total:
                sql: SELECT COUNT(*) AS n, SUM(home) AS homes FROM TUMBLE(TABLE NAME, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                contract: {quality: exact, ceiling: 6s}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Deployment deployment;
    private static ClusterApi cluster;
    private static Admin admin;
    private static KafkaProducer<String, String> producer;

    @BeforeAll
    static void start() throws Exception {
        deployment = new Deployment(dir);
        cluster = deployment.start();
        Map<String, Object> broker = Map.of("bootstrap.servers", Deployment.BROKER);
        admin = Admin.create(broker);
        producer = new KafkaProducer<>(broker, new StringSerializer(), new StringSerializer());
    }

    @AfterAll
    static void stop() {
        if (producer != null) {
            producer.close(Duration.ZERO);
            admin.close(Duration.ZERO);
        }
        deployment.close();
    }

    /** Until the clock is set, the first poll's records wait for verdicts, and the second's for room. */
    @Test
    void recordsThatWaitThroughARebalanceCountThoughATransformRenamesTheirTopic() throws Exception {
        declare("renamed");
        send("renamed", null, readings(20));
        connect(
                "renamed",
                Map.of(
                        "consumer.override.max.poll.records", "10",
                        "transforms", "r",
                        "transforms.r.type", "org.apache.kafka.connect.transforms.RegexRouter",
                        "transforms.r.regex", "(.*)",
                        "transforms.r.replacement", "site-$1"));
        awaitLog("waiting for earlier readings");
        admin.createPartitions(Map.of("renamed", NewPartitions.increaseTo(2)))
                .all()
                .get();
        awaitLog("renamed-1 to position");
        deployment.rest("POST", "/connectors/renamed/tasks/0/restart", null);

        assertThat(committed("renamed")).isZero();
        cluster.advanceClock("renamed", SECOND * 1000);
        assertThat(totalOnceCommitted("renamed", 20)).isEqualTo("[[20,190]]");
    }

    /** Connect's letter for the last record shows that the task has been given those before it. */
    @Test
    void readingsThatAreUnderWayAtARebalanceWhileSuretyIsDownCountOnce() throws Exception {
        List<String> readings = readings(40);
        List<String> nodes = List.of("node0", "node1", "node2");
        declare("stranded");
        cluster.advanceClock("stranded", SECOND * 1000);
        send("stranded", null, readings.subList(0, 5));
        connect(
                "stranded",
                Map.of(
                        "tasks.max",
                        "2",
                        "value.converter",
                        "org.apache.kafka.connect.json.JsonConverter",
                        "value.converter.schemas.enable",
                        "false"));
        deployment.await("a commit", () -> committed("stranded") == 5);
        // A task that got the partition later, and had yet to get a verdict, would rightly pause after one batch.
        deployment.await("both tasks", () -> {
            ConsumerGroupDescription group = admin.describeConsumerGroups(List.of("connect-stranded"))
                    .all()
                    .get()
                    .get("connect-stranded");
            return group.groupState() == GroupState.STABLE && group.members().size() == 2;
        });
        send("stranded", null, readings.subList(5, 10));
        deployment.await("the first commit", () -> committed("stranded") == 10);
        for (String node : nodes) {
            deployment.kill(node);
        }
        try {
            send("stranded", null, readings.subList(10, 30));
            send("stranded", null, List.of("nonsense"));
            letters("stranded", 1);
            admin.createPartitions(Map.of("stranded", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
            awaitLog("stranded-1 to position");
            send("stranded", null, readings.subList(30, 40));
            assertThat(committed("stranded")).isEqualTo(10);
        } finally {
            for (String node : nodes) {
                deployment.restart(node);
            }
        }
        assertThat(totalOnceCommitted("stranded", 41)).isEqualTo("[[40,780]]");
    }

    /** The converter is the worker's JsonConverter. */
    @Test
    void aSchemasDefaultIsNoReadingButAnEqualValueIs() throws Exception {
        String value = """
                {"schema": {"type": "struct", "fields": [{"field": "ts", "type": "int64"}, {"field": "home", "type": "int64"},
                  {"field": "load", "type": "int64", "optional": true, "default": 0}]},
                 "payload": {"ts": 1800000000, FIELDS}}""";
        List<String> values = List.of(
                value.replace("FIELDS", "\"home\": 1, \"load\": null"),
                value.replace("FIELDS", "\"home\": 2"),
                value.replace("FIELDS", "\"home\": 4, \"load\": 0"),
                value.replace("FIELDS", "\"home\": 8, \"load\": 41"));
        declare("defaulted");
        cluster.advanceClock("defaulted", SECOND * 1000);
        send("defaulted", null, values);
        Map<String, String> settings = settings("defaulted");
        settings.remove("value.converter");
        deployment.createConnector("defaulted", settings);

        assertThat(totalOnceCommitted("defaulted", 4)).isEqualTo("[[2,12]]");
        assertThat(letters("defaulted", 2)).extracting(ConsumerRecord::value).hasSameElementsAs(values.subList(0, 2));
    }

    @Test
    void norIsOneThatFlattenPutsInThoughToldNotTo() throws Exception {
        assertOnlyTheNullIsRefused(
                "flattened",
                "{'field': 'm', 'type': 'struct', 'fields': [WATTS]}",
                "'m': {'watts': %s}",
                Map.of(
                        "value.converter.replace.null.with.default", "false",
                        "transforms", "f,r",
                        "transforms.f.type", "org.apache.kafka.connect.transforms.Flatten$Value",
                        "transforms.f.replace.null.with.default", "false",
                        "transforms.r.renames", "m.watts:load",
                        "transforms.r.replace.null.with.default", "false"));
    }

    @Test
    void norOneThatIsRenamedToWhereAnotherValueWas() throws Exception {
        assertOnlyTheNullIsRefused(
                "displaced",
                "{'field': 'load', 'type': 'int64'}, WATTS",
                "'load': 0, 'watts': %s",
                Map.of("transforms", "r", "transforms.r.renames", "load:percent,watts:load"));
    }

    private static void assertOnlyTheNullIsRefused(
            String name, String fields, String payload, Map<String, String> stages) throws Exception {
        String value = ("{'schema': {'type': 'struct', 'fields': [{'field': 'ts', 'type': 'int64'},"
                        + " {'field': 'home', 'type': 'int64'}, " + fields + "]},"
                        + " 'payload': {'ts': 1800000000, 'home': %d, " + payload + "}}")
                .replace("WATTS", "{'field': 'watts', 'type': 'int64', 'optional': true, 'default': 0}")
                .replace('\'', '"');
        List<String> values = List.of(value.formatted(1, null), value.formatted(2, 0), value.formatted(4, 41));
        declare(name);
        cluster.advanceClock(name, SECOND * 1000);
        send(name, null, values);
        Map<String, String> settings = new HashMap<>(stages);
        settings.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
        settings.put("transforms.r.type", "org.apache.kafka.connect.transforms.ReplaceField$Value");
        connect(name, settings);

        assertThat(totalOnceCommitted(name, 3)).isEqualTo("[[2,6]]");
        assertThat(letters(name, 1)).extracting(ConsumerRecord::value).containsOnly(values.getFirst());
    }

    /** The task wraps the first converter, and the connector names the wrapper of the second. */
    @ParameterizedTest
    @CsvSource({"reshaped, org.apache.kafka.connect.json.JsonConverter", "named, io.surety.kafka.ExactConverter"})
    void anotherMakersTransformGetsEachNumberAsItWasSent(String name, String converter) throws Exception {
        List<String> values = List.of(
                "{\"ts\": 1800000000, \"h\": 9007199254740993.0, \"w\": 5, \"sim\": 18446744073709551621}",
                "{\"ts\": 1800000000, \"h\": 2, \"sim\": 5, \"w\": 18446744073709551621}");
        convert(
                name,
                converter,
                values,
                Map.of(
                        "value.converter.converter", "org.apache.kafka.connect.json.JsonConverter",
                        "transforms", "r",
                        "transforms.r.type", Reshape.class.getName(),
                        "transforms.r.renames", "w:load,h:home"));

        assertThat(totalOnceCommitted(name, 2)).isEqualTo("[[1,9007199254740993]]");
        assertThat(letters(name, 1)).extracting(ConsumerRecord::value).containsOnly(values.getLast());
    }

    /** The first is named by its alias. */
    @ParameterizedTest
    @CsvSource({"foreign, OwnLoader", "foreign_named, io.surety.kafka.ExactConverter"})
    void anotherMakersConverterSavesNoNumberThatItHasCast(String name, String converter) throws Exception {
        List<String> values = List.of(
                "{\"ts\": 1800000000, \"home\": 1, \"load\": 5}",
                "{\"ts\": 1800000000, \"home\": 2, \"load\": 18446744073709551621}",
                "{\"ts\": 1800000000, \"home\": 4, \"load\": 5}");
        convert(name, converter, values, Map.of("value.converter.converter", OwnLoader.class.getName()));

        assertThat(totalOnceCommitted(name, 3)).isEqualTo("[[2,5]]");
        assertThat(letters(name, 1)).extracting(ConsumerRecord::value).containsOnly(values.get(1));
    }

    private static void convert(String name, String converter, List<String> values, Map<String, String> further)
            throws Exception {
        declare(name);
        cluster.advanceClock(name, SECOND * 1000);
        send(name, null, values);
        Map<String, String> settings = new HashMap<>(further);
        settings.putAll(Map.of("value.converter", converter, "value.converter.schemas.enable", "false"));
        connect(name, settings);
    }

    @Test
    void aStoppedSinkWithASendersIdLosesNoReading() throws Exception {
        cluster.apply(
                MANIFEST.replace("NAME", "declared")
                        .replace("clock: manual", "outage: {lateness: 15m, senders: declared}"),
                false);
        createTopic("declared");
        createTopic("declared-refused");
        connect("declared", Map.of("surety.sender", "plant"));
        long enrolled = System.currentTimeMillis() / 1000;
        deployment.await("an idle partition's progress", () -> progressOf("plant:declared-0") > enrolled);
        deployment.await(
                "a stop",
                () -> deployment.rest("PUT", "/connectors/declared/stop", null).statusCode() < 300);
        deployment.await(
                "the task to end",
                () -> deployment
                        .rest("GET", "/connectors/declared/status", null)
                        .body()
                        .contains("\"tasks\":[]"));

        long second = System.currentTimeMillis() / 1000;
        send("declared", null, List.of("{\"ts\": " + second + ", \"home\": 7, \"load\": 1}"));
        // Well past the lateness.
        Thread.sleep(5000);
        assertThat(progressOf("plant:declared-0")).isLessThanOrEqualTo(second);
        deployment.await(
                "a restart",
                () -> deployment
                                .rest("PUT", "/connectors/declared/resume", null)
                                .statusCode()
                        < 300);
        deployment.await("the sink to catch up", () -> progressOf("plant:declared-0") > second);

        String result = cluster.get("/v1/tasks/declared_total/results?limit=1&from=" + (second + 1));
        assertThat(JsonMapper.shared().readTree(result).path("rows")).hasToString("[[1,7]]");
    }

    /** With Kafka's own setting, by which a consumer would hear of the partition after five minutes. */
    @Test
    void noSecondIsGivenUpForANewPartitionOrAnOpenTransaction() throws Exception {
        cluster.apply(
                MANIFEST.replace("NAME", "grown")
                        .replace("clock: manual", "outage: {lateness: 15m, senders: declared}"),
                false);
        createTopic("grown");
        createTopic("grown-refused");
        connect("grown", Map.of("surety.sender", "plant", "consumer.override.metadata.max.age.ms", "300000"));
        long enrolled = System.currentTimeMillis() / 1000;
        deployment.await("an idle partition's progress", () -> progressOf("plant:grown-0") > enrolled);
        admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2)))
                .all()
                .get();
        long grown = System.currentTimeMillis() / 1000;
        deployment.await("the new partition's progress", () -> progressOf("plant:grown-1") > grown);

        Map<String, Object> settings = Map.of("bootstrap.servers", Deployment.BROKER, "transactional.id", "grown");
        try (KafkaProducer<String, String> slow =
                new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            slow.initTransactions();
            slow.beginTransaction();
            slow.send(new ProducerRecord<>("grown", 1, null, null, "{\"ts\": " + grown + ", \"home\": 1, \"load\": 1}"))
                    .get();
            long opened = System.currentTimeMillis() / 1000;
            // Well past the lateness.
            Thread.sleep(5000);
            assertThat(progressOf("plant:grown-1")).isLessThanOrEqualTo(opened);
            slow.abortTransaction();
            deployment.await("progress past the transaction", () -> progressOf("plant:grown-1") > opened);
        }
    }

    private static long progressOf(String sender) throws Exception {
        return JsonMapper.shared().readTree(cluster.view()).findValues("senders").stream()
                .flatMap(JsonNode::valueStream)
                .filter(each -> each.path("id").asString("").equals(sender))
                .mapToLong(each -> each.path("through").asLong(0))
                .max()
                .orElse(0);
    }

    @Test
    void aTableTakesTextsNullsAndDeletionsButNoValueInDoubt() throws Exception {
        String value = """
                {"schema": {"type": "struct", "fields": [{"field": "since", "type": "double"}, {"field": "home", "type": "int64"},
                  {"field": "feeder", "type": "string", "optional": true, "default": "main"}, {"field": "fuse", "type": "int64", "optional": true}]},
                 "payload": {"since": 1800000000.%d, "home": %d, %s}}""";
        List<String> values = List.of(
                value.formatted(0, 1, "\"fuse\": 9"),
                value.formatted(0, 2, "\"feeder\": \"north\""),
                value.formatted(0, 3, "\"feeder\": null, \"fuse\": 16"),
                value.formatted(0, 4, "\"feeder\": \"main\""),
                value.formatted(5, 4, "\"feeder\": null"));
        declareTable("homes");
        send("homes", null, values);
        Map<String, String> settings = settings("homes");
        settings.remove("value.converter");
        deployment.createConnector("homes", settings);

        assertThat(totalOnceCommitted("homes", 5)).isEqualTo("[[5,1,16]]");
        assertThat(letters("homes", 1)).extracting(ConsumerRecord::value).containsOnly(values.getFirst());
    }

    /** Home 1's row is dated after its tombstone, and home 2's before. */
    @Test
    void aTombstoneAndItsRowsKeepTheirOrder() throws Exception {
        declareTable("ordered");
        change("ordered", 1, "{\"since\": 1800000000.5, \"home\": 1, \"fuse\": 10}", 100);
        change("ordered", 2, null, 200);
        connect("ordered", Map.of("key.converter", "org.apache.kafka.connect.storage.StringConverter"));
        deployment.await("the first commit", () -> committed("ordered") == 2);
        change("ordered", 1, null, 300);
        change("ordered", 2, "{\"since\": 1800000000, \"home\": 2, \"fuse\": 16}", 400);

        assertThat(totalOnceCommitted("ordered", 4)).isEqualTo("[[2,0,16]]");
    }

    @Test
    void aTombstoneAndItsRowsKeepTheirOrderThroughARestart() throws Exception {
        declareTable("moved");
        change("moved", 1, "{\"since\": 1800000000.5, \"home\": 1, \"fuse\": 10}", 100);
        change("moved", 2, null, 200);
        connect("moved", Map.of("key.converter", "org.apache.kafka.connect.storage.StringConverter"));
        deployment.await("the first commit", () -> committed("moved") == 2);
        restartTask("moved");
        change("moved", 1, null, 300);
        change("moved", 2, "{\"since\": 1800000000, \"home\": 2, \"fuse\": 16}", 400);

        assertThat(totalOnceCommitted("moved", 4)).isEqualTo("[[2,0,16]]");
    }

    /** The old topic's tombstone has the higher offset and the earlier time. */
    @Test
    void aTopicThatIsMadeAgainHasAnOrderOfItsOwn() throws Exception {
        Map<String, String> textKeys = Map.of("key.converter", "org.apache.kafka.connect.storage.StringConverter");
        declareTable("remade");
        change("remade", 2, null, 100);
        change("remade", 1, null, 200);
        connect("remade", textKeys);
        deployment.await("the first commit", () -> committed("remade") == 2);
        deployment.await(
                "a stop",
                () -> deployment.rest("DELETE", "/connectors/remade", null).statusCode() < 300);
        deployment.await(
                "the task's end",
                () -> admin.describeConsumerGroups(List.of("connect-remade"))
                        .all()
                        .get()
                        .get("connect-remade")
                        .members()
                        .isEmpty());
        admin.deleteTopics(List.of("remade")).all().get();
        deployment.await("the offset's end", () -> committed("remade") == 0);
        createTopic("remade");
        change("remade", 1, "{\"since\": 1800000000.5, \"home\": 1, \"fuse\": 10}", 500);
        connect("remade", textKeys);

        assertThat(totalOnceCommitted("remade", 1)).isEqualTo("[[1,0,10]]");
    }

    @Test
    void aRestartOfATablesSinkRepeatsNoDeadLetter() throws Exception {
        String row = "{\"since\": 1800000000, \"home\": 1, \"fuse\": 10}";
        declareTable("restarted");
        send("restarted", SECOND * 1000, List.of("nonsense", row));
        connect(
                "restarted",
                Map.of(
                        "value.converter",
                        "org.apache.kafka.connect.json.JsonConverter",
                        "value.converter.schemas.enable",
                        "false"));
        deployment.await("the first commit", () -> committed("restarted") == 2);
        restartTask("restarted");
        send("restarted", SECOND * 1000, List.of(row));
        deployment.await("the second commit", () -> committed("restarted") == 3);
        send("restarted", SECOND * 1000, List.of("the end"));

        assertThat(letters("restarted", 2)).extracting(ConsumerRecord::value).containsExactly("nonsense", "the end");
    }

    private static void restartTask(String name) throws Exception {
        String path = "/connectors/" + name + "/tasks/0/restart";
        deployment.await("a restart", () -> deployment.rest("POST", path, null).statusCode() < 300);
    }

    private static void change(String topic, int home, String row, int millisecond) throws Exception {
        producer.send(new ProducerRecord<>(topic, 0, SECOND * 1000 + millisecond, "" + home, row))
                .get();
    }

    /** Connect itself writes the letter of a record that the converter cannot read. */
    @ParameterizedTest
    @CsvSource({"history, converters.ByteArrayConverter", "unconverted, json.JsonConverter"})
    void theDeadLetterOfAnOldRecordIsNew(String name, String converter) throws Exception {
        long beganMs = System.currentTimeMillis();
        long oldMs = beganMs - Duration.ofDays(30).toMillis();
        declare(name);
        send(name, oldMs, List.of("nonsense"));
        connect(name, Map.of("value.converter", "org.apache.kafka.connect." + converter));

        ConsumerRecord<String, String> letter = letters(name, 1).getFirst();
        assertThat(letter.timestamp()).isGreaterThanOrEqualTo(beganMs);
        assertThat(letter.value()).isEqualTo("nonsense");
        assertThat(letter.headers().lastHeader("surety.timestamp").value())
                .asString(UTF_8)
                .isEqualTo("" + oldMs);
        assertThat(letter.headers().lastHeader("__connect.errors.offset").value())
                .asString(UTF_8)
                .isEqualTo("0");
    }

    /** Connect itself would only log that the letter of the first record is too large. */
    @Test
    void noRecordIsPassedWhoseConverterRefusedItWithNoLetter() throws Exception {
        declare("unlettered");
        cluster.advanceClock("unlettered", SECOND * 1000);
        send("unlettered", null, List.of("nonsense ".repeat(5000), readings(1).getFirst()));
        Map<String, String> settings = new HashMap<>(Map.of(
                "value.converter", "org.apache.kafka.connect.json.JsonConverter",
                "value.converter.schemas.enable", "false",
                "producer.override.max.request.size", "40000"));
        connect("unlettered", settings);
        deployment.await(
                "the task to fail",
                () -> deployment
                        .rest("GET", "/connectors/unlettered/status", null)
                        .body()
                        .contains("FAILED"));
        assertThat(committed("unlettered")).isZero();

        settings.remove("producer.override.max.request.size");
        connect("unlettered", settings);
        assertThat(totalOnceCommitted("unlettered", 2)).isEqualTo("[[1,0]]");
        assertThat(letters("unlettered", 1).getFirst().value()).startsWith("nonsense");
    }

    /** The consumer's patience is an hour for the usual minute, so that a stall fails whatever the machine's speed. */
    @Test
    void aDeletedTopicHoldsUpNoOther() throws Exception {
        declare("lasting");
        createTopic("doomed");
        cluster.advanceClock("lasting", SECOND * 1000);
        connect(
                "lasting",
                Map.of(
                        "topics",
                        "",
                        "topics.regex",
                        "lasting|doomed",
                        "consumer.override.default.api.timeout.ms",
                        "3600000"));
        send("doomed", null, readings(1));
        send("lasting", null, readings(1));
        deployment.await("the first commit", () -> committed("lasting") == 1);

        // Records must be under way at the rebalance, or Connect has nothing to commit.
        var _ = admin.deleteTopics(List.of("doomed"));
        long sent = 1;
        while (workerLog().lines().noneMatch(line -> line.contains("Revoke") && line.contains("doomed-0"))) {
            send("lasting", null, readings(20));
            sent += 20;
        }
        send("lasting", null, readings(21));
        assertThat(totalOnceCommitted("lasting", sent + 21)).isEqualTo("[[21,210]]");
    }

    private static List<String> readings(int homes) {
        return IntStream.range(0, homes)
                .mapToObj(home -> "{\"ts\": " + SECOND + ", \"home\": " + home + ", \"load\": 1}")
                .toList();
    }

    private static void declare(String name) throws Exception {
        cluster.apply(MANIFEST.replace("NAME", name), false);
        createTopic(name);
        createTopic(name + "-refused");
    }

    /** Its task joins it to a reading of each of four homes, late in the second. */
    private static void declareTable(String name) throws Exception {
        cluster.apply("""
                streams:
                  NAME_used: {columns: {ts: TIMESTAMP, home: BIGINT}, time: ts, key: [home], lateness: 1s, clock: manual, partitions: 1}
                tables:
                  NAME: {columns: {since: TIMESTAMP, home: BIGINT, feeder: VARCHAR, fuse: BIGINT}, time: since, key: [home], lateness: 1s, clock: manual, partitions: 1}
                tasks:
                  NAME_total:
                    sql: |
                      SELECT SUM(home) AS homes, COUNT(feeder) AS fed, SUM(fuse) AS fuses
                      FROM TUMBLE(TABLE NAME_used, DESCRIPTOR(ts), INTERVAL '1' SECOND) JOIN NAME FOR SYSTEM_TIME AS OF ts USING (home) GROUP BY window_end
                    contract: {ceiling: 6s}
                """.replace("NAME", name), false);
        cluster.advanceClock(name, SECOND * 1000);
        cluster.advanceClock(name + "_used", SECOND * 1000);
        cluster.post(
                "/v1/streams/" + name + "_used/readings",
                "text/csv",
                "ts,home\nT,1\nT,2\nT,3\nT,4\n".replace("T", "1800000000.9"));
        cluster.advanceClock(name + "_used", (SECOND + 5) * 1000);
        createTopic(name);
        createTopic(name + "-refused");
    }

    private static void createTopic(String name) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, 1, (short) 1)
                        .configs(Map.of("retention.ms", "-1", "message.timestamp.after.max.ms", "" + Long.MAX_VALUE))))
                .all()
                .get();
    }

    private static void send(String topic, Long timestampMs, List<String> values) throws Exception {
        for (String value : values) {
            producer.send(new ProducerRecord<>(topic, 0, timestampMs, null, value))
                    .get();
        }
    }

    private static Map<String, String> settings(String name) {
        return new HashMap<>(Map.of(
                "connector.class",
                SuretySinkConnector.class.getName(),
                "surety.urls",
                String.join(",", Deployment.URLS),
                "surety.ca.file",
                deployment.secret("ca.pem").toString(),
                "surety.token.file",
                deployment.secret("ingest.token").toString(),
                "surety.stream",
                name,
                "topics",
                name,
                "value.converter",
                "org.apache.kafka.connect.converters.ByteArrayConverter",
                "consumer.override.isolation.level",
                "read_committed",
                "errors.tolerance",
                "all",
                "errors.deadletterqueue.topic.name",
                name + "-refused"));
    }

    private static void connect(String name, Map<String, String> further) throws Exception {
        Map<String, String> settings = settings(name);
        settings.put("consumer.override.metadata.max.age.ms", "500");
        settings.put("errors.deadletterqueue.context.headers.enable", "true");
        settings.putAll(further);
        deployment.createConnector(name, settings);
    }

    private static String workerLog() throws Exception {
        return Files.readString(dir.resolve("worker.log"), ISO_8859_1);
    }

    private static void awaitLog(String text) throws Exception {
        deployment.await(text, () -> workerLog().contains(text));
    }

    private static long committed(String name) throws Exception {
        OffsetAndMetadata offset = admin.listConsumerGroupOffsets("connect-" + name)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(new TopicPartition(name, 0));
        return offset == null ? 0 : offset.offset();
    }

    /** The count of readings, and the sum of their homes. */
    private static String totalOnceCommitted(String name, long offset) throws Exception {
        deployment.await("offset " + offset + " of " + name, () -> committed(name) == offset);
        cluster.advanceClock(name, (SECOND + 5) * 1000);
        String result = cluster.get("/v1/tasks/" + name + "_total/results?limit=1&from=" + (SECOND + 1));
        return JsonMapper.shared().readTree(result).path("rows").toString();
    }

    private static List<ConsumerRecord<String, String>> letters(String name, int count) throws Exception {
        return deployment.read(name + "-refused", values -> values.distinct().count() >= count);
    }
}
