package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** A connection's bytes, through a port and on into a running cluster, so that what is odd but valid is tried too. */
final class PortTarget implements Target {
    /** Inputs change the cluster, and its clock leaves the samples' times behind. */
    private static final int INPUTS_PER_CLUSTER = 100;

    private static final String READINGS =
            "ts,home,plug,load\n%d,1,1,41.5\n%<d.5,-2,1,0\n".formatted(Specimen.START_SECOND + 13);

    private final BiFunction<Ports, byte[], String> port;
    private final List<byte[]> samples;
    private Ports ports = new Ports();
    private int taken;

    /** Some sample's reply must hold each of the given texts, which shows that the samples get through. */
    private PortTarget(BiFunction<Ports, byte[], String> port, List<byte[]> samples, String... expected) {
        this.port = port;
        this.samples = samples;
        assertThat(samples.stream()
                        .map(sample -> port.apply(ports, sample))
                        .toList()
                        .toString())
                .contains(expected);
    }

    static Target http() {
        String ticket = new Ports()
                .http(request("POST /v1/tickets\n\n".getBytes(UTF_8)))
                .replaceFirst("(?s).*\"ticket\": ?\"([^\"]+)\".*", "$1");
        List<byte[]> requests = Decoders.utf8(
                "POST /v1/streams/readings/readings\ntext/csv|Surety-Ticket: " + ticket + "\n" + READINGS + "0,1,1,1\n",
                "POST /v1/streams/requests/clock\napplication/json\n{\"close\": 1800000001}",
                "POST /v1/survive\napplication/json\n{\"survive\": 1, \"computing\": 2}",
                "DELETE /v1/nodes/n2,n3?dry_run=true\n\n",
                "GET /v1/record\n\n",
                "POST /v1/streams/readings/readings\ntext/csv\n" + READINGS,
                "POST /v1/streams/requests/readings\ntext/csv; charset=utf-8\n" + TextTarget.CSV,
                "POST /v1/streams/requests/readings?time_zone=UTC\napplication/x-ndjson\n" + TextTarget.NDJSON,
                "POST /v1/streams/requests/readings?columns=ts,millis&separator=%3B&skip=1&encoding=latin1&decimal_comma=true"
                        + "&time_format=dd/MM/yyyy+HH:mm:ss&set=service=a&auto_sequence\ntext/csv\ntitle\n15/01/2027 09:00:05;1,5\n",
                "POST /v1/streams/requests/clock\napplication/json\n{\"now\": 1800000009.5}",
                "GET /v1/tasks/outliers/results?from=1800000001&until=1800000009&rows=changes&limit=5&step=2&key=1&empty=skip\n\n",
                "GET /v1/tasks/services/results?key=service%201&from=1800000002&limit=9\n\n",
                "GET /v1/tasks/services/top?by=total&order=asc&limit=2\n\n",
                "GET /dashboard/dom.js\n\n",
                "POST /v1/cluster\napplication/json\n{\"nodes\": [{\"id\": \"a\", \"url\": \"http://a:1\", \"ingest\": \"a:2\", \"peer\": \"a:3\"}], \"single_machine\": false}",
                "POST /v1/apply?dry_run=false\n\n" + ManifestTarget.task(ManifestTarget.QUERIES.getFirst()),
                "POST /v1/apply\n\n{\"streams\": {\"s\": {\"columns\": {\"t\": \"TIMESTAMP\", \"k\": \"BIGINT\"}, \"time\": \"t\", \"key\": [\"k\"], \"lateness\": \"5s\", \"max_rate\": 10}}}");
        return new PortTarget(
                (ports, input) -> ports.http(request(input)), requests, "\"saved\":2", "\"duplicate\":2", "window_end");
    }

