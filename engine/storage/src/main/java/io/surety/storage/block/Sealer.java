package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.platform.Buffers;
import io.surety.protocol.bytes.BitPacking;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;

/**
 * Writes a slide's readings in {@link BlockFormat}, a tile at a time. A reading is named by its source: its row if it is
 * listed, or else the complement of its place.
 */
final class Sealer {
    private static final int TILE_SHIFT = ListedRows.MILLISECOND_BITS + BlockFormat.KEY_BITS;
    private static final int FEWEST_DEALT = 32;
    private static final int ALWAYS_KEPT_BYTES = 1 << 19;

    /** Most seconds of a sparse stream are smaller than these arrays. */
    private static final class Memory {
        final long[] values = new long[2 * Tiles.KEYS];
        final int[] ints = new int[2 * Tiles.KEYS];
        final int[] firstRows = new int[Tiles.KEYS];
        private ByteWriter writer = new ByteWriter();

        /** A large one is kept only while slides are large. */
        ByteWriter writer(int expectedBytes) {
            if (writer.reserve(0).length > Math.max(ALWAYS_KEPT_BYTES, 4L * expectedBytes)) {
                writer = new ByteWriter();
            }
            writer.resize(0);
            writer.reserve(expectedBytes);
            return writer;
        }
    }

    private final BlockColumns layout;
    private final ListedRows listed;
    private final int[] stamps;
    private final ByteWriter out;
    private final OpenTile empty;
    private final TileColumn codec = new TileColumn();

    // Of the tile at hand.
    private final long[] present = new long[Tiles.WORDS];

    /** The keys whose first reading is listed, and for each such place its row. */
    private final long[] listedFirsts = new long[Tiles.WORDS];

    private final int[] firstRows;
    private final IntArrayList extras = new IntArrayList();
    private OpenTile tile;
    private long[] values;
    private int[] ints;

    private Sealer(BlockColumns layout, PlacedRows placed, ListedRows listed, Buffers buffers) {
        this.layout = layout;
        this.listed = listed;
        stamps = listed.stamps();

        empty = new OpenTile(layout.count(), placed);
        tile = empty;
        Memory memory = buffers.of(Memory.class, Memory::new);
        out = memory.writer(256 + 2 * (placed.size() + listed.size()));
        values = memory.values;
        ints = memory.ints;
        firstRows = memory.firstRows;
    }

    static byte[] seal(BlockColumns layout, PlacedRows placed, ListedRows listed, Buffers buffers) {
        return new Sealer(layout, placed, listed, buffers).write(placed);
    }

    private byte[] write(PlacedRows placed) {
        int[] rows = new int[listed.size()];
        Arrays.setAll(rows, row -> row);
        sortByTile(rows);
        LongArrayList entries = new LongArrayList();
        for (int number = 0, next = 0; number < placed.numberLimit() || next < rows.length; number++) {
            number = number < placed.numberLimit() ? number : tileOf(rows[next]);
            int from = next;
            while (next < rows.length && tileOf(rows[next]) == number) {
                next++;
            }
            tile = Objects.requireNonNullElse(placed.tile(number), empty);
            if (next > from || placed.tile(number) != null) {
                merge(rows, from, next);
                writeTile(next > from);
                entries.add(BlockFormat.entryOf(number, out.size()));
            }
        }
        return BlockFormat.join(placed.size() + listed.size(), entries, out);
    }

    /** Of all the listed rows. */
    private void sortByTile(int[] rows) {
        if (rows.length < FEWEST_DEALT) {
            IntArrays.quickSort(rows, (one, other) -> tileOf(one) - tileOf(other));
            return;
        }
        int last = 0;
        for (int row = 0; row < rows.length; row++) {
            last = Math.max(last, tileOf(row));
        }
        int[] starts = new int[last + 2];
        for (int row = 0; row < rows.length; row++) {
            starts[tileOf(row) + 1]++;
        }
        addUp(starts);
        for (int row = 0; row < rows.length; row++) {
            rows[starts[tileOf(row)]++] = row;
        }
    }

    /** Finds each key's earliest reading among the tile's and some listed ones, and puts the rest in order. */
    private void merge(int[] rows, int from, int to) {
        System.arraycopy(tile.present, 0, present, 0, Tiles.WORDS);
        Arrays.fill(listedFirsts, 0);
        extras.clear();
        for (int i = from; i < to; i++) {
            int row = rows[i];
            int place = placeOf(row);
            long bit = 1L << place;
            if ((present[place >>> 6] & bit) != 0) {
                int first = (listedFirsts[place >>> 6] & bit) != 0 ? firstRows[place] : ~place;
                if (compare(first, row) <= 0) {
                    extras.add(row);
                    continue;
                }
                extras.add(first);
            }
            present[place >>> 6] |= bit;
            listedFirsts[place >>> 6] |= bit;
            firstRows[place] = row;
        }
        if (extras.size() >= FEWEST_DEALT) {
            sortExtrasByKey();
        } else {
            IntArrays.mergeSort(extras.elements(), 0, extras.size(), this::compare);
        }
    }

    private void sortExtrasByKey() {
        int[] sources = extras.toIntArray();
        int[] starts = new int[Tiles.KEYS + 1];
        for (int source : sources) {
            starts[placeOf(source) + 1]++;
        }
        addUp(starts);
        for (int source : sources) {
            extras.elements()[starts[placeOf(source)]++] = source;
        }

        values = LongArrays.grow(values, sources.length, 0);
        for (int place = 0, from = 0; place < Tiles.KEYS; from = starts[place++]) {
            sortExtras(from, starts[place], layout.timePosition());
        }
    }

