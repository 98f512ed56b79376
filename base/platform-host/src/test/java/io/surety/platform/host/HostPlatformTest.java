package io.surety.platform.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Network.Lane;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HostPlatformTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
    private final BlockingQueue<Throwable> halts = new LinkedBlockingQueue<>();
    private final List<HostPlatform> platforms = new ArrayList<>();
    private Path directory;
    private int port;
    private HostPlatform sender;
    private HostPlatform receiver;

    @BeforeEach
    void startTwo(@TempDir Path temporary) throws IOException {
        directory = temporary;
        try (ServerSocket probe = new ServerSocket(0, 1, LOOPBACK)) {
            port = probe.getLocalPort();
        }
        receiver = start("receiver", port);
        sender = start("sender", 0);
    }

    private HostPlatform start(String name, int peerPort) {
        HostPlatform platform =
                new HostPlatform(directory.resolve(name), new InetSocketAddress(LOOPBACK, peerPort), null, halts::add);
        platform.network().listen((bytes, length) -> received.add(Arrays.copyOf(bytes, length)));
        platforms.add(platform);
        return platform;
    }

    @AfterEach
    void stop() {
        platforms.forEach(HostPlatform::close);
        assertThat(halts).isEmpty();
    }

    private void send(Lane lane, byte[] message) {
        CompletableFuture.runAsync(() -> sender.network().send("localhost:" + port, lane, message), sender.mainLoop())
                .join();
    }

    @Test
    void carriesMessagesOfEverySize() throws InterruptedException {
        for (int size : new int[] {0, 1, 70_000, Network.MAX_MESSAGE_BYTES}) {
            byte[] message = new byte[size];
            new Random(size).nextBytes(message);
            send(Lane.BULK, message);
            assertThat(received.take()).isEqualTo(message);
        }
    }

    @Test
    void messagesThatComeInPiecesOnTwoConnectionsStayApart() throws IOException, InterruptedException {
        byte[][] messages = {{1, 2, 3, 4, 5}, {6, 7, 8, 9, 10}};
        try (Socket first = new Socket(LOOPBACK, port);
                Socket second = new Socket(LOOPBACK, port)) {
            List<Socket> sockets = List.of(first, second);
            for (int at = 0; at < 14; at++) {
                for (int which = 0; which < 2; which++) {
                    ByteBuf frame = Frames.encode(UnpooledByteBufAllocator.DEFAULT, messages[which], 5);
                    sockets.get(which).setTcpNoDelay(true);
                    sockets.get(which).getOutputStream().write(frame.getByte(at));
                    frame.release();
                    Thread.sleep(2);
                }
            }
            assertThat(List.of(received.take(), received.take())).containsExactlyInAnyOrder(messages);
        }
    }

    @Test
    void reachesAPeerThatRestarted() throws InterruptedException {
        send(Lane.URGENT, new byte[] {1});
        assertThat(received.take()).containsExactly(1);
        receiver.close();
        send(Lane.URGENT, new byte[] {2});
        start("receiver", port);
        byte[] message;
        do {
            send(Lane.URGENT, new byte[] {2});
            message = received.poll(10, MILLISECONDS);
        } while (message == null);
        assertThat(message).containsExactly(2);
    }

    @Test
    void closesAConnectionThatBringsOnlyAnotherNodesMessages() throws IOException, InterruptedException {
        receiver.network().listen((bytes, length) -> {
            receiver.network().noteAddressee(bytes[0] == 1);
            received.add(Arrays.copyOf(bytes, length));
        });
        try (Socket shared = new Socket(LOOPBACK, port);
                Socket wrong = new Socket(LOOPBACK, port)) {
            write(shared, 0, 1);
            assertThat(List.of(received.take(), received.take())).hasSize(2);
            write(wrong, 0);
            assertThat(received.take()).containsExactly(0);
            wrong.setSoTimeout(30_000);
            assertThat(wrong.getInputStream().read()).isEqualTo(-1);

            write(shared, 1);
            assertThat(received.take()).containsExactly(1);
        }
    }

    /** Messages of one byte each, in one packet. */
    private static void write(Socket socket, int... messages) throws IOException {
        ByteArrayOutputStream frames = new ByteArrayOutputStream();
        for (int message : messages) {
            ByteBuf frame = Frames.encode(UnpooledByteBufAllocator.DEFAULT, new byte[] {(byte) message}, 1);
            frame.readBytes(frames, frame.readableBytes()).release();
        }
        frames.writeTo(socket.getOutputStream());
    }

    @Test
    void dropsWhatAStalledPeerCannotTake() throws InterruptedException {
        Semaphore resume = new Semaphore(0);
        receiver.mainLoop().execute(resume::acquireUninterruptibly);
        for (int i = 0; i < 200; i++) {
            send(Lane.BULK, new byte[1 << 20]);
        }
        resume.release();
        while (received.stream().noneMatch(message -> message.length == 0)) {
            send(Lane.BULK, new byte[0]);
            Thread.sleep(10);
        }
        assertThat(received.stream().filter(message -> message.length > 0).count())
                .isLessThan(200);
    }

    @Test
    void closesAConnectionThatSendsADamagedFrame() throws IOException {
        byte[][] frames = {{0, 0, 0, 1, 1, 0, 0, 0, 0, 42}, {0, 0, 0, 0, 2, 0, 0, 0, 0}, {'G', 'E', 'T', ' ', '/'}};
        for (byte[] frame : frames) {
            try (Socket socket = new Socket(LOOPBACK, port)) {
                socket.getOutputStream().write(frame);
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }
        assertThat(received).isEmpty();
    }

    @Test
    void aThrowOnAnyLoopHalts() throws InterruptedException {
        RuntimeException failure = new IllegalStateException("broken");
        Runnable throwing = () -> {
            throw failure;
        };
        for (Loop loop : List.of(sender.mainLoop(), sender.diskLoop(0), sender.workerLoop(-3))) {
            loop.execute(throwing);
            assertThat(halts.take()).isSameAs(failure);
            loop.schedule(1, throwing);
            assertThat(halts.take()).isSameAs(failure);
        }
        receiver.network().listen((_, _) -> throwing.run());
        send(Lane.URGENT, new byte[0]);
        assertThat(halts.take()).isSameAs(failure);
    }

    @Test
    void aTimerCancelledOnItsLoopNeverRuns() throws InterruptedException {
        Loop loop = sender.workerLoop(0);
        loop.execute(() -> {
            loop.schedule(0, () -> received.add(new byte[] {1})).cancel();
            loop.schedule(5, () -> received.add(new byte[] {2}));
        });
        assertThat(received.take()).containsExactly(2);
    }

    @Test
    void aPortInUseIsNamed() {
        assertThatThrownBy(() -> start("third", port)).hasMessageContaining("cannot listen for peers on");
    }
}
