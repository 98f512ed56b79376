package io.surety.storage;

import io.surety.platform.Crc32c;
import io.surety.platform.Disk;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small whole files with a format version and a checksum. */
public final class CheckedFile {
    /** What the envelope adds to the content: a magic number, the version and the checksum. */
    static final int ENVELOPE_BYTES = 12;

    private static final Logger LOG = LoggerFactory.getLogger(CheckedFile.class);
    private static final int MAGIC = 'S' | 'R' << 8 | 'T' << 16 | 'Y' << 24;

    /** A file's content, and the version that it was written in. */
    public record Versioned(int version, byte[] content) {}

    private CheckedFile() {}

    /** The content may come in pieces, which are not copied and must not change. */
    public static CompletableFuture<Void> write(Disk disk, String path, int formatVersion, byte[]... content) {
        return disk.replace(path, enveloped(formatVersion, content).toArray(byte[][]::new));
    }

    /** Null if the file is absent or damaged. Throws if it is intact but has another format version. */
    public static byte @Nullable [] read(Disk disk, String path, int formatVersion) {
        Versioned found = read(disk, path, formatVersion, formatVersion);
        return found == null ? null : found.content;
    }

    /** The same, for a format whose reader also understands earlier versions. */
    public static @Nullable Versioned read(Disk disk, String path, int oldestVersion, int formatVersion) {
        byte[] stored = disk.read(path);
        return stored == null ? null : unwrap(path, oldestVersion, formatVersion, stored);
    }

    /** The bytes of such a file. */
    public static byte[] wrap(int formatVersion, byte[]... content) {
        ByteWriter out = new ByteWriter(
                Arrays.stream(content).mapToInt(piece -> piece.length).sum() + ENVELOPE_BYTES);
        enveloped(formatVersion, content).forEach(piece -> out.putRaw(piece, 0, piece.length));
        return out.finish();
    }

    private static List<byte[]> enveloped(int formatVersion, byte[][] content) {
        List<byte[]> pieces = new ArrayList<>(List.of(content));
        pieces.addFirst(new ByteWriter().putInt(MAGIC).putInt(formatVersion).toBytes());
        pieces.add(new ByteWriter().putInt(Crc32c.ofAll(pieces)).toBytes());
        return pieces;
    }

    /** As {@link #read} does, for a file whose bytes are in hand. */
    public static @Nullable Versioned unwrap(String path, int oldestVersion, int formatVersion, byte[] stored) {
        if (stored.length >= ENVELOPE_BYTES) {
            ByteReader in = new ByteReader(stored);
            int magic = in.getInt();
            int version = in.getInt();
            byte[] content = in.getRaw(stored.length - ENVELOPE_BYTES);
            if (magic == MAGIC && in.getInt() == Crc32c.of(stored, 0, stored.length - Checksum.BYTES)) {
                if (version < oldestVersion || version > formatVersion) {
                    throw new IllegalStateException(path + " has format version " + version
                            + ", but this release of Surety reads version " + formatVersion);
                }
                return new Versioned(version, content);
            }
        }
        LOG.warn("{} is damaged or incomplete", path);
        return null;
    }
}