    /** Orders one key's extras that tie in the later columns. A derived stream has hundreds, too many to compare by row. */
    private void sortExtras(int from, int to, int position) {
        if (to - from < 2 || position < 0) {
            return;
        }
        int[] sources = extras.elements();
        long first = valueOf(position, sources[from]);
        for (int i = from; i < to; i++) {
            long value = valueOf(position, sources[i]);
            long offset = value - first;
            if (offset != (int) offset || (offset < 0) != (value < first)) {
                IntArrays.quickSort(sources, from, to, this::compare);
                return;
            }
            values[i] = (offset << Integer.SIZE) | Integer.toUnsignedLong(sources[i]);
        }
        Arrays.sort(values, from, to);
        for (int i = from; i < to; i++) {
            sources[i] = (int) values[i];
        }

        for (int start = from, end = from; position > 0 && start < to; start = end) {
            while (end < to && values[end] >> Integer.SIZE == values[start] >> Integer.SIZE) {
                end++;
            }
            sortExtras(start, end, position - 1);
        }
    }

    private static void addUp(int[] counts) {
        for (int i = 0, sum = 0; i < counts.length; i++) {
            sum += counts[i];
            counts[i] = sum;
        }
    }

    /** By key, and then by the columns from the last: time, sequence and values. */
    private int compare(int one, int other) {
        int order = placeOf(one) - placeOf(other);
        for (int position = layout.timePosition(); order == 0 && position >= 0; position--) {
            order = Long.compare(valueOf(position, one), valueOf(position, other));
        }
        return order;
    }

    private void writeTile(boolean anyListed) {
        int firsts = 0;
        for (long word : present) {
            firsts += Long.bitCount(word);
        }
        values = LongArrays.grow(values, Tiles.KEYS + extras.size(), 0);
        out.putVarint(firsts).putVarint(extras.size());
        writeKeys(firsts);
        int end = 0;
        for (int turn = 0; turn < layout.count(); turn++) {
            int position = layout.positionAt(turn, layout.count());
            int start = out.size();
            if (!anyListed && tile.copyPresent(position, ints)) {
                codec.write(out, ints, firsts);
            } else if (anyListed || !tile.isZero(position)) {
                gather(position, firsts);
                writeGathered(firsts + extras.size());
            } else {
                TileColumn.writeZeros(out);
            }
            if (turn < layout.count() - layout.nullables() || !TileColumn.isZeros(out, start)) {
                end = out.size();
            }
        }
        out.resize(end);
    }

    private void writeGathered(int rows) {
        ints = IntArrays.grow(ints, rows + IntKernels.SPARE, 0);
        if (Kernels.best().narrow(values, 0, rows, 0, ints, 0)) {
            codec.write(out, ints, rows);
        } else {
            codec.write(out, values, rows);
        }
    }

    private void writeKeys(int firsts) {
        if (firsts <= BlockFormat.MOST_LISTED_FIRSTS) {
            for (int word = 0, row = 0; word < Tiles.WORDS; word++) {
                for (long bits = present[word]; bits != 0; bits &= bits - 1) {
                    values[row++] = (long) word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                }
            }
            BitPacking.pack(out, values, 0, firsts, 0, BlockFormat.KEY_BITS);
        } else if (firsts < Tiles.KEYS) {
            BitPacking.pack(out, present, 0, Tiles.WORDS, 0, Long.SIZE);
        }
        for (int i = 0; i < extras.size(); i++) {
            values[i] = placeOf(extras.getInt(i));
        }
        BitPacking.pack(out, values, 0, extras.size(), 0, BlockFormat.KEY_BITS);
    }

    /** Puts a column's values in the order of the rows. */
    private void gather(int position, int firsts) {
        if (firsts <= BlockFormat.MOST_LISTED_FIRSTS) {
            gatherFew(position);
        } else {
            tile.copy(position, values);
            for (int word = 0; word < Tiles.WORDS; word++) {
                for (long bits = listedFirsts[word]; bits != 0; bits &= bits - 1) {
                    int place = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                    values[place] = valueOf(position, firstRows[place]);
                }
            }
            if (firsts < Tiles.KEYS) {
                var _ = Kernels.best().compress(values, Tiles.KEYS, present, values);
            }
        }
        for (int i = 0; i < extras.size(); i++) {
            values[firsts + i] = valueOf(position, extras.getInt(i));
        }
    }

    private void gatherFew(int position) {
        for (int word = 0, row = 0; word < Tiles.WORDS; word++) {
            for (long bits = present[word]; bits != 0; bits &= bits - 1) {
                int place = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                values[row++] = valueOf(position, (listedFirsts[word] & 1L << place) != 0 ? firstRows[place] : ~place);
            }
        }
    }

    private int tileOf(int row) {
        return stamps[row] >>> TILE_SHIFT;
    }

    private int placeOf(int source) {
        return source < 0 ? ~source : (stamps[source] >>> ListedRows.MILLISECOND_BITS) & (Tiles.KEYS - 1);
    }

    private long valueOf(int position, int source) {
        if (source < 0) {
            return tile.get(position, ~source);
        }
        return position == layout.timePosition()
                ? stamps[source] & ListedRows.MILLISECOND_MASK
                : listed.columns()[position][source];
    }
}
