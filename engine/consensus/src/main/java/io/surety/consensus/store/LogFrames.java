package io.surety.consensus.store;

import io.surety.platform.Crc32c;
import io.surety.platform.DiskFile;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A segment's bytes: a run of frames, each of which is one forced write. A frame is a checksum, a length, the format
 * version, its segment's {@link Stamp}, then records. Whatever follows the last may be left from the file's earlier use.
 */
final class LogFrames {
    private static final Logger LOG = LoggerFactory.getLogger(LogFrames.class);

    private static final int FORMAT_VERSION = 3;
    private static final int OLDEST_VERSION = 1;
    private static final int FIRST_STAMPED_VERSION = 3;
    private static final int HEADER_BYTES = 8;
    private static final int NONCE_AT = HEADER_BYTES + 1;

    /**
     * Tells a segment's frames from older bytes in its file.
     *
     * @param nonce random, so that no sender can have put a frame inside an earlier entry
     * @param unitBytes each frame starts at a multiple of this
     */
    record Stamp(long nonce, long segment, int unitBytes) {
        /** Of the first formats, whose files were used once. */
        private static final Stamp NONE = new Stamp(0, 0, 1);

        private long roundUp(long bytes) {
            return Math.ceilDiv(bytes, unitBytes) * unitBytes;
        }
    }

    private LogFrames() {}

    /** Replaces a buffer's bytes by a frame and its padding, all but its checksum. */
    static void encode(Stamp stamp, List<LogRecord> records, ByteWriter out) {
        out.resize(0);
        out.putLong(0).putByte(FORMAT_VERSION).putLong(stamp.nonce);
        out.putVarint(stamp.segment).putVarint(stamp.unitBytes);
        for (LogRecord record : records) {
            record.write(out);
        }
        int end = out.size();
        int padded = Math.toIntExact(stamp.roundUp(end));
        Arrays.fill(out.reserve(padded - end), end, padded, (byte) 0);
        out.resize(padded);
        view(out).putInt(Integer.BYTES, end - HEADER_BYTES);
    }

    static void addChecksum(ByteWriter frame) {
        ByteBuffer bytes = view(frame);
        bytes.putInt(0, Crc32c.of(frame.reserve(0), HEADER_BYTES, bytes.getInt(Integer.BYTES)));
    }

    private static ByteBuffer view(ByteWriter frame) {
        return ByteBuffer.wrap(frame.reserve(0)).order(ByteOrder.LITTLE_ENDIAN);
    }

    /**
     * What a segment's reading has found.
     *
     * @param reusable whether the file is stamped, and so may be used again
     * @param hole where a frame is bad, although more follow it than could have been under way with it
     */
    record Ending(boolean reusable, OptionalLong hole) {}

    /** Reads a segment up to its first frame that is bad, or not its own. */
    static Ending replay(String path, DiskFile file, long segment, Consumer<LogRecord> reader) {
        long size = file.size();
        Stamp first = null;
        long offset = 0;
        for (byte[] body = readBody(file, 0, size); body != null; body = readBody(file, offset, size)) {
            ByteReader in = new ByteReader(body);
            Stamp stamp = first == null ? readFirstStamp(path, in) : readStampIfSame(first, in);
            if (stamp == null) {
                break;
            } else if (!stamp.equals(Stamp.NONE) && stamp.segment != segment) {
                return new Ending(true, OptionalLong.empty());
            }
            first = stamp;
            while (in.remaining() > 0) {
                reader.accept(LogRecord.read(in));
            }
            offset = stamp.roundUp(offset + HEADER_BYTES + body.length);
        }
        byte[] rest = file.readOrZeros(Math.min(offset, size), Math.toIntExact(Math.max(0, size - offset)), LOG::warn);
        Stamp own = first == null ? findStamp(rest, segment) : first;
        boolean stamped = !own.equals(Stamp.NONE);
        if (stamped && countStamps(rest, own, own.unitBytes) >= LogWriter.MOST_WRITES) {
            LOG.warn("{} is damaged at byte {}, so the writes that follow cannot be used", path, offset);
            return new Ending(false, OptionalLong.of(offset));
        }
        if (stamped ? countStamps(rest, own, 0) > 0 : !Arrays.equals(rest, new byte[rest.length])) {
            LOG.warn("{} is torn or damaged from byte {} of {}; the rest is ignored", path, offset, size);
        }
        return new Ending(first != null && stamped, OptionalLong.empty());
    }

