package io.surety.server.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A device's socket. It is met about once a second, so each object on the way to it is a cache miss. Once its client is
 * accepted, bytes therefore go past the pipeline, which is left with all that is rare: handshakes, ends, errors and full buffers.
 */
public final class DeviceChannel extends NioSocketChannel {
    private static final int MAX_READS = 16;
    private static final int MAX_RECORD_BYTES = 17 << 10;

    /** Those of one loop. */
    static final class Buffers {
        private final ByteBuffer received = ByteBuffer.allocateDirect(MqttPort.MAX_READ_BYTES);
        private final ByteBuffer opened = ByteBuffer.allocateDirect(MAX_RECORD_BYTES + MqttPort.MAX_READ_BYTES);
        private final ByteBuffer sealed = ByteBuffer.allocateDirect(MAX_RECORD_BYTES);
    }

    /** Accepts devices. */
    public static final class Acceptor extends NioServerSocketChannel {
        @Override
        protected int doReadMessages(List<Object> accepted) throws IOException {
            SocketChannel socket = javaChannel().accept();
            return socket != null && accepted.add(new DeviceChannel(this, socket)) ? 1 : 0;
        }
    }

    private @Nullable Packets packets;
    private @Nullable SSLEngine tls;
    private boolean direct;
    private boolean greeting;

    private DeviceChannel(Channel parent, SocketChannel socket) {
        super(parent, socket);
    }

    void shakeHandsInTurn(Handshakes handshakes) {
        config().setAutoRead(false);
        handshakes.add(() -> {
            if (isOpen()) {
                config().setAutoRead(true);
                greeting = true;
                readNow();
                greeting = false;
            }
        });
    }

    @Override
    protected int doReadBytes(ByteBuf into) throws Exception {
        return greeting ? Handshakes.readHello(javaChannel(), into) : super.doReadBytes(into);
    }

    void readInto(Packets reader) {
        packets = reader;
        SslHandler handler = pipeline().get(SslHandler.class);
        tls = handler != null ? handler.engine() : null;
        // This engine itself keeps a record that has not come whole, so its handler holds no bytes between reads.
        direct = tls == null || tls instanceof ReferenceCountedOpenSslEngine;
        // Whether the client has already gone must be known before its session is opened, and cannot wait for a tick.
        eventLoop().execute(() -> {
            if (isOpen() && config().isAutoRead()) {
                readNow();
            }
        });
    }

    @Override
    protected AbstractNioUnsafe newUnsafe() {
        return new NioByteUnsafe() {
            @Override
            public void handle(IoRegistration registration, IoEvent event) {
                if (packets == null || !((NioIoEvent) event).ops().equals(NioIoOps.READ)) {
                    super.handle(registration, event);
                } else if (!packets.connection.waitsForTurn()) {
                    readNow();
                }
            }
        };
    }

    void readNow() {
        if (packets == null || !direct || !readPastPipeline(packets)) {
            unsafe().read();
        }
    }

    /** Returns false if the socket has ended, which the pipeline then finds too. */
    private boolean readPastPipeline(Packets reader) {
        ByteBuffer received = reader.desk.buffers.received;
        try {
            for (int reads = 1; javaChannel().read(received.clear()) >= 0; reads++) {
                boolean filled = !received.hasRemaining();
                open(received.flip(), reader);
                if (!filled || reads == MAX_READS || !isOpen() || !config().isAutoRead()) {
                    return true;
                }
            }
            return false;
        } catch (SSLException damage) {
            pipeline().fireExceptionCaught(new DecoderException(damage));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void open(ByteBuffer received, Packets reader) throws SSLException {
        if (tls == null) {
            reader.take(received);
            return;
        }
        ByteBuffer opened = reader.desk.buffers.opened;
        for (boolean more = received.hasRemaining(); more; ) {
            SSLEngineResult result = tls.unwrap(received, opened.clear());
            reader.take(opened.flip());
            more = received.hasRemaining() && result.getStatus() != SSLEngineResult.Status.CLOSED;
            if (more && result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
                throw new SSLException("the engine takes no more");
            }
        }
    }

    /** Sends all the bytes. Gives null if the socket has taken them at once. */
    static @Nullable ChannelFuture send(Channel channel, ByteBuffer bytes, Buffers buffers) {
        ChannelOutboundBuffer earlier = channel.unsafe().outboundBuffer();
        if (channel instanceof DeviceChannel socket
                && socket.direct
                && earlier != null
                && earlier.totalPendingWriteBytes() == 0) {
            return socket.sendPastPipeline(bytes, buffers.sealed);
        }
        return writeRest(bytes, channel);
    }

    private @Nullable ChannelFuture sendPastPipeline(ByteBuffer bytes, ByteBuffer sealed) {
        ChannelFuture unsent = null;
        try {
            if (tls == null) {
                javaChannel().write(bytes);
            } else {
                tls.wrap(bytes, sealed.clear());
                javaChannel().write(sealed.flip());
                // A handler's context writes what that handler has sealed.
                unsent = sealed.hasRemaining() ? writeRest(sealed, pipeline().context(SslHandler.class)) : null;
            }
        } catch (IOException failure) {
            return newFailedFuture(failure);
        }
        return bytes.hasRemaining() ? writeRest(bytes, this) : unsent;
    }

    private static ChannelFuture writeRest(ByteBuffer bytes, ChannelOutboundInvoker way) {
        return way.writeAndFlush(Unpooled.copiedBuffer(bytes));
    }
}
