package io.surety.storage;

import io.surety.platform.Crc32c;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the next record after a damaged header. A header's checksum tells which slide it follows. */
final class RecordSearch {
    /** A record that starts at a position, and follows the slide {@code previous}. */
    record Found(int position, long previous) {}

    private RecordSearch() {}

    /** The first intact record past a position that follows some slide later than {@code reached}, or null. */
    static @Nullable Found after(byte[] file, int position, long reached) {
        Int2LongMap slidesByPlace = new Int2LongOpenHashMap();
        for (long ahead = 1; ahead <= SegmentLimits.DEFAULT.maxSlides(); ahead++) {
            slidesByPlace.put(Checksum.place(reached + ahead, Records.HEADER_PART), reached + ahead);
        }
        for (int at = position + 1; at < file.length; at++) {
            long previous = slidesByPlace.getOrDefault(placeOfHeader(file, at), reached);
            if (previous > reached && isConfirmed(readerAt(file, at), previous)) {
                return new Found(at, previous);
            }
        }
        return null;
    }

    private static int placeOfHeader(byte[] file, int at) {
        try {
            ByteReader in = readerAt(file, at);
            var _ = in.getVarint();
            var _ = in.getVarint();
            int crc = Crc32c.of(file, at, in.skip(0) - at);
            return crc ^ in.getInt();
        } catch (MalformedBytesException noHeader) {
            return 0;
        }
    }

    /** Among so many tries one checksum can match by chance, so a second must: the value's, or the next header's. */
    private static boolean isConfirmed(ByteReader in, long previous) {
        Records.Header header = Records.readHeader(in, previous);
        if (header == null || Records.storedBytes(header.valueBytes()) > in.remaining()) {
            return false;
        }
        return header.valueBytes() > 0
                ? Records.readChunks(in, header.slide(), 0, header.valueBytes()) != null
                : Records.readHeader(in, header.slide()) != null;
    }

    private static ByteReader readerAt(byte[] file, int at) {
        return new ByteReader(file, at, file.length - at);
    }
}
