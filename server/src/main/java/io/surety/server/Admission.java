package io.surety.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a port's new connections while the clients of all ports hold some share of the process's files. A node that
 * cannot open a data file halts, so they must never hold them all. It runs on the one thread that accepts.
 */
@ChannelHandler.Sharable
final class Admission extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final int MAX_FILES_COUNTED = 125_000;
    private static final long WARN_EVERY_NS = TimeUnit.MINUTES.toNanos(1);

    private final String port;
    private final int limit;
    private final AtomicInteger open;
    private long nextWarningNs = System.nanoTime();

    Admission(String port, int limit, AtomicInteger open) {
        this.open = open;
        this.port = port;
        this.limit = limit;
    }

    static Admission ofFiles(String port, int percent, AtomicInteger open) {
        long files =
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
        return new Admission(port, (int) Math.min(MAX_FILES_COUNTED, files) * percent / 100, open);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel connection = (Channel) accepted;
        if (open.get() < limit) {
            open.incrementAndGet();
            var _ = connection.closeFuture().addListener(_ -> open.decrementAndGet());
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
                    limit);
        }
    }
}
