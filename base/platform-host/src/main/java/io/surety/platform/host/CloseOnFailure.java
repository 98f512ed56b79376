package io.surety.platform.host;

import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a connection that broke or spoke nonsense. Any other failure is this node's own, and halts it. */
@Sharable
final class CloseOnFailure extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(CloseOnFailure.class);

    /** A peer with the wrong certificate tries again many times a second. */
    private static final long WARNING_INTERVAL_NS = Duration.ofSeconds(5).toNanos();

    private final Consumer<Throwable> halt;
    private long nextWarningNs = System.nanoTime();

    CloseOnFailure(Consumer<Throwable> halt) {
        this.halt = halt;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof DecoderException) {
            if (System.nanoTime() - nextWarningNs >= 0) {
                nextWarningNs = System.nanoTime() + WARNING_INTERVAL_NS;
                LOG.warn(
                        "Closing the peer connection from {}: {}",
                        context.channel().remoteAddress(),
                        cause.getMessage());
            }
        } else if (!(cause instanceof IOException)) {
            halt.accept(cause);
        }
        var unused = context.close();
    }
}
