package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.server.access.Access;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MappedTopicsTest {
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: "DECIMAL(9,3)"}
                time: ts
                key: [home]
                lateness: 5s
                mqtt:
                  - {topic: "flat/#"}
                  - {topic: "nested/{home}/+", json: {load: /ENERGY/load}}
                  - {topic: list, json: {home: /plugs/*/id, load: /plugs/*/w}}
                  - {topic: columns, json: {ts: /t/*, load: /w/*}, set: {home: 4}}
                  - {topic: top, json: {ts: /0, home: /1, load: /2}}
                  - {topic: pairs, json: {ts: /*/0, load: /*/1}, set: {home: 4}}
                  - {topic: named, when: "/sw:*/w", json: {home: "*", load: "/sw:*/w"}}
                  - {topic: "bare/{home}", csv: [load], time: arrival}
                  - {topic: "+/fields", csv: [home, _, ts, load]}
                  - {topic: "+/+/ndjson/{home}"}
                  - {topic: mixed, when: /v, json: {load: /v}}
                  - {topic: mixed, when: /w, json: {load: /w}, time: arrival}
                  - {topic: mixed, csv: [ts, home, load]}
                  - {topic: streams/readings/csv/old, csv: [ts, home, load]}
            """;

    private final FakeGateway gateway = new FakeGateway();

    /** The reason for any refusal. */
    private String publish(String topic, String payload) throws IOException {
        gateway.mappings = ManifestCompiler.compile(MANIFEST, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst()
                .mqtt();
        gateway.horizonMs = 17_000;
        try (Server server = Server.start(gateway, Access.OPEN, "127.0.0.1", 0, 0, 0);
                MqttClient client = new MqttClient(server.mqttPort(), MqttVersion.MQTT_5, "a")) {
            client.publish(1, topic, payload);
            MqttPubReplyMessageVariableHeader ack = client.readAck();
            return ack.reasonCode() == 0
                    ? ""
                    : (String) ack.properties()
                            .getProperty(MqttProperties.REASON_STRING)
                            .value();
        }
    }

    /** Each reading as seconds/home=thousandths. */
    private String saved() {
        return gateway.saved.entrySet().stream()
                .map(saved ->
                        saved.getKey().getFirst() / 1000 + "/" + saved.getKey().getLast() + "=" + saved.getValue())
                .sorted()
                .collect(Collectors.joining(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            flat         | {"ts": 1, "home": 2, "load": 0.0005}                               | 1/2=1
            flat/a/b     | [{"ts":1,"home":2,"load":1}, {"ts":2,"home":2,"load":"2"}]         | 1/2=1000 2/2=2000
            flat         | {"ts":1,"home":2,"load":1} {"ts":2,"home":9007199254740993,"load":2} | 1/2=1000 2/9007199254740993=2000
            nested/3/x   | {"ts": "1970-01-01T00:00:01Z", "home": 9, "ENERGY": {"load": 12}}  | 1/3=12000
            list         | {"ts": 1, "plugs": [{"id": 5, "w": 1}, {"id": 6, "w": 2}]}         | 1/5=1000 1/6=2000
            columns      | {"t": [1, 2], "w": [3, 4]}                                         | 1/4=3000 2/4=4000
            top          | [1, 2, 3]                                                          | 1/2=3000
            pairs        | [[1, 3], [2, 4]]                                                   | 1/4=3000 2/4=4000
            named        | {"ts": 1, "sw:0": {"on": true}, "sw:1": {"w": 5}, "in:2": {"w": 6}} | 1/1=5000
            bare/8       | 41.5                                                               | 7/8=41500
            flat         | {"ts": 1.0E1, "home": 2, "load": 1.5e1, "other": 1e999999999999}   | 10/2=15000
            mixed        | [{"ts":1,"home":2,"v":1}, {"on":1}, {"home":3,"w":2}] {"ts":2,"home":2,"v":3} | 1/2=1000 2/2=3000 7/3=2000
            mixed        | 1,2,3                                                              | 1/2=3000
            streams/readings/ndjson/9 | {"ts": 1, "home": 2, "load": 3}                       | 1/2=3000
            a/fields     | 2,x,1,3                                                            | 1/2=3000
            streams/readings/csv/old | 1,2,3                                                  | 1/2=3000
            """)
    void savesTheRowsOfEachShape(String topic, String payload, String rows) throws IOException {
        assertThat(publish(topic, payload)).isEmpty();
        assertThat(saved()).isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            flat        | {"home": 2, "load": 1}                   | invalid: row 1: column ts: /ts is missing or null
            flat        | {"ts": 1, "home": 2, "load": 1           | bad_request: the payload is not valid JSON
            flat        | {"ts": 1, "ts": 2, "home": 2, "load": 1} | invalid: row 1: column ts: /ts is given twice
            nested/3/x  | {"ts": 1, "ENERGY": {"load": [1]}}       | invalid: row 1: column load: /ENERGY/load is neither
            nested/x/x  | {"ts": 1, "ENERGY": {"load": 1}}         | bad_request: column home: 'x'
            nested/3    | {"ts": 1, "ENERGY": {"load": 1}}         | not_found: no stream takes
            list        | {"ts": 1}                                | invalid: row 1: column home: /plugs/*/id is missing
            named       | {"ts": 1, "sw:0": {"w": null}}           | not_found: no stream takes
            named       | 1,2,3                                    | not_found: no stream takes
            flat        | {"ts": 1, "home": 2, "load": 1e999999999999} | invalid: row 1: column load
            bare/8      | on                                       | invalid: row 1: column load: 'on'
            $SYS/fields | 2,x,1,3                                  | not_found: no stream takes
            """)
    void saysWhyItSavesNone(String topic, String payload, String reason) throws IOException {
        assertThat(publish(topic, payload)).startsWith(reason);
        assertThat(gateway.saved).isEmpty();
    }

    @Test
    void rowsOfSeveralMappingsAreNumberedAsInThePayload() throws IOException {
        assertThat(publish(
                        "mixed",
                        "{\"ts\":1,\"home\":2,\"v\":1} {\"home\":3,\"w\":\"x\"} {\"ts\":2,\"home\":2,\"v\":3}"))
                .startsWith("invalid: row 2: column load")
                .endsWith("(1 of 3 rows refused)");
    }

    @Test
    void aRetryKeepsTheArrivalTime() throws IOException {
        gateway.beforeIngest = () -> {
            gateway.horizonMs = 18_000;
            gateway.beforeIngest = () -> CompletableFuture.completedFuture(null);
            return CompletableFuture.failedFuture(SuretyException.unavailable("no leader"));
        };
        assertThat(publish("bare/8", "1")).isEmpty();
        assertThat(saved()).isEqualTo("7/8=1000");
    }
}
