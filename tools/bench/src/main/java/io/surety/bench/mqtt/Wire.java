package io.surety.bench.mqtt;

import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import org.jspecify.annotations.Nullable;

/** A socket that never blocks, with or without TLS. A Netty channel for each home would take more CPU than the nodes do. */
final class Wire {
    /** Those of the one thread that serves many wires. */
    static final class Buffers {
        private static final int BYTES = 1 << 20;

        private final ByteBuffer received = ByteBuffer.allocateDirect(BYTES);
        private final ByteBuffer opened = ByteBuffer.allocateDirect(2 * BYTES);
        private final ByteBuffer outgoing = ByteBuffer.allocateDirect(BYTES);
        private final ByteBuffer sealed = ByteBuffer.allocateDirect(2 * BYTES);
    }

    private static final byte[] NOTHING = {};

    private final SocketChannel socket;
    private final SelectionKey key;
    private final Buffers buffers;
    private @Nullable SSLEngine tls;
    private boolean connected;
    private boolean secured;
    private byte[] unopened = NOTHING;
    private byte[] unread = NOTHING;
    private ByteBuffer unsent = ByteBuffer.wrap(NOTHING);

    Wire(Selector selector, Object owner, Buffers buffers) throws IOException {
        this.buffers = buffers;
        socket = SocketChannel.open().setOption(StandardSocketOptions.TCP_NODELAY, true);
        key = socket.configureBlocking(false).register(selector, 0, owner);
    }

    void connect(@Nullable InetSocketAddress source, InetSocketAddress node, @Nullable SSLEngine engine)
            throws IOException {
        tls = engine;
        key.interestOps(socket.bind(source).connect(node) ? SelectionKey.OP_WRITE : SelectionKey.OP_CONNECT);
    }

    /** Whether it may be written to. */
    boolean ready() {
        return tls == null ? connected : secured;
    }

    /** Called when it is selected. Gives what has come, after anything that was {@linkplain #keep kept}. */
    ByteBuffer serve() throws IOException {
        if (!connected || unsent.hasRemaining()) {
            connected = socket.finishConnect();
            send(ByteBuffer.wrap(NOTHING));
        }
        ByteBuffer received = buffers.received.clear().put(tls == null ? unread : unopened);
        if (socket.read(received) < 0) {
            throw new EOFException();
        }
        return tls == null ? received.flip() : open(tls, received.flip());
    }

    void keep(ByteBuffer rest) {
        unread = copyOf(rest);
    }

    private ByteBuffer open(SSLEngine engine, ByteBuffer received) throws IOException {
        ByteBuffer opened = buffers.opened.clear().put(unread);
        SSLEngineResult result;
        do {
            result = engine.unwrap(received, opened);
            if (!secured) {
                shakeHands(engine);
            }
        } while (received.hasRemaining() && result.getStatus() == SSLEngineResult.Status.OK);
        unopened = copyOf(received);
        return opened.flip();
    }

    private void shakeHands(SSLEngine engine) throws IOException {
        for (HandshakeStatus need; !secured && (need = engine.getHandshakeStatus()) != HandshakeStatus.NEED_UNWRAP; ) {
            switch (need) {
                case NEED_TASK -> engine.getDelegatedTask().run();
                case NEED_WRAP -> write(NOTHING);
                default -> secured = true;
            }
        }
    }

    void write(byte[] bytes) throws IOException {
        ByteBuffer outgoing = buffers.outgoing.clear().put(bytes).flip();
        if (tls == null) {
            send(outgoing);
            return;
        }
        ByteBuffer sealed = buffers.sealed.clear();
        do {
            if (tls.wrap(outgoing, sealed).getStatus() != SSLEngineResult.Status.OK) {
                throw new EOFException();
            }
        } while (outgoing.hasRemaining());
        send(sealed.flip());
    }

    private void send(ByteBuffer bytes) throws IOException {
        boolean anyNew = bytes.hasRemaining();
        socket.write(unsent.hasRemaining() ? unsent : bytes);
        if (bytes.hasRemaining() || !anyNew) {
            unsent = ByteBuffer.allocate(unsent.remaining() + bytes.remaining())
                    .put(unsent)
                    .put(bytes)
                    .flip();
            key.interestOps(SelectionKey.OP_READ | (unsent.hasRemaining() ? SelectionKey.OP_WRITE : 0));
        }
    }

    void close() {
        ReferenceCountUtil.release(tls);
        try {
            socket.close();
        } catch (IOException _) {
            // It is given up either way.
        }
    }

    private static byte[] copyOf(ByteBuffer rest) {
        byte[] copy = rest.hasRemaining() ? new byte[rest.remaining()] : NOTHING;
        rest.get(copy);
        return copy;
    }
}
