package io.surety.server;

import static io.netty.handler.codec.mqtt.MqttQoS.EXACTLY_ONCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Step;
import io.surety.client.Credentials;
import io.surety.server.access.Access;
import io.surety.server.access.ClusterSecrets;
import io.surety.server.access.NodeSecrets;
import io.surety.server.access.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A meter of equal pulses, all with one packet id, that connects with various tokens. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MqttTokensTest {
    private static final String HOST = "127.0.0.1";

    private final FakeGateway gateway = new FakeGateway();
    private final List<MqttClient> clients = new ArrayList<>();
    private Access access;
    private SSLContext tls;
    private Server server;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        gateway.mapBy("{topic: meter, csv: [home, load], time: arrival}");
        gateway.horizonMs = 17_000;
        gateway.sessions.regroup(3);
        ClusterSecrets secrets = new ClusterSecrets(directory.resolve("secrets"));
        Path own = secrets.provide(HOST);
        access = NodeSecrets.read(own).clients();
        Files.writeString(
                own.resolve("tokens.sha256"),
                "ingest %s\ningest %s\ningest %s\nadmin %s\nread %s\n"
                        .formatted(
                                access.holderOf("old"),
                                access.holderOf("new"),
                                access.holderOf("third"),
                                access.holderOf("admin"),
                                access.holderOf("read")));
        server = Server.start(gateway, NodeSecrets.read(own).clients(), HOST, 0, 0, 0);
        tls = Credentials.read(secrets.authorityFile(), secrets.tokenFile(Role.INGEST))
                .tls()
                .orElseThrow();
    }

    @AfterEach
    void stop() throws IOException {
        for (MqttClient client : clients) {
            client.close();
        }
        server.close();
    }

    private MqttClient connect(String token, boolean clean, boolean expectsSession) throws IOException {
        MqttClient client = new MqttClient(tls.getSocketFactory().createSocket(HOST, server.mqttPort()));
        clients.add(client);
        client.send(MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_3_1_1)
                .clientId("meter")
                .cleanSession(clean)
                .username("meter")
                .password(token.getBytes(UTF_8))
                .build());
        assertThat(((MqttConnAckMessage) client.read()).variableHeader().isSessionPresent())
                .isEqualTo(expectsSession);
        return client;
    }

    private MqttClient pulse(MqttClient client, int countedAfterwards) throws IOException {
        return pulse(client, "1,1", countedAfterwards);
    }

    private MqttClient pulse(MqttClient client, String payload, int countedAfterwards) throws IOException {
        client.publishAgain(1, EXACTLY_ONCE, "meter", payload);
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBREC);
        assertThat(gateway.saved).hasSize(countedAfterwards);
        return client;
    }

    private static void release(MqttClient client) throws IOException {
        client.sendHex("62020001");
        assertThat(client.read().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBCOMP);
    }

    @Test
    void aResendUnderANewTokenCountsOnce() throws IOException {
        pulse(connect("old", false, false), 1);
        release(pulse(connect("new", false, true), 1));
        pulse(connect("new", false, true), 2);
    }

    @Test
    void aNewPulseCountsAfterGoingBackToTheOldToken() throws IOException {
        pulse(connect("old", false, false), 1).close();
        release(connect("new", false, true));
        pulse(connect("old", false, true), 2);
    }

    @Test
    void aResendCountsOnceAfterGoingBackToTheOldToken() throws IOException {
        connect("old", false, false).close();
        pulse(connect("new", false, true), 1).close();
        release(pulse(connect("old", false, true), 1));
        pulse(connect("new", false, true), 2);
    }

    @Test
    void aMeterThatTakesAnyTokenAtEachConnectionIsCountedExactly() throws IOException {
        Random random = new Random(1);
        MqttClient client = connect("old", false, false);
        for (int pulses = 1; pulses <= 30; pulses++) {
            do {
                client = connectSomeTimes(pulse(client, pulses), random);
            } while (random.nextBoolean());
            release(client);
            client = connectSomeTimes(client, random);
        }
    }

    private MqttClient connectSomeTimes(MqttClient present, Random random) throws IOException {
        MqttClient client = present;
        while (random.nextBoolean()) {
            client = connect(List.of("old", "new", "third").get(random.nextInt(3)), false, true);
        }
        return client;
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "admin"})
    void aNewPulseCountsAfterACleanStartWithAnotherToken(String other) throws IOException {
        pulse(connect("old", false, false), 1).close();
        connect(other, true, false).close();
        pulse(connect("old", false, false), 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "admin"})
    void anotherSendersTokenTakesOverTheSession(String other) throws IOException {
        MqttClient first = pulse(connect("old", false, false), 1);
        release(pulse(connect(other, false, true), 1));
        assertThat(first.read()).isNull();
    }

    @Test
    void noReadTokenCutsOffOrCleansASession() throws IOException {
        MqttClient first = pulse(connect("old", false, false), 1);
        release(connect("read", false, false));
        connect("read", true, false);
        pulse(first, 1);
        pulse(connect("old", false, true), 1);
    }

    @Test
    void noOtherTokenCutsOffAClientThatHasNoSession() throws IOException {
        MqttClient first = pulse(connect("old", true, false), 1);
        for (String other : List.of("new", "admin", "read")) {
            release(connect(other, false, false));
            release(connect(other, true, false));
        }
        release(pulse(first, 1));
        pulse(first, 2);
    }

    @Test
    void aDeviceThatStartsCleanWithItsNewTokenInheritsNothing() throws IOException {
        pulse(connect("old", false, false), 1);
        connect("new", true, false);
        pulse(connect("new", false, false), 2);
    }

    /** 0.3.0 named a session after its token, and 0.3.1 the admin's after that role. */
    @ParameterizedTest
    @CsvSource({"old, false", "admin, false", "admin, true"})
    void aSessionOfAnEarlierReleaseIsResumed(String token, boolean byRole) throws Exception {
        leaveAPulseInASessionNamedAfter(byRole ? "ADMIN" : access.holderOf(token));
        release(pulse(connect(token, false, true), 1));
        pulse(connect(token, false, true), 2);
        pulse(connect("new", false, true), 2);
        assertThat(gateway.kept.read(0, Long.MAX_VALUE).join())
                .as("the resend is in doubt")
                .isNotEmpty();
    }

    @Test
    void itPassesToAnotherTokenAfterOneConnection() throws Exception {
        leaveAPulseInASessionNamedAfter(access.holderOf("old"));
        MqttClient first = connect("old", false, true);
        release(first);
        pulse(first, 2);
        release(pulse(connect("new", false, true), 2));
        pulse(connect("old", false, true), 3);
    }

    private void leaveAPulseInASessionNamedAfter(String scope) throws Exception {
        pulse(connect("old", false, false), 1);
        gateway.sessions.regroup(3);
        byte[] name = MessageDigest.getInstance("SHA-256").digest(("meter\0" + scope).getBytes(UTF_8));
        for (Step step : List.copyOf(gateway.sessions.taken)) {
            if (step instanceof InSession(Caller caller, var action)) {
                Connection named = new Connection(
                        ByteBuffer.wrap(name).getLong(), 1, caller.connection().expiryMs());
                Step stored = new InSession(new Caller(named, caller.turn(), caller.sequence()), action);
                gateway.sessions
                        .take(Math.floorMod(named.client(), 3), List.of(stored))
                        .join();
            }
        }
    }
}
