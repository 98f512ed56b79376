package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test plays the node, and gives the link its time. */
class NodeLinkTest {
    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final NodeLink link;
    private final Socket node;
    private long nowNs;

    NodeLinkTest() throws IOException {
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            link = new NodeLink("127.0.0.1:" + port.getLocalPort(), loop::add, ClientOptions.DEFAULTS, nowNs);
            link.request(new Message.FindRoute("readings"), _ -> {});
            node = port.accept();
        }
    }

    @AfterEach
    void close() throws IOException {
        link.close("the test is over");
        node.close();
    }

    @Test
    void aNodeThatProvedOnlySlowIsGivenLongerForAWhile() throws Exception {
        assertThat(outlasts(300)).isFalse();
        assertThat(outlasts(500)).isTrue();
        assertThat(outlasts(900)).isTrue();
        assertThat(outlasts(1000)).isFalse();

        for (int second = 0; second < 10; second++) {
            pass(1000);
            assertThat(outlasts(10)).isTrue();
        }
        assertThat(outlasts(200)).isFalse();
    }

    @Test
    void aLongPauseEarnsNoPatience() throws Exception {
        assertThat(outlasts(2000)).isFalse();
        assertThat(outlasts(200)).isFalse();
    }

    /** Whether the node still counts as alive just before it answers a ping that is so old. */
    private boolean outlasts(long silenceMs) throws IOException, InterruptedException {
        pass(50);
        pass(silenceMs);
        boolean alive = link.alive();
        node.getOutputStream().write(new Frame(Frame.NO_REQUEST, new Message.Pong()).encode());
        loop.take().run();
        return alive;
    }

    private void pass(long ms) {
        nowNs += Duration.ofMillis(ms).toNanos();
        link.tick(nowNs);
    }
}
