package io.surety.server.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.server.request.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a connection's packets. A PUBLISH that has come whole, with nothing in it to object to, is taken where it lies. All
 * others go to Netty's decoder.
 *
 * <p>It bounds the packet that the decoder holds, and charges the budget for it. That decoder cannot read on after a packet
 * that is too large, and a client would send it again for ever. So a large message is cut short here, to be refused.
 */
final class Packets extends SimpleChannelInboundHandler<ByteBuf> {
    /** The most of a message that is read. */
    static final int MAX_READ_BYTES = 1 << 20;

    /** All that a client may send before it has shown its token. */
    private static final int MAX_CONNECT_BYTES = 12 << 10;

    static final int MAX_FIXED_HEADER_BYTES = 5;

    final Desk desk;
    final MqttConnection connection;
    private final MemoryBudget.Lease lease;
    private @Nullable ChannelHandlerContext context;
    private boolean first = true;
    private long heardAtNs;

    // Of the packet that is being read.
    private int headerBytes;
    private int typeAndFlags;
    private int packetBytes;
    private int toPass;
    private long toSkip;

    Packets(Channel channel, Desk desk) {
        super(ByteBuf.class);
        this.desk = desk;
        lease = desk.port.budget.lease();
        connection = new MqttConnection(desk.port, channel, this);
    }

    /** Called as each packet is decoded. Returns its length as it was sent, without the fixed header. */
    int decoded() {
        first = false;
        lease.release();
        return packetBytes;
    }

    long heardAtNs() {
        return heardAtNs;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext same, ByteBuf in) {
        for (ByteBuffer bytes : in.nioBuffers()) {
            take(bytes);
        }
    }

    void take(ByteBuffer in) {
        if (in.hasRemaining()) {
            heardAtNs = System.nanoTime();
        }
        byte[] bytes = desk.bytes;
        try {
            while (in.hasRemaining()) {
                int end = Math.min(in.remaining(), bytes.length);
                in.get(bytes, 0, end);
                for (int at = 0; at < end; ) {
                    at = step(bytes, at, end);
                }
            }
        } catch (RuntimeException refusal) {
            toPass = 0;
            toSkip = Long.MAX_VALUE;
            Objects.requireNonNull(context).fireExceptionCaught(refusal);
        }
    }

    /** Returns how far it has read. */
    private int step(byte[] bytes, int at, int end) {
        if (toPass > 0) {
            int count = Math.min(toPass, end - at);
            toPass -= count;
            if (!first && toPass > 0 && !lease.tryTake(count)) {
                throw MemoryBudget.exhausted();
            }
            pass(Unpooled.copiedBuffer(bytes, at, count));
            return at + count;
        } else if (toSkip > 0) {
            int count = (int) Math.min(toSkip, end - at);
            toSkip -= count;
            return at + count;
        } else if (headerBytes++ == 0) {
            typeAndFlags = bytes[at] & 0xFF;
            packetBytes = 0;
            return at + 1;
        }
        packetBytes |= (bytes[at] & 0x7F) << (7 * (headerBytes - 2));
        if (bytes[at] >= 0) {
            headerBytes = 0;
            return begin(bytes, at + 1, end);
        } else if (headerBytes == MAX_FIXED_HEADER_BYTES) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "a packet's length has more than four bytes");
        }
        return at + 1;
    }

    private int begin(byte[] bytes, int at, int end) {
        boolean message = !first && typeAndFlags >> 4 == MqttMessageType.PUBLISH.value();
        if (message && packetBytes <= end - at && takeWhole(bytes, at, at + packetBytes)) {
            return at + packetBytes;
        } else if (!message && packetBytes > (first ? MAX_CONNECT_BYTES : Device.MAX_PACKET_BYTES)) {
            throw new SuretyException(ErrorCode.TOO_LARGE, "a packet of " + packetBytes + " bytes is too large");
        }
        toPass = Math.min(packetBytes, MAX_READ_BYTES);
        toSkip = (long) packetBytes - toPass;
        pass(Unpooled.wrappedBuffer(
                new ByteWriter(16).putByte(typeAndFlags).putVarint(toPass).toBytes()));
        return at;
    }

    private boolean takeWhole(byte[] bytes, int from, int to) {
        int flags = typeAndFlags & 0x0F;
        int qos = Envelope.qosOf(flags);
        int topicFrom = from + Short.BYTES;
        if (qos > 2 || (qos == 0 && Envelope.repeated(flags)) || topicFrom > to) {
            return false;
        }
        int topicTo = topicFrom + unsignedShort(bytes, from);
        int idTo = topicTo + (qos == 0 ? 0 : Short.BYTES);
        // In version 5 the length of the properties follows.
        int payloadFrom = idTo + (connection.isVersion5() ? 1 : 0);
        if (payloadFrom > to || (payloadFrom > idTo && bytes[idTo] != 0)) {
            return false;
        }
        int packetId = qos == 0 ? 0 : unsignedShort(bytes, topicTo);
        String topic = desk.plainTopic(bytes, topicFrom, topicTo);
        if (topic == null || (qos != 0 && packetId == 0)) {
            return false;
        }
        connection.publish(
                Envelope.of(flags, packetId, packetBytes), topic, Arrays.copyOfRange(bytes, payloadFrom, to));
        return true;
    }

    private static int unsignedShort(byte[] bytes, int at) {
        return ((bytes[at] & 0xFF) << 8) | (bytes[at + 1] & 0xFF);
    }

    private void pass(ByteBuf bytes) {
        Objects.requireNonNull(context).fireChannelRead(bytes);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext same) {
        lease.release();
    }
}