    private static Stamp readFirstStamp(String path, ByteReader in) {
        int version = in.getByte();
        if (version < OLDEST_VERSION || version > FORMAT_VERSION) {
            throw new IllegalStateException(
                    path + " has format " + version + ", but this build reads up to " + FORMAT_VERSION);
        }
        return version < FIRST_STAMPED_VERSION ? Stamp.NONE : readStamp(in.getLong(), in);
    }

    private static Stamp readStamp(long nonce, ByteReader in) {
        Stamp stamp = new Stamp(nonce, in.getVarint(), in.getCount(Integer.MAX_VALUE));
        if (Integer.bitCount(stamp.unitBytes) != 1) {
            throw new MalformedBytesException("frames cannot start every " + stamp.unitBytes + " bytes");
        }
        return stamp;
    }

    /** The bytes may be anything that once was in the file, so nothing is parsed before the nonce has matched. */
    private static @Nullable Stamp readStampIfSame(Stamp first, ByteReader in) {
        var _ = in.getByte();
        if (first.equals(Stamp.NONE)) {
            return first;
        }
        return in.remaining() >= Long.BYTES && in.getLong() == first.nonce ? readStamp(first.nonce, in) : null;
    }

    private static byte @Nullable [] readBody(DiskFile file, long offset, long size) {
        long available = size - offset - HEADER_BYTES;
        if (available <= 0) {
            return null;
        }
        ByteReader in = new ByteReader(file.readOrZeros(offset, HEADER_BYTES, LOG::warn));
        int checksum = in.getInt();
        int length = in.getInt();
        if (length <= 0 || length > available) {
            return null;
        }
        byte[] body = file.readOrZeros(offset + HEADER_BYTES, length, LOG::warn);
        return Crc32c.of(body, 0, length) == checksum ? body : null;
    }

    /** How many frames of a segment were begun in some of its bytes, whole or not. */
    private static int countStamps(byte[] rest, Stamp stamp, int from) {
        ByteBuffer bytes = ByteBuffer.wrap(rest).order(ByteOrder.LITTLE_ENDIAN);
        int count = 0;
        for (long at = (long) from + NONCE_AT; at + Long.BYTES <= rest.length; at += stamp.unitBytes) {
            count += bytes.getLong((int) at) == stamp.nonce ? 1 : 0;
        }
        return count;
    }

    /** The stamp of a segment whose first frame is bad, from a later one that is whole. */
    private static Stamp findStamp(byte[] all, long segment) {
        ByteBuffer bytes = ByteBuffer.wrap(all).order(ByteOrder.LITTLE_ENDIAN);
        byte[] number = new ByteWriter().putVarint(segment).toBytes();
        for (int at = 1; at + NONCE_AT < all.length; at++) {
            int length = bytes.getInt(at + Integer.BYTES);
            int numberAt = at + NONCE_AT + Long.BYTES;
            if (all[at + HEADER_BYTES] == FORMAT_VERSION
                    && length > 1 + Long.BYTES + number.length
                    && length <= all.length - at - HEADER_BYTES
                    && Arrays.equals(all, numberAt, numberAt + number.length, number, 0, number.length)
                    && Crc32c.of(all, at + HEADER_BYTES, length) == bytes.getInt(at)) {
                ByteReader in = new ByteReader(Arrays.copyOfRange(all, at + NONCE_AT, at + HEADER_BYTES + length));
                return readStamp(in.getLong(), in);
            }
        }
        return Stamp.NONE;
    }
}