    static Target mqtt() {
        List<byte[]> sessions = new ArrayList<>();
        for (MqttVersion version : List.of(MqttVersion.MQTT_5, MqttVersion.MQTT_3_1_1)) {
            sessions.add(session(version, "streams/readings/csv/home", READINGS));
            sessions.add(session(version, "homes/7/state", "[{\"ts\": 1, \"plug:1\": {\"w\": 41.5}, \"plug:2\": {}}]"));
            sessions.add(session(version, "bare/7/1", "41.5"));
            sessions.add(session(version, "streams/requests/csv", TextTarget.CSV));
            sessions.add(session(version, "streams/requests/ndjson", TextTarget.NDJSON));
        }
        return new PortTarget(Ports::mqtt, sessions, "\"saved\":1", "streams/requests/ndjson");
    }

    static Target binary() {
        Specimen specimen = new Specimen();
        List<byte[]> frames = new ArrayList<>();
        for (String stream : List.of("readings", "requests")) {
            StreamRoute route = specimen.route(stream);
            ReadingBatch batch = stream.equals("readings")
                    ? Specimen.readings(Specimen.START_SECOND + 14, 12)
                    : Specimen.requests(Specimen.START_SECOND + 5, 12);
            frames.add(new Frame(1, new Message.FindRoute(stream, true)).encode());
            route.split(batch)
                    .forEach(part -> frames.add(new Frame(
                                    2,
                                    new Message.Ingest(
                                            route.id(),
                                            part.partition(),
                                            part.readings().encode(),
                                            new Sighting(0, 0),
                                            true))
                            .encode()));
        }
        frames.add(new Frame(0, new Message.Hello("token")).encode());
        return new PortTarget(Ports::binary, frames, "Europe/Berlin");
    }

    @Override
    public List<byte[]> samples() {
        return samples;
    }

    @Override
    public void take(byte[] input) {
        var _ = port.apply(ports, input);
        if (++taken % INPUTS_PER_CLUSTER == 0) {
            // Lets the seconds close that the inputs have filled.
            ports.specimen.simulation.runFor(12_000);
            ports.specimen.simulation.requireNoHalt();
            ports = new Ports();
        }
    }

    /** From a line with the method and target, a line with the type and any more headers after bars, and the body. Netty reads the rest of HTTP. */
    private static byte[] request(byte[] input) {
        String[] parts = new String(input, ISO_8859_1).split("\n", 3);
        return parts.length < 3
                ? input
                : "%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(parts[0], parts[1].replace("|", "\r\n"), parts[2].length(), parts[2])
                        .getBytes(ISO_8859_1);
    }

    private static byte[] session(MqttVersion version, String topic, String payload) {
        EmbeddedChannel encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);
        encoder.writeOutbound(
                MqttMessageBuilders.connect()
                        .protocolVersion(version)
                        .clientId("home")
                        .keepAlive(60)
                        .build(),
                MqttMessageBuilders.subscribe()
                        .messageId(1)
                        .addSubscription(MqttQoS.AT_MOST_ONCE, "rejections/home")
                        .build(),
                MqttMessageBuilders.publish()
                        .messageId(2)
                        .topicName(topic)
                        .qos(MqttQoS.AT_LEAST_ONCE)
                        .payload(Unpooled.copiedBuffer(payload, UTF_8))
                        .build(),
                MqttMessageBuilders.publish()
                        .messageId(4)
                        .topicName(topic)
                        .qos(MqttQoS.EXACTLY_ONCE)
                        .payload(Unpooled.copiedBuffer(payload, UTF_8))
                        .build(),
                new MqttMessage(
                        new MqttFixedHeader(MqttMessageType.PUBREL, false, MqttQoS.AT_LEAST_ONCE, false, 0),
                        MqttMessageIdVariableHeader.from(4)),
                MqttMessageBuilders.unsubscribe()
                        .messageId(3)
                        .addTopicFilter("rejections/#")
                        .build(),
                MqttMessage.PINGREQ);
        ByteBuf all = Unpooled.wrappedBuffer(encoder.outboundMessages().toArray(ByteBuf[]::new));
        byte[] bytes = ByteBufUtil.getBytes(all);
        all.release();
        return bytes;
    }
}
