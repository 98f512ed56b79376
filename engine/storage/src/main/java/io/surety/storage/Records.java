package io.surety.storage;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import org.jspecify.annotations.Nullable;

/** The records of a segment. Each moves it on to a slide, and may carry that slide's value in checksummed chunks. */
final class Records {
    static final int NO_VALUE = -1;
    static final int MAX_VALUE_BYTES = 1 << 30;
    static final int CHUNK_BYTES = 4096;
    static final int STORED_CHUNK_BYTES = CHUNK_BYTES + Checksum.BYTES;

    static final int HEADER_PART = -1;

    /** Says that the slides since the last record are empty, up to this one, which has a value or none. */
    record Header(long slide, int valueBytes) {}

    private Records() {}

    static void writeHeader(ByteWriter out, long previous, long slide, int valueBytes) {
        int start = out.size();
        out.putVarint(slide - previous).putVarint(valueBytes + 1L);
        out.putInt(Checksum.of(out.reserve(0), start, out.size() - start, previous, HEADER_PART));
    }

    /** Null if the next bytes are not an intact header. */
    static @Nullable Header readHeader(ByteReader in, long previous) {
        try {
            int start = in.skip(0);
            long slide = previous + in.getVarint();
            int valueBytes = in.getCount(MAX_VALUE_BYTES + 1) - 1;
            int expected = Checksum.of(in.array(), start, in.skip(0) - start, previous, HEADER_PART);
            return in.getInt() == expected && slide > previous ? new Header(slide, valueBytes) : null;
        } catch (MalformedBytesException torn) {
            return null;
        }
    }

    static int storedBytes(int valueBytes) {
        return valueBytes + Math.ceilDiv(valueBytes, CHUNK_BYTES) * Checksum.BYTES;
    }

    /** Writes the chunks of bytes [from, to) of a value. They start with a chunk, and end with one or with the value. */
    static void writeChunks(ByteWriter out, long slide, byte[] value, int from, int to) {
        for (int offset = from; offset < to; offset += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, to - offset);
            out.putRaw(value, offset, length).putInt(Checksum.of(value, offset, length, slide, offset / CHUNK_BYTES));
        }
    }

    /** Checks and joins the chunks that hold {@code length} bytes from the start of a chunk. Null if one is damaged. */
    static byte @Nullable [] readChunks(ByteReader in, long slide, int firstChunk, int length) {
        byte[] value = new byte[length];
        return joinChunks(in, slide, firstChunk, length, value) ? value : null;
    }

    /** The same into an array, which may be the reader's own. False if one is damaged. */
    static boolean joinChunks(ByteReader in, long slide, int firstChunk, int length, byte[] into) {
        for (int offset = 0, chunk = firstChunk; offset < length; offset += CHUNK_BYTES, chunk++) {
            int chunkBytes = Math.min(CHUNK_BYTES, length - offset);
            int start = in.skip(chunkBytes);
            if (in.getInt() != Checksum.of(in.array(), start, chunkBytes, slide, chunk)) {
                return false;
            }
            System.arraycopy(in.array(), start, into, offset, chunkBytes);
        }
        return true;
    }
}
