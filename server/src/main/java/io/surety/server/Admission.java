package io.surety.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a port's new connections while it has its share of the process's files. A node that cannot open a data file
 * halts, so clients must never hold them all.
 */
final class Admission extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final int MAX_CONNECTIONS = 100_000;
    private static final long WARN_EVERY_NS = TimeUnit.MINUTES.toNanos(1);

    private final String port;
    private final int limit;
    private final AtomicInteger open = new AtomicInteger();
    private long nextWarningNs = System.nanoTime();

    Admission(String port, int limit) {
        this.port = port;
        this.limit = limit;
    }

    static Admission ofFiles(String port, int percent) {
        long files =
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
        return new Admission(port, (int) Math.min(MAX_CONNECTIONS, files / 100 * percent));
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
                    "the {} port is closing new connections, as it has {}: add nodes, or raise the limit on open files",
                    port,
                    limit);
        }
    }
}
