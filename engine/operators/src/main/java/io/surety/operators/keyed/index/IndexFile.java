package io.surety.operators.keyed.index;

import io.surety.platform.Crc32c;
import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The runs of a few periods. It need not be durable: whoever reads a part knows its checksum, and can do without it. */
final class IndexFile {
    private final Disk disk;
    private final String path;
    private @Nullable DiskFile file;
    private long size;
    private long usedBytes;

    IndexFile(Disk disk, String path) {
        this.disk = disk;
        this.path = path;
    }

    /** Notes that a checkpoint knows of bytes up to here. Those that none knows of are written over. */
    void keep(long end) {
        usedBytes = Math.max(usedBytes, end);
    }

    /** Returns where the bytes start. */
    long append(ByteWriter bytes) {
        DiskFile opened = open();
        long start = Math.min(usedBytes, size);
        opened.write(start, bytes.reserve(0), 0, bytes.size());
        usedBytes = start + bytes.size();
        size = Math.max(size, usedBytes);
        return start;
    }

    void read(long position, byte[] into, int length) {
        DiskFile opened = open();
        if (position + length > size) {
            throw new DamagedIndexException(path);
        }
        try {
            opened.read(position, into, 0, length);
        } catch (UncheckedIOException unreadable) {
            throw new DamagedIndexException(path);
        }
    }

    ByteReader checked(byte[] bytes, int offset, int length, int checksum) {
        if (Crc32c.of(bytes, offset, length) != checksum) {
            throw new DamagedIndexException(path);
        }
        return new ByteReader(bytes, offset, length);
    }

    long freeBytes() {
        return disk.freeBytes();
    }

    void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private DiskFile open() {
        if (file == null) {
            file = disk.open(path);
            size = file.size();
        }
        return file;
    }
}
