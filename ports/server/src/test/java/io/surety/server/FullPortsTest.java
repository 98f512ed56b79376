package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Sighting;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import io.surety.server.access.Access;
import io.surety.server.webhook.Receivers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A known issue of a port that has no room. One batch fills it here, as many uploads at once do on a real node. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullPortsTest {
    private static final int ROOM_BYTES = 1 << 16;

    private final FakeGateway gateway = new FakeGateway();
    private final Server server =
            Server.start(gateway, Access.OPEN, Receivers.NONE, "127.0.0.1", 0, 0, 0, ROOM_BYTES, ROOM_BYTES);

    @AfterEach
    void close() {
        server.close();
    }

    @Test
    @ExpectedToFail(
            value = "that is left to notices, which a key's token cannot give",
            withExceptions = AssertionError.class)
    void aWriterThatIsTurnedAwayIsWaitedFor() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.ingestPort())) {
            socket.getOutputStream()
                    .write(new Frame(1, new Message.Ingest(7, 0, new byte[2 * ROOM_BYTES], Sighting.NONE, false))
                            .encode());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            Message reply;
            do {
                reply = Frame.decode(in.readNBytes(in.readInt())).message();
            } while (reply instanceof Message.Pong);
        }
        assertThat(gateway.awaitedStreams).isNotEmpty();
    }
}
