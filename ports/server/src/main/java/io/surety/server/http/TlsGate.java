package io.surety.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the TLS records that follow a request from the engine until it is answered. The next may be a close_notify, at
 * which Netty's native engine closes both directions.
 */
final class TlsGate extends ChannelDuplexHandler {
    /** The last two are the length of the rest. */
    private static final int HEADER_BYTES = 5;

    private final BooleanSupplier shut;
    private final Runnable afterPassing;
    /** Bytes, and the events that came after them. Its owner stops reading while there are any. */
    private final ArrayDeque<Object> held = new ArrayDeque<>();

    private @Nullable ChannelHandlerContext stoppedAt;
    private int headerSeen;
    private int length;
    private int bodyLeft;

    TlsGate(BooleanSupplier shut, Runnable afterPassing) {
        this.shut = shut;
        this.afterPassing = afterPassing;
    }

    boolean isHolding() {
        return stoppedAt != null;
    }

    /** Not at once, since the caller may be inside the engine. */
    void reopen() {
        ChannelHandlerContext context = stoppedAt;
        if (context != null) {
            context.executor().execute(() -> {
                pass(context);
                context.fireChannelReadComplete();
            });
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        held.add(bytes);
        pass(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        channelRead(context, event);
    }

    /** Decoders ask for more whenever a read gave them nothing whole. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!isHolding()) {
            context.read();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        held.forEach(ReferenceCountUtil::release);
        held.clear();
    }

    private void pass(ChannelHandlerContext context) {
        while (!held.isEmpty() && !shut.getAsBoolean()) {
            if (!(held.element() instanceof ByteBuf bytes)) {
                context.fireUserEventTriggered(held.remove());
                continue;
            }
            int count = takeOfRecord(bytes);
            context.fireChannelRead(count == bytes.readableBytes() ? held.remove() : bytes.readRetainedSlice(count));
        }
        stoppedAt = held.isEmpty() ? null : context;
        afterPassing.run();
    }

    /** Returns how many of these bytes belong to the present record. */
    private int takeOfRecord(ByteBuf bytes) {
        int count = 0;
        while (bodyLeft == 0 && count < bytes.readableBytes()) {
            length = (length & 0xFF) << Byte.SIZE | bytes.getUnsignedByte(bytes.readerIndex() + count++);
            headerSeen = (headerSeen + 1) % HEADER_BYTES;
            bodyLeft = headerSeen == 0 ? length : 0;
        }
        int ofBody = Math.min(bodyLeft, bytes.readableBytes() - count);
        bodyLeft -= ofBody;
        return count + ofBody;
    }
}
