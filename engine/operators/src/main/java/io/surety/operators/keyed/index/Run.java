package io.surety.operators.keyed.index;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.platform.Crc32c;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.TileColumn;

/**
 * Entries on disk in order of value: pages, and then a directory of them. The directory has each page's checksum, and
 * this object, or a checkpoint, has the directory's.
 */
final class Run {
    static final int PAGE = 512;

    private static final int DIRECTORY_BYTES_PER_PAGE = Long.BYTES + 2 * Integer.BYTES;
    private static final int OBJECT_BYTES = 160;

    /** All that is needed to find a run in its file. */
    record Address(
            Places places, int placeBits, int size, long least, long start, int pageBytes, int directoryChecksum) {
        int pages() {
            return Math.ceilDiv(size, PAGE);
        }

        void write(ByteWriter out) {
            out.putSigned(places.firstSlide()).putVarint(places.idBits()).putVarint(placeBits);
            out.putVarint(size).putSigned(least).putVarint(start);
            out.putVarint(pageBytes).putInt(directoryChecksum);
        }

        static Address read(ByteReader in) {
            return new Address(
                    new Places(in.getSigned(), in.getCount(Places.BITS)),
                    in.getCount(Places.BITS),
                    in.getCount(Integer.MAX_VALUE),
                    in.getSigned(),
                    in.getVarint(),
                    in.getCount(Integer.MAX_VALUE),
                    in.getInt());
        }
    }

    private final IndexFile file;
    private final Address address;
    // Each page's last value, where it ends, and its checksum. A run from a checkpoint reads them when first needed.
    private long[] greatest = {};
    private int[] ends = {};
    private int[] checksums = {};
    private long last;

    Run(IndexFile file, Address address) {
        this.file = file;
        this.address = address;
        file.keep(address.start + address.pageBytes + (long) address.pages() * DIRECTORY_BYTES_PER_PAGE);
    }

    /** Writes entries that are sorted by value. */
    static Run write(IndexFile file, Places places, Entries entries, Workspace workspace) {
        int size = entries.size();
        int width = entries.placeBits();
        ByteWriter directory = new ByteWriter();
        ByteWriter out = workspace.writer;
        out.resize(0);
        for (int from = 0; from < size; from += PAGE) {
            int count = Math.min(PAGE, size - from);
            int start = out.size();
            entries.write(out, from, count, width, workspace);
            directory.putLong(entries.valueAt(from + count - 1)).putInt(out.size());
            directory.putInt(Crc32c.of(out.reserve(0), start, out.size() - start));
        }
        int pageBytes = out.size();
        int checksum = Crc32c.of(directory.reserve(0), 0, directory.size());
        long start = file.append(out.putRaw(directory.reserve(0), 0, directory.size()));
        Run run = new Run(file, new Address(places, width, size, entries.valueAt(0), start, pageBytes, checksum));
        run.takeDirectory(new ByteReader(directory.toBytes()));
        return run;
    }

    Address address() {
        return address;
    }

    /** Reads the directory, and says whether that was still to do. */
    boolean load() {
        if (greatest.length > 0) {
            return false;
        }
        byte[] bytes = new byte[address.pages() * DIRECTORY_BYTES_PER_PAGE];
        file.read(address.start + address.pageBytes, bytes, bytes.length);
        takeDirectory(file.checked(bytes, 0, bytes.length, address.directoryChecksum));
        return true;
    }

    private void takeDirectory(ByteReader in) {
        greatest = new long[address.pages()];
        ends = new int[greatest.length];
        checksums = new int[greatest.length];
        for (int page = 0; page < greatest.length; page++) {
            greatest[page] = in.getLong();
            ends[page] = in.getInt();
            checksums[page] = in.getInt();
        }
        last = greatest[greatest.length - 1];
    }

    boolean overlaps(long low, long high) {
        return address.least <= high && last >= low;
    }

    /** The first page with a value of at least this one, or else the last. */
    int pageOf(long value) {
        return Ranking.below(greatest, greatest.length - 1, value);
    }

    /** Where a page starts in the run, or for the number of pages where the last ends. */
    int offsetOf(int page) {
        return page == 0 ? 0 : ends[page - 1];
    }

    /** Reads the pages in [from, to) at one stroke. */
    void fetch(int from, int to, byte[] into) {
        file.read(address.start + offsetOf(from), into, offsetOf(to) - offsetOf(from));
    }

    /** Decodes a fetched page, and returns its size. */
    int decode(int page, byte[] bytes, int offset, long[] values, int[] entries, TileColumn codec) {
        ByteReader in = file.checked(bytes, offset, ends[page] - offsetOf(page), checksums[page]);
        int count = Math.min(PAGE, address.size - page * PAGE);
        int at = in.skip(Kernels.packedBytes(count, address.placeBits));
        IntKernels.best().unpack(bytes, at, 0, address.placeBits, entries, count);
        codec.read(in, values, count);
        return count;
    }

    long heapBytes() {
        return OBJECT_BYTES + (long) address.pages() * DIRECTORY_BYTES_PER_PAGE;
    }
}
