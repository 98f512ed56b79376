package io.surety.server.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.server.request.MemoryBudget;
import java.util.List;

/**
 * Bounds the packet that Netty's decoder holds, and charges the budget for it. That decoder cannot read on after a packet
 * that is too large, and a client would send it again for ever. So a large message is cut short here, to be refused.
 */
final class Packets extends ByteToMessageDecoder {
    /** The most of a message that is read. */
    static final int MAX_READ_BYTES = 1 << 20;

    /** All that a client may send before it has shown its token. */
    private static final int MAX_CONNECT_BYTES = 12 << 10;

    static final int MAX_FIXED_HEADER_BYTES = 5;

    private final MemoryBudget.Lease lease;
    private boolean first = true;
    private boolean charged;
    private int packetBytes;
    private int toPass;
    private long toSkip;

    Packets(MemoryBudget budget) {
        lease = budget.lease();
    }

    /** Called as each packet is decoded. Returns its length as it was sent, without the fixed header. */
    int decoded() {
        first = false;
        if (charged) {
            charged = false;
            lease.release();
        }
        return packetBytes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        try {
            if (toPass == 0 && toSkip == 0) {
                begin(in, out);
            }
            if (toPass > 0) {
                int count = Math.min(toPass, in.readableBytes());
                toPass -= count;
                if (!first && toPass > 0) {
                    charge(context, count);
                }
                out.add(in.readRetainedSlice(count));
            } else {
                int count = (int) Math.min(toSkip, in.readableBytes());
                toSkip -= count;
                in.skipBytes(count);
            }
        } catch (SuretyException refusal) {
            toPass = 0;
            toSkip = Long.MAX_VALUE;
            in.skipBytes(in.readableBytes());
            context.fireExceptionCaught(refusal);
        }
    }

    private void charge(ChannelHandlerContext context, int bytes) {
        if (!lease.tryTake(bytes)) {
            throw MemoryBudget.exhausted();
        }
        charged = true;
        lease.arriving(
                (long) packetBytes - toPass,
                () -> context.executor().execute(() -> context.fireExceptionCaught(MemoryBudget.exhausted())));
    }

    /** Does nothing until the fixed header is whole. */
    private void begin(ByteBuf in, List<Object> out) {
        int length = 0;
        int lengthBytes = 0;
        for (boolean more = true; more; lengthBytes++) {
            if (1 + lengthBytes == MAX_FIXED_HEADER_BYTES) {
                throw new SuretyException(ErrorCode.BAD_REQUEST, "a packet's length has more than four bytes");
            } else if (in.readableBytes() < lengthBytes + 2) {
                return;
            }
            byte digit = in.getByte(in.readerIndex() + 1 + lengthBytes);
            length |= (digit & 0x7F) << (7 * lengthBytes);
            more = digit < 0;
        }
        packetBytes = length;
        int typeAndFlags = in.getUnsignedByte(in.readerIndex());
        boolean message = !first && typeAndFlags >> 4 == MqttMessageType.PUBLISH.value();
        if (!message && length > (first ? MAX_CONNECT_BYTES : Device.MAX_PACKET_BYTES)) {
            throw new SuretyException(ErrorCode.TOO_LARGE, "a packet of " + length + " bytes is too large");
        } else if (length <= MAX_READ_BYTES) {
            toPass = 1 + lengthBytes + length;
        } else {
            in.skipBytes(1 + lengthBytes);
            out.add(Unpooled.wrappedBuffer(new ByteWriter()
                    .putByte(typeAndFlags)
                    .putVarint(MAX_READ_BYTES)
                    .toBytes()));
            toPass = MAX_READ_BYTES;
            toSkip = (long) length - MAX_READ_BYTES;
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        lease.release();
    }
}
