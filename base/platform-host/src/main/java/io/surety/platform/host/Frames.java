package io.surety.platform.host;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.surety.platform.Crc32c;
import io.surety.platform.Network;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;

/**
 * A message on a peer connection is its length, a version byte, its CRC32C, then the message. One of these serves all the
 * connections of a loop, which share a few arrays to read into.
 */
final class Frames {
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = Integer.BYTES + 1 + Integer.BYTES;
    private static final int MOST_SPARE_ARRAYS = 4;
    private static final int LARGEST_SPARE_BYTES = 3 << 20;
    private static final byte[] NOTHING = {};

    private final Deque<byte[]> spare = new ArrayDeque<>();

    static ByteBuf encode(ByteBufAllocator allocator, byte[] bytes, int length) {
        return allocator
                .ioBuffer(HEADER_BYTES + length)
                .writeInt(length)
                .writeByte(VERSION)
                .writeInt(Crc32c.of(bytes, 0, length))
                .writeBytes(bytes, 0, length);
    }

    /** Netty's own decoders would first gather a message's pieces in one more buffer. */
    final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
        private final Network.Receiver receiver;
        private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        private byte[] message = NOTHING;
        private int length;
        private int filled;
        private boolean broken;

        Reader(Network.Receiver receiver) {
            this.receiver = receiver;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
            while (in.isReadable() && !broken) {
                if (header.hasRemaining()) {
                    readHeader(in);
                }
                if (!header.hasRemaining()) {
                    readBody(in);
                }
            }
        }

        private void readHeader(ByteBuf in) {
            int count = Math.min(header.remaining(), in.readableBytes());
            in.readBytes(header.array(), header.position(), count);
            header.position(header.position() + count);
            if (header.position() > Integer.BYTES) {
                length = header.getInt(0);
                int version = Byte.toUnsignedInt(header.get(Integer.BYTES));
                if (length < 0 || length > Network.MAX_MESSAGE_BYTES) {
                    throw corrupt("a message is said to have " + Integer.toUnsignedString(length) + " bytes");
                } else if (version != VERSION) {
                    throw corrupt("it speaks peer protocol " + version + ", and this node " + VERSION);
                }
            }
            if (!header.hasRemaining()) {
                message = Objects.requireNonNullElse(spare.pollFirst(), NOTHING);
            }
        }

        private void readBody(ByteBuf in) {
            int count = Math.min(length - filled, in.readableBytes());
            if (filled + count > message.length) {
                // It grows with what has come, and not by what a stranger's header says.
                message = Arrays.copyOf(message, Math.min(length, 4 * (filled + count)));
            }
            in.readBytes(message, filled, count);
            filled += count;
            if (filled < length) {
                return;
            }
            if (header.getInt(Integer.BYTES + 1) != Crc32c.of(message, 0, length)) {
                throw corrupt("a message failed its checksum");
            }
            receiver.accept(message, length);
            if (spare.size() < MOST_SPARE_ARRAYS && message.length <= LARGEST_SPARE_BYTES) {
                spare.addFirst(message);
            }
            message = NOTHING;
            filled = 0;
            header.clear();
        }

        private CorruptedFrameException corrupt(String why) {
            broken = true;
            return new CorruptedFrameException(why);
        }
    }
}
