package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import io.surety.storage.column.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** Which key each of a block's rows belongs to, as in {@link SlideRows}. */
final class RowKeys {
    private final long[] bits;
    private final int denseRows;
    private final int[] listed;

    // Made when a row's key is first asked for: each word's first row, and the word of every 64th row.
    private int[] rowsBefore = {};
    private int[] wordOfRow = {};

    private RowKeys(long[] bits, int[] listed) {
        this.bits = bits;
        this.listed = listed;
        denseRows = Bitmaps.count(bits);
    }

    static void write(SlideRows rows, ByteWriter out) {
        int words = rows.keyBits().length;
        while (words > 0 && rows.keyBits()[words - 1] == 0) {
            words--;
        }
        PackedLongs.write(out.putVarint(words), rows.keyBits(), 0, words);
        long[] listed = new long[rows.size() - Bitmaps.count(rows.keyBits())];
        Arrays.setAll(listed, row -> rows.listedKeys()[row]);
        PackedLongs.write(out.putVarint(listed.length), listed, 0, listed.length);
    }

    static RowKeys read(ByteReader in) {
        long[] bits = new long[in.getCount(HashKeyTable.MAX_KEYS / Long.SIZE + 1)];
        PackedLongs.read(in, bits, 0, bits.length);
        long[] wide = new long[PackedLongs.readCount(in)];
        PackedLongs.read(in, wide, 0, wide.length);
        int[] listed = new int[wide.length];
        for (int row = 0; row < listed.length; row++) {
            listed[row] = (int) wide[row];
        }
        return new RowKeys(bits, listed);
    }

    int size() {
        return denseRows + listed.length;
    }

    long heapBytes() {
        return HeapSize.of(bits) + HeapSize.of(rowsBefore) + HeapSize.of(wordOfRow) + HeapSize.of(listed);
    }

    KeySet all() {
        return new KeySet(size(), bits, listed, listed.length);
    }

    int[] byRow() {
        int[] ids = new int[size()];
        Bitmaps.list(bits, ids, 0, denseRows);
        System.arraycopy(listed, 0, ids, denseRows, listed.length);
        return ids;
    }

    /** The rows of some keys, in order. */
    int[] rowsOf(BitSet ids) {
        IntArrayList rows = new IntArrayList();
        long[] wanted = ids.toLongArray();
        for (int word = 0, before = 0; word < Math.min(bits.length, wanted.length); word++) {
            for (long left = Long.compress(wanted[word], bits[word]); left != 0; left &= left - 1) {
                rows.add(before + Long.numberOfTrailingZeros(left));
            }
            before += Long.bitCount(bits[word]);
        }
        for (int i = 0; i < listed.length; i++) {
            if (ids.get(listed[i])) {
                rows.add(denseRows + i);
            }
        }
        return rows.toIntArray();
    }

    /** The keys of a bitmap of rows. */
    KeySet of(long[] rows) {
        long[] keys = new long[bits.length];
        for (int word = 0, row = 0; word < keys.length; word++) {
            keys[word] = Long.expand(Bitmaps.wordAt(rows, row), bits[word]);
            row += Long.bitCount(bits[word]);
        }
        int size = Bitmaps.count(rows);
        int[] others = new int[size - Bitmaps.count(keys)];
        for (int from = 0, count = 0; count < others.length; from += Long.SIZE) {
            for (long word = Bitmaps.wordAt(rows, denseRows + from); word != 0; word &= word - 1) {
                others[count++] = listed[from + Long.numberOfTrailingZeros(word)];
            }
        }
        return new KeySet(size, keys, others, others.length);
    }

    /** Writes the keys of some rows. */
    void copy(int[] rows, int size, int[] into, int start) {
        if (listed.length == 0 && (bits.length == 0 || denseRows == idLimit())) {
            System.arraycopy(rows, 0, into, start, size);
            return;
        }
        if (rowsBefore.length == 0) {
            index();
        }
        for (int i = 0; i < size; i++) {
            int row = rows[i];
            if (row >= denseRows) {
                into[start + i] = listed[row - denseRows];
                continue;
            }
            // Where most keys report, the row is in this word or the next, and no branch could guess which.
            int word = wordOfRow[row / Long.SIZE];
            word += (rowsBefore[word + 1] - row - 1) >>> 31;
            while (rowsBefore[word + 1] <= row) {
                word++;
            }
            into[start + i] = word * Long.SIZE
                    + Long.numberOfTrailingZeros(Long.expand(1L << (row - rowsBefore[word]), bits[word]));
        }
    }

    private void index() {
        rowsBefore = new int[bits.length + 1];
        wordOfRow = new int[denseRows / Long.SIZE + 2];
        for (int word = 0; word < bits.length; word++) {
            // The last word that starts at or before a multiple of 64 is the one that has it.
            wordOfRow[(rowsBefore[word] + Long.SIZE - 1) / Long.SIZE] = word;
            rowsBefore[word + 1] = rowsBefore[word] + Long.bitCount(bits[word]);
        }
    }

    private int idLimit() {
        return bits.length * Long.SIZE - Long.numberOfLeadingZeros(bits[bits.length - 1]);
    }
}
