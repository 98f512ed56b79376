package io.surety.consensus.store;

import io.surety.platform.Crc32c;
import io.surety.platform.DiskFile;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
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
        bytes.putInt(0, Crc32c.of(bytes.array(), HEADER_BYTES, bytes.getInt(Integer.BYTES)));
    }

    private static ByteBuffer view(ByteWriter frame) {
        return ByteBuffer.wrap(frame.reserve(0)).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Reads a segment up to its first frame that is bad, or not its own. Says whether the file is stamped, and so may be used again. */
    static boolean replay(String path, DiskFile file, long segment, Consumer<LogRecord> reader) {
        long size = file.size();
        Stamp first = null;
        long offset = 0;
        for (byte[] body = readBody(file, 0, size); body != null; body = readBody(file, offset, size)) {
            ByteReader in = new ByteReader(body);
            Stamp stamp = first == null ? readFirstStamp(path, in) : readStampIfSame(first, in);
            if (stamp == null) {
                return !Stamp.NONE.equals(first);
            } else if (!stamp.equals(Stamp.NONE) && stamp.segment != segment) {
                return true;
            }
            first = stamp;
            while (in.remaining() > 0) {
                reader.accept(LogRecord.read(in));
            }
            offset = stamp.roundUp(offset + HEADER_BYTES + body.length);
        }
        if (isTornAt(file, offset, size, first == null ? Stamp.NONE : first)) {
            LOG.warn("{} is torn or damaged from byte {} of {}; the rest is ignored", path, offset, size);
        }
        return first != null && !first.equals(Stamp.NONE);
    }

    private static Stamp readFirstStamp(String path, ByteReader in) {
        int version = in.getByte();
        if (version < OLDEST_VERSION || version > FORMAT_VERSION) {
            throw new IllegalStateException(
                    path + " has format " + version + ", but this build reads up to " + FORMAT_VERSION);
        }
        return version < FIRST_STAMPED_VERSION
                ? Stamp.NONE
                : new Stamp(in.getLong(), in.getVarint(), in.getCount(Integer.MAX_VALUE));
    }

    /** The bytes may be anything that once was in the file, so nothing is parsed before the nonce has matched. */
    private static @Nullable Stamp readStampIfSame(Stamp first, ByteReader in) {
        var _ = in.getByte();
        if (first.equals(Stamp.NONE)) {
            return first;
        }
        return in.remaining() >= Long.BYTES && in.getLong() == first.nonce
                ? new Stamp(first.nonce, in.getVarint(), in.getCount(Integer.MAX_VALUE))
                : null;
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

    /** Whether anything of this segment lies past an offset. */
    private static boolean isTornAt(DiskFile file, long offset, long size, Stamp stamp) {
        byte[] rest = file.readOrZeros(Math.min(offset, size), Math.toIntExact(Math.max(0, size - offset)), LOG::warn);
        if (stamp.equals(Stamp.NONE)) {
            return !Arrays.equals(rest, new byte[rest.length]);
        }
        ByteBuffer bytes = ByteBuffer.wrap(rest).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = HEADER_BYTES + 1; at + Long.BYTES <= rest.length; at += stamp.unitBytes) {
            if (bytes.getLong(at) == stamp.nonce) {
                return true;
            }
        }
        return false;
    }
}
