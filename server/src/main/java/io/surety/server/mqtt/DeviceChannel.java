package io.surety.server.mqtt;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device's socket. It is met about once a second, so each object on the way to it is a cache miss. Once its client is
 * accepted, bytes therefore go past the pipeline, which is left with all that is rare: ends, errors and full buffers.
 */
public final class DeviceChannel extends NioSocketChannel {
    private static final int MAX_READS = 16;
    private static final boolean PIPE = Boolean.getBoolean("x.pipe");

    /** Accepts devices. */
    public static final class Acceptor extends NioServerSocketChannel {
        @Override
        protected int doReadMessages(List<Object> accepted) throws IOException {
            SocketChannel socket = javaChannel().accept();
            return socket != null && accepted.add(new DeviceChannel(this, socket)) ? 1 : 0;
        }
    }

    private @Nullable Packets packets;
    private boolean plain;

    private DeviceChannel(Channel parent, SocketChannel socket) {
        super(parent, socket);
    }

    void readInto(Packets reader) {
        packets = reader;
        plain = !PIPE && pipeline().get(SslHandler.class) == null;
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
                } else if (packets.mayRead()) {
                    readNow();
                }
            }
        };
    }

    void readNow() {
        if (packets == null || !plain || !readPastPipeline(packets)) {
            unsafe().read();
        }
    }

    /** Returns false if the socket has ended, which the pipeline then finds too. */
    private boolean readPastPipeline(Packets reader) {
        ByteBuffer buffer = reader.desk.received;
        try {
            for (int reads = 1; javaChannel().read(buffer.clear()) >= 0; reads++) {
                boolean filled = !buffer.hasRemaining();
                reader.take(buffer.flip());
                if (!filled || reads == MAX_READS || !isOpen() || !config().isAutoRead()) {
                    return true;
                }
            }
            return false;
        } catch (IOException _) {
            return false;
        }
    }

    /** Writes what the socket takes at once, unless something is to go before. The caller sends the rest down the pipeline. */
    void offer(ByteBuffer bytes) {
        ChannelOutboundBuffer earlier = unsafe().outboundBuffer();
        if (plain && earlier != null && earlier.totalPendingWriteBytes() == 0) {
            try {
                javaChannel().write(bytes);
            } catch (IOException _) {
                // The pipeline meets it again.
            }
        }
    }
}
