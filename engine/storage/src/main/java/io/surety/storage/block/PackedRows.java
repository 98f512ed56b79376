package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Readings of a slide that stays open for long, at about a sixth of the size. They are in pages by key id.
 */
final class PackedRows {
    static final int PAGE_ROWS = 512;

    /** A page's record, its array's header and its place in the list. */
    private static final int PAGE_OVERHEAD_BYTES = 56;

    /**
     * With up to {@link #PAGE_ROWS} rows, the bytes are {@link PackedLongs} of key ids, of milliseconds and of each column that the
     * stream had by then. With more, they are one of the {@link TilePages}.
     */
    record Page(int rows, int firstId, int lastId, byte[] bytes) {
        boolean isTiled() {
            return rows > PAGE_ROWS;
        }

        long heapBytes() {
            return (long) PAGE_OVERHEAD_BYTES + bytes.length;
        }

        /** Into the rows from {@code at} on, which must be zeros. It must not be tiled. */
        void decode(BlockColumns layout, int[] stamps, long[][] columns, int at) {
            ByteReader in = new ByteReader(bytes);
            long[] ids = new long[rows];
            long[] milliseconds = new long[rows];
            PackedLongs.read(in, ids, 0, rows);
            PackedLongs.read(in, milliseconds, 0, rows);
            for (int row = 0; row < rows; row++) {
                stamps[at + row] = (int) (ids[row] << ListedRows.MILLISECOND_BITS | milliseconds[row]);
            }
            for (int turn = 0; turn < columns.length - (in.remaining() > 0 ? 0 : layout.nullables()); turn++) {
                PackedLongs.read(in, columns[layout.positionAt(turn, columns.length)], at, rows);
            }
        }
    }

    /** Those on the heap. Any that have gone to {@link Spills} came before them. */
    private final ArrayList<Page> pages = new ArrayList<>(0);

    private PackedKeys keys = PackedKeys.NONE;
    private int rows;
    private long pageBytes;

    /** The spilled ones included. */
    int rows() {
        return rows;
    }

    /** The same at every replica. */
    long heapBytes() {
        return pageBytes + keys.heapBytes();
    }

    long pageBytes() {
        return pageBytes;
    }

    boolean hasKey(int keyId) {
        return keys.contains(keyId);
    }

    void markKeysIn(long[] bits) {
        keys.markIn(bits);
    }

    /** Takes a page off the heap. Its rows and keys still count. */
    Page spillOldest() {
        Page page = pages.removeFirst();
        pageBytes -= page.heapBytes();
        if (pages.isEmpty()) {
            pages.trimToSize();
        }
        return page;
    }

    /** Undoes the last {@link #spillOldest}. */
    void takeBack(Page page) {
        pages.addFirst(page);
        pageBytes += page.heapBytes();
    }

    /** For pages that a snapshot only names. */
    void countSpilled(int spilledRows) {
        rows += spilledRows;
    }

    void addAll(BlockColumns layout, int[] stamps, long[][] columns, int size, boolean mayListKeys) {
        long[] order = new long[size];
        Arrays.setAll(order, row -> (long) (stamps[row] >>> ListedRows.MILLISECOND_BITS) << Integer.SIZE | row);
        Arrays.sort(order);
        int[] ids = Arrays.stream(order).mapToInt(PackedRows::idOf).toArray();
        keys = keys.with(ids, mayListKeys);
        long[] field = new long[Math.min(size, PAGE_ROWS)];
        ByteWriter out = new ByteWriter();
        for (int from = 0; from < size; from += PAGE_ROWS) {
            int count = Math.min(PAGE_ROWS, size - from);
            out.resize(0);
            for (int i = 0; i < count; i++) {
                field[i] = ids[from + i];
            }
            PackedLongs.write(out, field, 0, count);
            for (int i = 0; i < count; i++) {
                field[i] = stamps[(int) order[from + i]] & ListedRows.MILLISECOND_MASK;
            }
            PackedLongs.write(out, field, 0, count);
            for (int turn = 0; turn < columns.length; turn++) {
                long[] column = columns[layout.positionAt(turn, columns.length)];
                for (int i = 0; i < count; i++) {
                    field[i] = column[(int) order[from + i]];
                }
                PackedLongs.write(out, field, 0, count);
            }
            add(new Page(count, idOf(order[from]), idOf(order[from + count - 1]), out.toBytes()));
        }
    }

    /** @param keyBits a bit for each key id that they have */
    void addTiled(List<Page> tiled, long[] keyBits) {
        keys = keys.with(keyBits);
        tiled.forEach(this::add);
    }

    /** All its pages, given those that have spilled. */
    List<Page> pagesAfter(List<Page> spilled) {
        List<Page> all = new ArrayList<>(spilled);
        all.addAll(pages);
        int missing = rows - all.stream().mapToInt(Page::rows).sum();
        if (missing != 0) {
            throw new IllegalStateException(missing + " of a slide's readings are still on disk");
        }
        return all;
    }

    /** The pages on the heap that may have readings of these keys. */
    List<Page> pagesWithAnyOf(BitSet keyIds) {
        return pages.stream()
                .filter(page -> hasAnyIn(keyIds, page.firstId, page.lastId))
                .toList();
    }

    static boolean hasAnyIn(BitSet keyIds, int firstId, int lastId) {
        int next = keyIds.nextSetBit(firstId);
        return next >= 0 && next <= lastId;
    }

    void write(ByteWriter out) {
        keys.write(out);
        out.putVarint(pages.size());
        pages.forEach(page -> out.putVarint(page.rows)
                .putVarint(page.firstId)
                .putVarint(page.lastId)
                .putBytes(page.bytes));
    }

    void restore(ByteReader in) {
        keys = PackedKeys.read(in);
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            add(new Page(
                    in.getCount(Integer.MAX_VALUE),
                    in.getCount(HashKeyTable.MAX_IDS),
                    in.getCount(HashKeyTable.MAX_IDS),
                    in.getBytes()));
        }
    }

    private void add(Page page) {
        pages.add(page);
        rows += page.rows;
        pageBytes += page.heapBytes();
    }

    private static int idOf(long ordered) {
        return (int) (ordered >>> Integer.SIZE);
    }
}
