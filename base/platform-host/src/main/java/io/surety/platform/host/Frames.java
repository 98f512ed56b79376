package io.surety.platform.host;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.surety.platform.Crc32c;
import io.surety.platform.Network;

/** A message on a peer connection: its length, a version byte, its CRC32C, then the message. */
final class Frames {
    private static final int VERSION = 1;
    private static final int AFTER_LENGTH_BYTES = 1 + Integer.BYTES;
    private static final int HEADER_BYTES = Integer.BYTES + AFTER_LENGTH_BYTES;

    private Frames() {}

    static ByteBuf encode(ByteBufAllocator allocator, byte[] message) {
        return allocator
                .ioBuffer(HEADER_BYTES + message.length)
                .writeInt(message.length)
                .writeByte(VERSION)
                .writeInt(Crc32c.of(message, 0, message.length))
                .writeBytes(message);
    }

    /** Cuts a stream into the frames that {@link #decode} takes. */
    static ChannelHandler newSplitter() {
        return new LengthFieldBasedFrameDecoder(
                HEADER_BYTES + Network.MAX_MESSAGE_BYTES, 0, Integer.BYTES, AFTER_LENGTH_BYTES, Integer.BYTES);
    }

    static byte[] decode(ByteBuf frame) {
        int version = frame.readUnsignedByte();
        if (version != VERSION) {
            throw new CorruptedFrameException("it speaks peer protocol " + version + ", and this node " + VERSION);
        }
        int checksum = frame.readInt();
        byte[] message = ByteBufUtil.getBytes(frame);
        if (checksum != Crc32c.of(message, 0, message.length)) {
            throw new CorruptedFrameException("a message failed its checksum");
        }
        return message;
    }
}
