package io.surety.consensus.store;

import io.surety.platform.Crc32c;
import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead log's files. Each is a run of frames, and each frame is one forced write: a checksum, a length, the
 * format version, then records. Zeros may follow the last frame. Used on the log loop, once start-up has replayed them.
 */
final class SegmentFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);
    private static final String DIRECTORY = "raft/log";
    private static final int FORMAT_VERSION = 2;
    private static final int OLDEST_VERSION = 1;
    private static final int HEADER_BYTES = 8;
    private static final int MAX_KEPT_BUFFER_BYTES = 8 << 20;

    /** Padding would only double the writing of frames that are over this share of it. */
    private static final int FRAMES_PER_PADDING = 8;

    private final Disk disk;
    private final byte[] padding;
    private ByteWriter buffer = new ByteWriter();
    private @Nullable DiskFile file;
    private long openSegment;
    private long position;
    private long paddedTo;

    /**
     * @param paddingBytes how many zeros to write ahead of small frames. A force that does not grow its file needs no
     *     commit of the file system's journal, which is most of its cost.
     */
    SegmentFiles(Disk disk, int paddingBytes) {
        this.padding = new byte[paddingBytes];
        this.disk = disk;
    }

    List<Long> list() {
        return disk.list(DIRECTORY).stream()
                .filter(name -> name.matches("[0-9]{12}"))
                .map(Long::valueOf)
                .toList();
    }

    /** Reads a segment up to its first bad frame. Completes once that much is durable, which a killed process left open. */
    CompletableFuture<Void> replay(long segment, Consumer<LogRecord> reader) {
        try (DiskFile stored = disk.open(path(segment))) {
            long offset = 0;
            for (byte[] frame = readFrame(stored, 0); frame != null; frame = readFrame(stored, offset)) {
                ByteReader in = new ByteReader(frame);
                int version = in.getByte();
                if (version < OLDEST_VERSION || version > FORMAT_VERSION) {
                    throw new IllegalStateException(path(segment) + " has format " + version
                            + ", but this build reads up to " + FORMAT_VERSION);
                }
                while (in.remaining() > 0) {
                    reader.accept(LogRecord.read(in));
                }
                offset += HEADER_BYTES + frame.length;
            }
            if (!isZeroFrom(stored, offset)) {
                LOG.warn(
                        "{} is torn or damaged from byte {} of {}; the rest is ignored",
                        path(segment),
                        offset,
                        stored.size());
            }
            return stored.force();
        }
    }

    private static boolean isZeroFrom(DiskFile stored, long offset) {
        byte[] rest = stored.readOrZeros(offset, Math.toIntExact(stored.size() - offset), LOG::warn);
        return Arrays.equals(rest, new byte[rest.length]);
    }

    private static byte @Nullable [] readFrame(DiskFile stored, long offset) {
        long available = stored.size() - offset - HEADER_BYTES;
        if (available <= 0) {
            return null;
        }
        ByteReader in = new ByteReader(stored.readOrZeros(offset, HEADER_BYTES, LOG::warn));
        int checksum = in.getInt();
        int length = in.getInt();
        if (length <= 0 || length > available) {
            return null;
        }
        byte[] frame = stored.readOrZeros(offset + HEADER_BYTES, length, LOG::warn);
        return Crc32c.of(frame, 0, length) == checksum ? frame : null;
    }

    /** Appends one frame and forces it. A segment other than the last one written to must be new. */
    CompletableFuture<Void> write(long segment, List<LogRecord> records) {
        if (file == null || segment != openSegment) {
            if (file != null) {
                file.close();
            }
            file = disk.open(path(segment));
            openSegment = segment;
            position = 0;
            paddedTo = 0;
        }
        buffer.resize(0);
        buffer.putLong(0).putByte(FORMAT_VERSION);
        for (LogRecord record : records) {
            record.write(buffer);
        }
        byte[] bytes = buffer.reserve(0);
        int length = buffer.size() - HEADER_BYTES;
        ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(Crc32c.of(bytes, HEADER_BYTES, length))
                .putInt(length);
        long start = position;
        file.write(start, bytes, 0, buffer.size());
        position += buffer.size();
        if (position > paddedTo && buffer.size() <= padding.length / FRAMES_PER_PADDING) {
            file.write(position, padding, 0, padding.length);
            paddedTo = position + padding.length;
        }
        if (bytes.length > MAX_KEPT_BUFFER_BYTES) {
            buffer = new ByteWriter();
        }
        return forceOrCut(file, start);
    }

    /**
     * Linux keeps the pages of a failed force readable and calls them clean, so a restart would take them for durable.
     * The cut may run off the log loop, which starts no write before this one has succeeded.
     */
    private static CompletableFuture<Void> forceOrCut(DiskFile file, long durableBytes) {
        return file.forceHere().whenComplete((_, failure) -> {
            if (failure != null) {
                file.truncate(durableBytes);
            }
        });
    }

    /** Safe on any loop. */
    void delete(long segment) {
        disk.delete(path(segment));
    }

    private static String path(long segment) {
        return String.format(Locale.ROOT, "%s/%012d", DIRECTORY, segment);
    }
}
