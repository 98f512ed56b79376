package io.surety.server.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.surety.server.request.MemoryBudget;

/** Charges the memory budget for the bytes that the decoder holds while a packet arrives. */
final class PartialPacket extends ChannelInboundHandlerAdapter {
    /** All that a client may send before it has shown its token. */
    private static final int MAX_CONNECT_BYTES = 8192;

    private final MemoryBudget.Lease lease;
    private boolean first = true;
    private long strangerBytes;

    PartialPacket(MemoryBudget budget) {
        lease = budget.lease();
    }

    void decoded() {
        first = false;
        lease.release();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (first ? strangerBytes > MAX_CONNECT_BYTES : !lease.tryTake(bytes.readableBytes())) {
            bytes.release();
            context.fireExceptionCaught(MemoryBudget.exhausted());
            return;
        }
        strangerBytes += bytes.readableBytes();
        context.fireChannelRead(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        lease.release();
        context.fireChannelInactive();
    }
}
