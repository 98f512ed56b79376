package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.Scratch;
import java.util.Arrays;

/**
 * A block's bytes: a version, the row count, a directory and the pages. The directory has each page's first value, the
 * block's last value, and each page's length. A page has one chunk for key ids, one for each stored column and one for
 * milliseconds; a chunk is a two-byte length and {@link PackedLongs}.
 */
final class BlockFormat {
    static final int PAGE_ROWS = 256;

    private static final int VERSION = 1;

    /** Covers the directory of about 100,000 rows. */
    private static final int FIRST_READ_BYTES = 2048;

    /** Up to {@code length} bytes of a block. */
    interface Parts {
        byte[] get(int offset, int length);
    }

    private BlockFormat() {}

    static byte[] encode(SortedRows sorted, int size, Buffers buffers) {
        int pages = Math.ceilDiv(size, PAGE_ROWS);
        long[] bounds = new long[pages + 1];
        long[] lengths = new long[pages];
        long[] chunk = new long[Math.min(size, PAGE_ROWS)];
        long[] milliseconds = new long[chunk.length];
        ByteWriter body = Scratch.writer(buffers, 64 + size * 3);
        for (int page = 0; page < pages; page++) {
            int from = page * PAGE_ROWS;
            int rows = Math.min(PAGE_ROWS, size - from);
            int start = body.size();
            sorted.stamps(from, rows, chunk);
            splitStamps(chunk, milliseconds, rows);
            writeChunk(body, chunk, rows);
            for (int position = 0; position < sorted.columnCount(); position++) {
                sorted.column(position, from, rows, chunk);
                writeChunk(body, chunk, rows);
                if (position == 0) {
                    bounds[page] = chunk[0];
                    bounds[page + 1] = chunk[rows - 1];
                }
            }
            writeChunk(body, milliseconds, rows);
            lengths[page] = (long) body.size() - start;
        }
        ByteWriter directory = new ByteWriter();
        PackedLongs.write(directory, bounds, 0, pages + 1);
        PackedLongs.write(directory, lengths, 0, pages);
        ByteWriter head = new ByteWriter().putByte(VERSION).putVarint(size).putBytes(directory.toBytes());
        return new ByteWriter(head.size() + body.size())
                .putRaw(head.reserve(0), 0, head.size())
                .putRaw(body.reserve(0), 0, body.size())
                .finish();
    }

    static PagedBlock decode(BlockColumns layout, long slide, byte[] bytes) {
        Header header = Header.read(bytes);
        if (header.rows > PackedLongs.mostValuesIn(bytes.length)) {
            throw new MalformedBytesException(header.rows + " rows cannot fit in " + bytes.length + " bytes");
        }
        return new PagedBlock(layout, slide, bytes, Directory.read(header, bytes), header.rows);
    }

    static int rowsIn(Parts parts) {
        return Header.read(parts.get(0, FIRST_READ_BYTES)).rows;
    }

    /** The pages that may hold first values in [low, high]. */
    static PagedBlock decodeBetween(BlockColumns layout, long slide, Parts parts, long low, long high) {
        byte[] head = parts.get(0, FIRST_READ_BYTES);
        Header header = Header.read(head);
        if (head.length < header.pagesStart) {
            head = parts.get(0, header.pagesStart);
        }
        Directory all = Directory.read(header, head);
        int first = 0;
        while (first < all.pages() && all.bounds[first + 1] < low) {
            first++;
        }
        int end = first;
        while (end < all.pages() && all.bounds[end] <= high) {
            end++;
        }
        if (end == first) {
            return PagedBlock.empty(layout, slide);
        }
        int rows = Math.min(header.rows, end * PAGE_ROWS) - first * PAGE_ROWS;
        boolean inHead = all.starts[end] <= head.length;
        int offset = inHead ? 0 : all.starts[first];
        byte[] bytes = inHead ? head : parts.get(offset, all.starts[end] - offset);
        return new PagedBlock(layout, slide, bytes, all.part(first, end, offset), rows);
    }

    static int readChunkLength(ByteReader in) {
        return in.getByte() | in.getByte() << Byte.SIZE;
    }

    private static void writeChunk(ByteWriter out, long[] values, int rows) {
        int start = out.putByte(0).putByte(0).size();
        PackedLongs.write(out, values, 0, rows);
        int length = out.size() - start;
        byte[] bytes = out.reserve(0);
        bytes[start - 2] = (byte) length;
        bytes[start - 1] = (byte) (length >>> Byte.SIZE);
    }

    /** Leaves key ids in place of the stamps. */
    private static void splitStamps(long[] stamps, long[] milliseconds, int rows) {
        for (int i = 0; i < rows; i++) {
            milliseconds[i] = stamps[i] & SlideReadings.MILLISECOND_MASK;
            stamps[i] >>>= SlideReadings.MILLISECOND_BITS;
        }
    }

    /** Each page's first value and the place of its bytes. Both have one more entry, for the last page's end. */
    record Directory(long[] bounds, int[] starts) {
        static final Directory EMPTY = new Directory(new long[1], new int[1]);

        private static Directory read(Header header, byte[] head) {
            int pages = Math.ceilDiv(header.rows, PAGE_ROWS);
            if (header.pagesStart < 0
                    || header.pagesStart > head.length
                    || pages > PackedLongs.mostValuesIn(head.length)) {
                throw new MalformedBytesException(pages + " pages cannot be listed in " + head.length + " bytes");
            }
            long[] bounds = new long[pages + 1];
            long[] lengths = new long[pages];
            ByteReader in = new ByteReader(head, header.directoryStart, header.pagesStart - header.directoryStart);
            PackedLongs.read(in, bounds, 0, pages + 1);
            PackedLongs.read(in, lengths, 0, pages);
            int[] starts = new int[pages + 1];
            starts[0] = header.pagesStart;
            for (int page = 0; page < pages; page++) {
                if (lengths[page] < 0 || lengths[page] > Integer.MAX_VALUE - starts[page]) {
                    throw new MalformedBytesException("a page cannot be " + lengths[page] + " bytes long");
                }
                starts[page + 1] = starts[page] + (int) lengths[page];
            }
            return new Directory(bounds, starts);
        }

        int pages() {
            return starts.length - 1;
        }

        /** Of the pages [first, end), in bytes that begin at an offset of the block's. */
        private Directory part(int first, int end, int offset) {
            int[] moved = new int[end - first + 1];
            Arrays.setAll(moved, page -> starts[first + page] - offset);
            return new Directory(Arrays.copyOfRange(bounds, first, end + 1), moved);
        }
    }

    private record Header(int rows, int directoryStart, int pagesStart) {
        static Header read(byte[] head) {
            ByteReader in = new ByteReader(head);
            int version = in.getByte();
            if (version != VERSION) {
                throw new MalformedBytesException("a block has format version " + version + ", not " + VERSION);
            }
            int rows = in.getCount(Integer.MAX_VALUE);
            int directoryLength = in.getCount(Integer.MAX_VALUE);
            int directoryStart = head.length - in.remaining();
            return new Header(rows, directoryStart, directoryStart + directoryLength);
        }
    }
}
