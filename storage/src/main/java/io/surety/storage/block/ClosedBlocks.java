package io.surety.storage.block;

import io.surety.storage.SlideLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.Supplier;

/** Reads a partition's blocks from their log, and remembers the last few, since every task wants the same ones. */
final class ClosedBlocks {
    private static final int MOST_CACHED = 6;

    /** The block that enters a window and the one that leaves it. */
    private static final int FEWEST_CACHED = 2;

    private static final int CACHED_BYTES = 2 << 20;

    private final BlockColumns layout;
    private final Supplier<SlideLog> log;
    private final long origin;
    private final Long2ObjectLinkedOpenHashMap<Block> cache = new Long2ObjectLinkedOpenHashMap<>();

    /** @param origin slides up to this one are empty */
    ClosedBlocks(BlockColumns layout, Supplier<SlideLog> log, long origin) {
        this.layout = layout;
        this.log = log;
        this.origin = origin;
    }

    /** See {@link BlockSource#read}. */
    Block read(long slide) {
        Block block = cache.getAndMoveToLast(slide);
        if (block != null) {
            return block;
        }
        byte[] bytes = slide <= origin ? null : log.get().get(slide);
        return bytes == null ? BlockFormat.empty(layout, slide, log.get().buffers()) : remember(slide, bytes);
    }

    /** See {@link BlockSource#peek}. */
    Block peek(long slide) {
        Block block = cache.get(slide);
        if (block != null) {
            return block;
        }
        return slide > origin && log.get().nextItem(slide - 1) == slide
                ? BlockFormat.decode(layout, slide, new StoredParts(log.get(), slide))
                : read(slide);
    }

    Block remember(long slide, byte[] bytes) {
        Block block = BlockFormat.decode(layout, slide, bytes);
        cache.putAndMoveToLast(slide, block);
        while (cache.size() > MOST_CACHED || (cache.size() > FEWEST_CACHED && heapBytes() > CACHED_BYTES)) {
            cache.removeFirst();
        }
        return block;
    }

    long heapBytes() {
        return cache.values().stream().mapToLong(Block::heapBytes).sum();
    }

    void forget() {
        cache.clear();
    }
}
