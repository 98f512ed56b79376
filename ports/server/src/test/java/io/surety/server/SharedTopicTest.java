package io.surety.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.server.access.Access;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Streams that map one topic. Stream N takes the member N, and its clock shows N seconds. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedTopicTest {
    private record View(long version, List<Stream> streams) implements StreamsView {
        @Override
        public long clockMs(long streamId) {
            return 1000 * streamId;
        }

        @Override
        public long clockBeforePauseMs(long streamId) {
            return clockMs(streamId);
        }
    }

    private final Map<Long, Long> timeSavedByStream = new ConcurrentHashMap<>();
    private final List<Long> homesSaved = new CopyOnWriteArrayList<>();
    private volatile View view = viewOf(1, 1, 2, 3, 4);
    private volatile Runnable onSave = () -> {};

    private static View viewOf(long version, long... ids) {
        return new View(
                version,
                LongStream.of(ids).mapToObj(id -> stream(id, "tele/{home}")).toList());
    }

    private static StreamsView.Stream stream(long id, String topic) {
        String manifest = """
                streams:
                  s%d:
                    columns: {ts: TIMESTAMP, home: BIGINT, load: "DECIMAL(9,3)"}
                    time: ts
                    key: [home]
                    lateness: 5s
                    mqtt: [{topic: "%2$s", when: /m%1$d, json: {load: /m%<d}, time: arrival}]
                """.formatted(id, topic);
        return new StreamsView.Stream(
                id,
                ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of()))
                        .streams()
                        .getFirst());
    }

    private Verdicts save(long streamId, byte[] batch) {
        ReadingBatch readings = ReadingBatch.decode(FakeGateway.SCHEMA, batch);
        timeSavedByStream.put(streamId, readings.longs(0)[0]);
        LongStream.of(readings.longs(1)).limit(readings.size()).forEach(homesSaved::add);
        onSave.run();
        return Verdicts.allSaved(readings.size());
    }

    private void publish(String payload) throws IOException {
        publish("tele/17", payload);
    }

    private void publish(String topic, String payload) throws IOException {
        assertThat(refusalOf(topic, payload)).isEmpty();
    }

    private String refusalOf(String topic, String payload) throws IOException {
        FakeGateway rest = new FakeGateway();
        Gateway gateway = (Gateway) Proxy.newProxyInstance(
                Gateway.class.getClassLoader(),
                new Class<?>[] {Gateway.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "streams" -> view;
                    case "route" ->
                        completedFuture(StreamRoute.even(
                                Long.parseLong(((String) arguments[0]).substring(1)),
                                FakeGateway.SCHEMA,
                                rest.nodes,
                                rest.nodes));
                    case "ingest" -> completedFuture(save((Long) arguments[0], (byte[]) arguments[2]));
                    default -> method.invoke(rest, arguments);
                });
        try (Server server = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);
                MqttClient client = new MqttClient(server.mqttPort(), MqttVersion.MQTT_5, "a")) {
            client.publish(1, topic, payload);
            var ack = client.readAck();
            return ack.reasonCode() == 0
                    ? ""
                    : (String) ack.properties()
                            .getProperty(MqttProperties.REASON_STRING)
                            .value();
        }
    }

    @Test
    void deletingOneStreamCostsNoOtherItsReading() throws IOException {
        View withoutFirst = viewOf(2, 2, 3, 4);
        onSave = () -> view = withoutFirst;
        publish("{\"m1\": 1, \"m2\": 1, \"m3\": 1, \"m4\": 1}");
        assertThat(timeSavedByStream).containsKeys(2L, 3L, 4L);
    }

    @Test
    void aMappingOfAStreamsOwnTopicLeavesOtherObjectsToItsOwnFormat() throws IOException {
        view = new View(1, List.of(stream(1, "streams/s1/ndjson/{home}")));
        String own = "{\"ts\": 1, \"home\": 18, \"load\": 2}\n";
        publish("streams/s1/ndjson/17", own);
        assertThat(homesSaved).containsExactly(18L);
        homesSaved.clear();

        publish("streams/s1/ndjson/17", "{\"m1\": 1}\n" + own);
        assertThat(homesSaved).containsExactlyInAnyOrder(17L, 18L);
        homesSaved.clear();

        publish("streams/s1/ndjson/17", "[" + own + ", {\"m1\": 1}] [" + own.replace("18", "19") + "]");
        assertThat(homesSaved).containsExactlyInAnyOrder(17L, 18L, 19L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ndjson | {"home": 18, "load": 2}          | column ts: is missing
            ndjson | [7]                              | the row is not a JSON object
            csv    | {"ts": 1, "home": 18, "load": 2} | the row is JSON that fits no mapping
            """)
    void whatNeitherCanReadIsRefused(String format, String other, String detail) throws IOException {
        view = new View(1, List.of(stream(1, "streams/s1/+/{home}")));
        assertThat(refusalOf("streams/s1/" + format + "/17", "{\"m1\": 1}\n" + other))
                .startsWith("invalid: row 2: " + detail);
        assertThat(homesSaved).containsExactly(17L);
    }

    @Test
    void aPayloadThatIsNotJsonFitsNoCondition() throws IOException {
        assertThat(refusalOf("tele/17", "Online")).startsWith("not_found: no stream takes");
        assertThat(refusalOf("tele/17", "{\"m1\": 1")).startsWith("bad_request: the payload is not valid JSON");
    }

    @Test
    void aStreamThatIsBusyHoldsUpNoLaterOne() throws IOException {
        onSave = () -> {
            if (!timeSavedByStream.containsKey(4L)) {
                throw SuretyException.unavailable("no leader");
            }
        };
        publish("{\"m1\": 1, \"m4\": 1}");
        assertThat(timeSavedByStream).containsKeys(1L, 4L);
    }

    @Test
    void eachStreamStampsByItsOwnClock() throws IOException {
        publish("{\"m2\": 1, \"m4\": 1}");
        assertThat(timeSavedByStream).isEqualTo(Map.of(2L, 2000L, 4L, 4000L));
    }
}
