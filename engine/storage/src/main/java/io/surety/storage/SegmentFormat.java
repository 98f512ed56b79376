package io.surety.storage;

import io.surety.platform.DiskFile;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A segment's file: a header, {@link Records}, and once it is sealed a footer that holds its index. */
final class SegmentFormat {
    /** The bytes are those of version 1, whose readers know nothing of a log's cuts. */
    static final int VERSION = 2;

    private static final int OLDEST_VERSION = 1;

    private static final Logger LOG = LoggerFactory.getLogger(SegmentFormat.class);
    private static final int HEADER_BYTES = CheckedFile.ENVELOPE_BYTES;
    private static final int FOOTER_MAGIC = 'S' | 'E' << 8 | 'A' << 16 | 'L' << 24;
    private static final int TRAILER_BYTES = 12;
    private static final int FOOTER_PART = -2;

    /** What a file was found to hold. Whatever follows its {@code usableBytes} is torn or damaged. */
    record Contents(SegmentIndex index, int usableBytes, boolean sealed) {
        static Contents empty(long after) {
            return new Contents(new SegmentIndex(after), 0, false);
        }
    }

    private SegmentFormat() {}

    static void writeHeader(ByteWriter out) {
        out.putRaw(CheckedFile.wrap(VERSION, new byte[0]), 0, HEADER_BYTES);
    }

    static byte[] footer(SegmentIndex index) {
        ByteWriter out = new ByteWriter();
        index.write(out);
        int indexBytes = out.size();
        out.putInt(Checksum.of(out.reserve(0), 0, indexBytes, index.after(), FOOTER_PART));
        return out.putInt(indexBytes).putInt(FOOTER_MAGIC).toBytes();
    }

    /** Changes nothing. Throws if the file has another format version. */
    static Contents inspect(String path, DiskFile file, long after) {
        int size = Math.toIntExact(file.size());
        if (size < HEADER_BYTES) {
            return Contents.empty(after);
        }
        // A damaged header costs nothing, since the records and the footer vouch for themselves.
        CheckedFile.unwrap(
                path, OLDEST_VERSION, VERSION, read(file, 0, HEADER_BYTES).array());
        SegmentIndex index = readFooter(file, size, after);
        return index != null ? new Contents(index, size, true) : scan(read(file, 0, size), after);
    }

    private static ByteReader read(DiskFile file, int position, int length) {
        return new ByteReader(file.readOrZeros(position, length, LOG::warn));
    }

    private static @Nullable SegmentIndex readFooter(DiskFile file, int size, long after) {
        ByteReader trailer = read(file, size - TRAILER_BYTES, TRAILER_BYTES);
        int checksum = trailer.getInt();
        int indexBytes = trailer.getInt();
        if (trailer.getInt() != FOOTER_MAGIC || indexBytes < 0 || indexBytes > size - TRAILER_BYTES) {
            return null;
        }
        ByteReader in = read(file, size - TRAILER_BYTES - indexBytes, indexBytes);
        boolean intact = checksum == Checksum.of(in.array(), 0, indexBytes, after, FOOTER_PART);
        return intact ? SegmentIndex.read(in, after) : null;
    }

    /** Checks every record. A damaged value costs one slide, and a damaged header those up to the next intact record. */
    private static Contents scan(ByteReader in, long after) {
        SegmentIndex index = new SegmentIndex(after);
        in.skip(HEADER_BYTES);
        long intactThrough = after;
        int intactBytes = 0;
        Records.Header header = nextHeader(in, after, index);
        while (header != null && Records.storedBytes(header.valueBytes()) <= in.remaining()) {
            if (header.valueBytes() == Records.NO_VALUE || scanValue(in, header, index)) {
                intactThrough = header.slide();
                intactBytes = in.skip(0);
            }
            header = nextHeader(in, header.slide(), index);
        }
        index.endAt(intactThrough);
        return new Contents(index, intactBytes, false);
    }

    /** Any slide that is passed over may have had a value, so each is listed as damaged. */
    private static Records.@Nullable Header nextHeader(ByteReader in, long reached, SegmentIndex index) {
        int start = in.skip(0);
        long previous = reached;
        if (in.remaining() > 0
                && Records.readHeader(new ByteReader(in.array(), start, in.remaining()), reached) == null) {
            RecordSearch.Found found = RecordSearch.after(in.array(), start, reached);
            if (found == null) {
                return null;
            }
            while (previous < found.previous()) {
                index.add(++previous, start, 0);
                index.markDamaged(previous);
            }
            in.skip(found.position() - start);
        }
        return Records.readHeader(in, previous);
    }

    private static boolean scanValue(ByteReader in, Records.Header header, SegmentIndex index) {
        int storedBytes = Records.storedBytes(header.valueBytes());
        int position = in.skip(storedBytes);
        index.add(header.slide(), position, header.valueBytes());
        ByteReader stored = new ByteReader(in.array(), position, storedBytes);
        if (Records.readChunks(stored, header.slide(), 0, header.valueBytes()) == null) {
            index.markDamaged(header.slide());
            return false;
        }
        return true;
    }
}
