package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdicts;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays the client's loop, which gets so few turns that its own clock stands still, and the one node. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StarvedWriterTest {
    private static final long SLOW_TURN_MS = 600;

    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private ServerSocket port;
    private Socket node;
    private Nodes nodes;
    private Outbox outbox;
    private Dispatcher dispatcher;

    @BeforeEach
    void open() throws IOException {
        port = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        List<String> addresses = List.of("127.0.0.1:" + port.getLocalPort());
        StreamRoute route = StreamRoute.even(7, OutboxTest.SCHEMA, addresses, addresses);
        ClientOptions options = ClientOptions.DEFAULTS.withBatchInterval(Duration.ZERO);
        Horizon horizon = new Horizon(false);
        horizon.answer(horizon.beginRequest(), true, new Sighting(5_000, 0), 10_000);
        nodes = new Nodes(addresses, loop::add, options);
        outbox = new Outbox(route, options, new Callbacks(Runnable::run));
        dispatcher = new Dispatcher("readings", route, outbox, horizon, nodes, options);
        nodes.inTurn(0).request(new Message.Ping(), _ -> {});
        node = port.accept();
    }

    @AfterEach
    void close() throws IOException {
        nodes.close();
        node.close();
        port.close();
    }

    @Test
    void aNoticeGoesAheadOfAFirstBatchThatIsSlowToLeave() throws Exception {
        offer();

        assertThat(turnAfter(SLOW_TURN_MS))
                .map(Frame::message)
                .hasExactlyElementsOfTypes(Message.Waiting.class, Message.Ingest.class);
    }

    @Test
    void noticesAreRenewedAtEachTurnUntilTheVerdict() throws Exception {
        offer();
        turnAfter(0);

        assertThat(namedIn(turnAfter(SLOW_TURN_MS))).containsExactly(5L);
        assertThat(namedIn(turnAfter(SLOW_TURN_MS))).containsExactly(5L);
    }

    @Test
    void aSlowVerdictDoesNotEndThem() throws Exception {
        offer();
        answer(turnAfter(SLOW_TURN_MS).getLast());
        offer();

        assertThat(namedIn(turnAfter(SLOW_TURN_MS))).containsExactly(5L);
    }

    private void offer() {
        ReadingBatch batch = new ReadingBatch(OutboxTest.SCHEMA, 1);
        batch.longs(0)[batch.addRow()] = 4_500;
        var _ = outbox.add(batch, () -> {});
    }

    private void answer(Frame batch) throws IOException, InterruptedException {
        node.getOutputStream().write(new Frame(batch.requestId(), new Message.Judged(Verdicts.allSaved(1))).encode());
        loop.take().run();
    }

    /** What the node gets from one turn. A request of the test's own marks its end. */
    private List<Frame> turnAfter(long waitMs) throws IOException, InterruptedException {
        Thread.sleep(waitMs);
        dispatcher.dispatch();
        nodes.inTurn(0).request(new Message.Hello(""), _ -> {});
        while (!loop.isEmpty()) {
            loop.remove().run();
        }
        DataInputStream in = new DataInputStream(node.getInputStream());
        List<Frame> frames = new ArrayList<>();
        while (true) {
            Frame frame = Frame.decode(in.readNBytes(in.readInt()));
            if (frame.message() instanceof Message.Hello) {
                return frames;
            }
            if (!(frame.message() instanceof Message.Ping)) {
                frames.add(frame);
            }
        }
    }

    private static List<Long> namedIn(List<Frame> frames) {
        return frames.stream()
                .flatMap(frame ->
                        frame.message() instanceof Message.Waiting notice ? notice.slides().stream() : Stream.empty())
                .toList();
    }
}
