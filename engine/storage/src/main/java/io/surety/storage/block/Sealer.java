package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Marks;
import io.surety.platform.Buffers;
import io.surety.protocol.bytes.BitPacking;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** Writes a slide's readings in {@link BlockFormat}, a stripe at a time in the order of their ids. */
final class Sealer {
    private static final int ALWAYS_KEPT_BYTES = 1 << 19;
    /** A large slide also begins as a small block, at each of a loop's partitions. */
    private static final int MOST_SMALL_SLIDES = 16;

    /** Most seconds of a sparse stream are smaller than these arrays. */
    private static final class Memory {
        final RowPlanes rows = new RowPlanes();
        final StripeOrder order = new StripeOrder(rows);
        final KeyCells cells = new KeyCells();
        final TileColumn codec = new TileColumn();
        private ByteWriter writer = new ByteWriter();
        private int smallSlides;
        long[] values = LongArrays.EMPTY_ARRAY;
        int[] ints = IntArrays.EMPTY_ARRAY;

        /** A large one is kept only while slides are large. */
        ByteWriter writer(long expectedBytes) {
            smallSlides =
                    writer.reserve(0).length > Math.max(ALWAYS_KEPT_BYTES, 4 * expectedBytes) ? smallSlides + 1 : 0;
            if (smallSlides > MOST_SMALL_SLIDES) {
                writer = new ByteWriter();
                values = LongArrays.EMPTY_ARRAY;
                ints = IntArrays.EMPTY_ARRAY;
            }
            writer.resize(0);
            return writer;
        }
    }

    private final BlockColumns layout;
    private final Memory memory;
    private final RowPlanes rows;
    private final StripeOrder order;
    private final ByteWriter out;
    private final LongArrayList entries = new LongArrayList();
    private final int size;

    /** @param size how many readings it will be given in all */
    Sealer(BlockColumns layout, int size, Buffers buffers) {
        this.layout = layout;
        this.size = size;
        memory = buffers.of(Memory.class, Memory::new);
        rows = memory.rows;
        order = memory.order;
        out = memory.writer(256 + 4L * size);
    }

    static byte[] seal(BlockColumns layout, ListedRows listed, Buffers buffers) {
        int[] stamps = listed.stamps();
        int[] order = sortByStripe(stamps, listed.size());
        Sealer sealer = new Sealer(layout, order.length, buffers);
        for (int from = 0, to = 0; from < order.length; from = to) {
            int stripe = StripeOrder.stripeOf(stamps[order[from]]);
            while (to < order.length && StripeOrder.stripeOf(stamps[order[to]]) == stripe) {
                to++;
            }
            listed.copyTo(sealer.startStripe(), order, from, to);
            sealer.writeStripe(stripe);
        }
        return sealer.finish();
    }

    /** A stripe that only one of the blocks has is copied as it is. */
    static byte[] merge(BlockColumns layout, List<Block> blocks, Buffers buffers) {
        Sealer sealer = new Sealer(layout, blocks.stream().mapToInt(Block::size).sum(), buffers);
        List<Tiles> cursors = blocks.stream().map(Block::tiles).toList();
        int tileLimit = blocks.stream().mapToInt(Block::tileLimit).max().orElse(0);
        List<Tiles> present = new ArrayList<>();
        for (int stripe = 0; stripe * StripeOrder.TILES < tileLimit; stripe++) {
            present.clear();
            for (Tiles tile : cursors) {
                if (tile.seekIn(stripe)) {
                    present.add(tile);
                }
            }
            if (present.size() == 1) {
                do {
                    sealer.copy(present.getFirst());
                } while (present.getFirst().nextIn(stripe));
            } else if (!present.isEmpty()) {
                RowPlanes rows = sealer.startStripe();
                for (Tiles tile : present) {
                    do {
                        tile.copyTo(rows, layout);
                    } while (tile.nextIn(stripe));
                }
                sealer.writeStripe(stripe);
            }
        }
        return sealer.finish();
    }

