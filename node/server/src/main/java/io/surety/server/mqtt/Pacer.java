package io.surety.server.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.surety.api.Gateway;
import io.surety.server.request.Arrival;
import io.surety.server.request.Standing;
import io.surety.server.request.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a connection is read. While the stream that it last sent to has its hands full, it is read once a turn,
 * and nothing is decoded before that turn.
 */
final class Pacer extends ChannelInboundHandlerAdapter {
    /** What is read this soon after a wait was probably sent during it. */
    private static final long LEFTOVERS_NS = Duration.ofMillis(200).toNanos();

    /** A connection's wait for its turn, with what had been read when it began. */
    private record Wait(Throttle.Turn turn, List<ByteBuf> held) {}

    private final Gateway gateway;
    private boolean wanted = true;
    private Topics.@Nullable Source source;
    private long readingsMs;
    private long readNs;
    private @Nullable Wait wait;
    private @Nullable Arrival waitBegan;
    private long waitEndedNs;

    Pacer(Gateway gateway) {
        this.gateway = gateway;
    }

    /** Notes the stream of a message that has just been read, and the time of its latest reading. */
    @SuppressWarnings("ReferenceEquality") // Storing a reference in an old object makes work for the collector.
    void saw(Topics.Source stream, long latestMs, long nowNs) {
        if (source != stream) {
            source = stream;
        }
        readingsMs = latestMs;
        readNs = nowNs;
    }

    /** For the message that is being read, which may have been made to wait. */
    Arrival arrival() {
        Arrival now = Arrival.now(gateway);
        if (waitBegan != null && now.atNs() - waitEndedNs > LEFTOVERS_NS) {
            waitBegan = null;
        }
        return waitBegan == null ? now : waitBegan;
    }

    boolean waiting() {
        return wait != null;
    }

    void want(ChannelHandlerContext context, boolean more) {
        if (wanted != more) {
            wanted = more;
            context.channel().config().setAutoRead(wanted && wait == null);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (wait != null) {
            wait.held.add(bytes);
        } else if (source == null || source.throttle.isOpen()) {
            context.fireChannelRead(bytes);
        } else {
            Arrival began = Arrival.now(gateway);
            // These readings are taken to be as old as the last ones were.
            long sinceMs = TimeUnit.NANOSECONDS.toMillis(began.atNs() - readNs);
            Standing standing = Standing.of(began.streams(), source.stream, readingsMs + sinceMs);
            Throttle.Turn turn = source.throttle.await(
                    Publisher.MESSAGE_BYTES + bytes.readableBytes(),
                    0,
                    standing,
                    _ -> context.executor().execute(() -> resume(context, began)));
            wait = new Wait(turn, new ArrayList<>(List.of(bytes)));
            context.channel().config().setAutoRead(false);
        }
    }

    private void resume(ChannelHandlerContext context, Arrival began) {
        Wait ended = wait;
        if (ended != null) {
            wait = null;
            waitBegan = began.heldUp() ? began : null;
            waitEndedNs = System.nanoTime();
            ended.held.forEach(context::fireChannelRead);
            context.fireChannelReadComplete();
            ended.turn.leave();
            context.channel().config().setAutoRead(wanted);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (wait != null) {
            wait.turn.leave();
            wait.held.forEach(ByteBuf::release);
            wait = null;
        }
    }
}
