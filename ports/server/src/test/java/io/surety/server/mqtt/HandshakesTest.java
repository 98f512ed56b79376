package io.surety.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HandshakesTest {
    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final List<Integer> begun = new ArrayList<>();
    /** Each takes 10 ms. */
    private final Handshakes handshakes =
            new Handshakes((_, task) -> turns.add(task), () -> begun.size() * 10_000_000L);

    @Test
    void aTurnBeginsOnlyATicksWorthAndTheNewestFirst() {
        add(1, 2, 3, 4, 5);
        turns.remove().run();
        assertThat(begun).containsExactly(5, 4, 3);

        add(6);
        turns.remove().run();
        assertThat(begun).containsExactly(5, 4, 3, 6, 2, 1);
        assertThat(turns).isEmpty();

        add(7);
        turns.remove().run();
        assertThat(begun).endsWith(7);
    }

    @Test
    void itIsCrowdedOnlyForAWhileAfterSomeHadToWait() {
        add(1, 2);
        turns.remove().run();
        assertThat(handshakes.isCrowded()).isFalse();

        add(3, 4, 5, 6);
        turns.remove().run();
        turns.remove().run();
        assertThat(handshakes.isCrowded()).isTrue();

        for (int client = 0; client < 400; client++) {
            add(client);
            turns.remove().run();
        }
        assertThat(handshakes.isCrowded()).isFalse();
    }

    private void add(int... clients) {
        for (int client : clients) {
            handshakes.add(() -> begun.add(client));
        }
    }

    @Test
    void theHelloOfAClientThatHasGoneIsNotRead() throws IOException {
        Pipe pipe = Pipe.open();
        try (Pipe.SourceChannel node = pipe.source()) {
            node.configureBlocking(false);
            try (Pipe.SinkChannel client = pipe.sink()) {
                assertThat(Handshakes.readHello(node, Unpooled.buffer(512))).isZero();
                client.write(ByteBuffer.allocate(200));
                assertThat(Handshakes.readHello(node, Unpooled.buffer(512))).isEqualTo(200);
                client.write(ByteBuffer.allocate(200));
            }
            assertThat(Handshakes.readHello(node, Unpooled.buffer(512))).isEqualTo(-1);
        }
    }
}