    private static int[] sortByStripe(int[] stamps, int size) {
        int last = 0;
        for (int row = 0; row < size; row++) {
            last = Math.max(last, StripeOrder.stripeOf(stamps[row]));
        }
        int[] starts = new int[last + 2];
        for (int row = 0; row < size; row++) {
            starts[StripeOrder.stripeOf(stamps[row]) + 1]++;
        }
        for (int stripe = 0; stripe <= last; stripe++) {
            starts[stripe + 1] += starts[stripe];
        }
        int[] order = new int[size];
        for (int row = 0; row < size; row++) {
            order[starts[StripeOrder.stripeOf(stamps[row])]++] = row;
        }
        return order;
    }

    /** Where the next stripe's readings go. */
    RowPlanes startStripe() {
        rows.start(layout);
        return rows;
    }

    /** In place of {@link #startStripe}, if the stripe suits them. */
    KeyCells startCells() {
        memory.cells.start(layout);
        return memory.cells;
    }

    /** Writes the cells of a stripe's marked keys, and returns their rows. */
    RowPlanes writeCells(int stripe, long[] keys) {
        memory.cells.drainTo(startStripe(), stripe, keys, Marks.count(keys, keys.length));
        writeTiles(stripe, order.takeInOrder(keys));
        return rows;
    }

    void writeStripe(int stripe) {
        writeTiles(stripe, order.chain());
    }

    private void writeTiles(int stripe, int all) {
        for (int tiles = all; tiles != 0; tiles &= tiles - 1) {
            int tile = Integer.numberOfTrailingZeros(tiles);
            writeTile(order.sort(tile));
            entries.add(BlockFormat.entryOf(stripe * StripeOrder.TILES + tile, out.size()));
        }
    }

    /** Takes a tile of another block as it is. */
    void copy(Tiles tile) {
        tile.copyBytes(out);
        entries.add(BlockFormat.entryOf(tile.number(), out.size()));
    }

    byte[] finish() {
        return BlockFormat.join(size, entries, out);
    }

    private void writeTile(int count) {
        memory.ints = IntArrays.grow(memory.ints, count + IntKernels.SPARE, 0);
        int firsts = order.firsts();
        out.putVarint(firsts).putVarint(count - firsts);
        if (firsts <= BlockFormat.MOST_LISTED_FIRSTS) {
            writeKeys(0, firsts);
        } else if (firsts < Tiles.KEYS) {
            BitPacking.pack(out, order.present(), 0, Tiles.WORDS, 0, Long.SIZE);
        }
        writeKeys(firsts, count);
        int end = 0;
        for (int turn = 0; turn < layout.count(); turn++) {
            int position = layout.positionAt(turn, layout.count());
            int start = out.size();
            if (position == layout.timePosition()) {
                gatherBits(0, count, 0);
                memory.codec.write(out, memory.ints, count);
            } else {
                writeColumn(position, count);
            }
            if (turn < layout.count() - layout.nullables() || !TileColumn.isZeros(out, start)) {
                end = out.size();
            }
        }
        out.resize(end);
    }

    private void writeKeys(int from, int to) {
        gatherBits(from, to, ListedRows.MILLISECOND_BITS);
        IntKernels.best().append(out, memory.ints, to - from, 0, BlockFormat.KEY_BITS);
    }

    /** Ten bits of each stamp: its millisecond, or its key's place in the tile. */
    private void gatherBits(int from, int to, int shift) {
        int[] ints = memory.ints;
        order.gather(rows.stamps(), from, to, ints);
        for (int i = 0; i < to - from; i++) {
            ints[i] = (ints[i] >>> shift) & ListedRows.MILLISECOND_MASK;
        }
    }

    private void writeColumn(int position, int count) {
        if (rows.isWide()) {
            memory.values = LongArrays.grow(memory.values, count, 0);
            for (int i = 0; i < count; i++) {
                memory.values[i] = rows.get(position, order.rowAt(i));
            }
            memory.codec.write(out, memory.values, count);
        } else {
            order.gather(rows.lows(position), 0, count, memory.ints);
            memory.codec.write(out, memory.ints, count);
        }
    }
}
