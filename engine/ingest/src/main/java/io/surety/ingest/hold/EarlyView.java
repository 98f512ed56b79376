package io.surety.ingest.hold;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Homes;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A partition's blocks as if the slides that have closed early had closed for good, without the homes that they are open for. */
final class EarlyView implements BlockSource {
    /** One enters a window, one leaves it, and an index reads a third. */
    private static final int CACHED_BLOCKS = 3;

    /** Whether a home's readings of a slide are left out. */
    interface Hidden {
        boolean test(long home, long slide);
    }

    private final BlockStore store;
    private final LongFunction<@Nullable Block> held;
    private final LongSupplier through;
    private final Hidden hidden;
    private final Homes homes;
    /** Later slides stay without their homes even once they have closed, since they must expire as they entered. */
    private final long wholeThrough;

    private final Long2ObjectLinkedOpenHashMap<Block> cache = new Long2ObjectLinkedOpenHashMap<>();

    EarlyView(BlockStore store, LongFunction<@Nullable Block> held, LongSupplier through, Hidden hidden) {
        this.store = store;
        this.held = held;
        this.through = through;
        this.hidden = hidden;
        homes = new Homes(store.schema());
        wholeThrough = store.closedThrough();
    }

    @Override
    public StreamSchema schema() {
        return store.schema();
    }

    @Override
    public KeyTable keys() {
        return store.keys();
    }

    /** Every held slide has one, since an empty one may yet gain readings. */
    @Override
    public long nextBlock(long after) {
        long whole = after < wholeThrough ? store.nextBlock(after) : Long.MAX_VALUE;
        long next = Math.min(whole, Math.max(after, wholeThrough) + 1);
        return next <= Math.max(wholeThrough, through.getAsLong()) ? next : Long.MAX_VALUE;
    }

    @Override
    public Tiles readTiles(long slide, int from, int to) {
        return slide <= wholeThrough
                ? store.readTiles(slide, from, to)
                : read(slide).tiles(from, to);
    }

    @Override
    public Block read(long slide) {
        if (slide <= wholeThrough) {
            return store.read(slide);
        }
        Block block = cache.getAndMoveToLast(slide);
        if (block == null) {
            Block all = slide <= store.closedThrough() ? store.read(slide) : held.apply(slide);
            block = all == null
                    ? Block.of(slide, new ReadingBatch(schema(), 0), new int[0])
                    : withoutWithheld(slide, all);
            cache.put(slide, block);
            if (cache.size() > CACHED_BLOCKS) {
                cache.removeFirst();
            }
        }
        return block;
    }

    /** A home's keys mostly follow one another. */
    private int[] shownRows(long slide, int[] ids) {
        IntArrayList rows = new IntArrayList(ids.length);
        long last = 0;
        boolean shown = false;
        for (int row = 0; row < ids.length; row++) {
            long home = homes.of(keys(), ids[row]);
            shown = (row > 0 && home == last) ? shown : !hidden.test(home, slide);
            last = home;
            if (shown) {
                rows.add(row);
            }
        }
        return rows.toIntArray();
    }

    private Block withoutWithheld(long slide, Block all) {
        int[] ids = all.keyIds();
        int[] rows = shownRows(slide, ids);
        if (rows.length == ids.length) {
            return all;
        }
        ReadingBatch kept = new ReadingBatch(schema(), rows.length);
        kept.resize(rows.length);
        for (int column = 0; column < schema().columns().size(); column++) {
            if (!schema().keyColumns().contains(column)) {
                long[] from = all.column(column);
                long[] to = kept.longs(column);
                for (int row = 0; row < rows.length; row++) {
                    to[row] = from[rows[row]];
                }
            }
        }
        return Block.of(slide, kept, Arrays.stream(rows).map(row -> ids[row]).toArray());
    }
}
