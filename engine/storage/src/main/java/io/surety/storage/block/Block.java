package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** One partition's readings for one closed slide, in the order of their keys' ids. */
public final class Block {
    private final BlockColumns layout;
    private final long slide;
    private final byte[] bytes;
    private final BlockFormat.Directory directory;

    /** From bytes of any version. */
    Block(BlockColumns layout, long slide, byte[] stored, Buffers buffers) {
        this.layout = layout;
        this.slide = slide;
        bytes = SortedBlocks.isOne(stored) ? SortedBlocks.convert(layout, stored, buffers) : stored;
        directory = BlockFormat.Directory.read(bytes);
    }

    /** A block of a batch's rows, which all lie in the slide, given each one's key id. */
    public static Block of(long slide, ReadingBatch batch, int[] keyIds) {
        BlockColumns layout = BlockColumns.of(batch.schema());
        if (Arrays.stream(batch.longs(layout.timeColumn()), 0, batch.size())
                .anyMatch(timeMs -> StreamSchema.slideOf(timeMs) != slide)) {
            throw new IllegalArgumentException("a row is not in slide " + slide);
        }
        ListedRows rows = new ListedRows(layout);
        long[][] columns = layout.arraysOf(batch);
        for (int row = 0; row < batch.size(); row++) {
            rows.add(keyIds[row], batch, columns, row);
        }
        return of(layout, slide, rows, new Buffers());
    }

    static Block of(BlockColumns layout, long slide, ListedRows rows, Buffers buffers) {
        return new Block(layout, slide, Sealer.seal(layout, rows, buffers), buffers);
    }

    /** The readings of some blocks of a slide, which share no identity. */
    static Block merged(BlockColumns layout, long slide, List<Block> blocks, Buffers buffers) {
        return blocks.size() == 1
                ? blocks.getFirst()
                : new Block(layout, slide, Sealer.merge(layout, blocks, buffers), buffers);
    }

    public int size() {
        return directory.rows();
    }

    public Tiles tiles() {
        return tiles(0, Integer.MAX_VALUE);
    }

    /** Those numbered [from, to). */
    public Tiles tiles(int from, int to) {
        return new Tiles(layout, slide, directory, directory.indexOf(from), directory.indexOf(to), bytes, 0);
    }

    /** Each reading's id in the partition's {@link KeyTable}. Like {@link #column}, it is decoded whole at every call. */
    public int[] keyIds() {
        IntArrayList ids = new IntArrayList(expectedRows());
        for (Tiles tile = tiles(); tile.next(); ) {
            ids.addElements(ids.size(), tile.keyIds(), 0, tile.size());
        }
        ids.trim();
        return ids.elements();
    }

    /** A column that is not a key, by its index in the schema. */
    public long[] column(int column) {
        LongArrayList values = new LongArrayList(expectedRows());
        for (Tiles tile = tiles(); tile.next(); ) {
            values.addElements(values.size(), tile.values(column), 0, tile.size());
        }
        values.trim();
        return values.elements();
    }

    /** A damaged size must not exhaust the heap. */
    private int expectedRows() {
        return Math.min(size(), PackedLongs.mostValuesIn(bytes.length));
    }

    /** Every tile's number is below this. */
    int tileLimit() {
        return directory.tiles() == 0 ? 0 : directory.numberAt(directory.tiles() - 1) + 1;
    }

    BlockFormat.Directory directory() {
        return directory;
    }

    byte[] bytes() {
        return bytes;
    }

    boolean hasSameReadings(Block other) {
        return Arrays.equals(bytes, other.bytes);
    }

    long heapBytes() {
        return HeapSize.of(bytes);
    }
}
