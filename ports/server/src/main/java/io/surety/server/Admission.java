package io.surety.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a port's new connections while clients hold their share of the files. It runs on the one thread that accepts. */
@ChannelHandler.Sharable
final class Admission extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final long WARN_EVERY_NS = TimeUnit.MINUTES.toNanos(1);

    private final String port;
    private final ClientFiles.Kind kind;
    private final ClientFiles files;
    private long nextWarningNs = System.nanoTime();

    Admission(String port, ClientFiles.Kind kind, ClientFiles files) {
        this.port = port;
        this.kind = kind;
        this.files = files;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel connection = (Channel) accepted;
        if (files.admit(connection, kind)) {
            context.fireChannelRead(connection);
            return;
        }
        // It has no loop yet, and waiting for a busy one would keep its file open.
        connection.unsafe().closeForcibly();
        if (System.nanoTime() - nextWarningNs >= 0) {
            nextWarningNs = System.nanoTime() + WARN_EVERY_NS;
            LOG.warn(
                    "the {} port is closing new connections, as clients hold {}: add nodes, or raise the limit on open files",
                    port,
                    files.held());
        }
    }
}
