package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link BlockStore}'s closed slides: their log, and the blocks and stretches of it that were used last. */
final class LoggedBlocks {
    private static final int CACHED_BLOCKS = 6;

    /** Larger slides are cached fewer at a time, and the one that was used last always. */
    private static final int CACHED_BYTES = 4 << 20;

    /** The kernel reads ahead of smaller blocks by itself. */
    private static final int LEAST_BYTES_AHEAD = 64 << 10;

    /** Any smaller block takes one or two calls to the disk. */
    private static final int LEAST_SEARCHED_BYTES = 4 * SlideLog.CHUNK_BYTES;
    /** A row's tile takes one or two chunks, so keeping a block pays if it gets a few more such batches. */
    private static final int BYTES_WORTH_A_ROW = 16 * SlideLog.CHUNK_BYTES;

    private final BlockColumns layout;
    private final Supplier<SlideLog> log;
    private final long origin;

    private final Stretches stretches;
    private final Long2ObjectLinkedOpenHashMap<Block> blocks = new Long2ObjectLinkedOpenHashMap<>();
    private final SearchedBlocks searched = new SearchedBlocks();
    private long mostCachedBytes = Long.MAX_VALUE;
    private long blockBytes;
    private long lastReadAheadOf = Long.MIN_VALUE;
    private Runnable onCached = () -> {};

    LoggedBlocks(BlockColumns layout, Supplier<SlideLog> log, long origin) {
        this.layout = layout;
        this.log = log;
        this.origin = origin;

        stretches = new Stretches(layout, log);
    }

    Buffers buffers() {
        return log.get().buffers();
    }

    /** Caches a block that has just been sealed, and gives its item for {@link #append}. */
    Span.Item takeIn(long slide, Block block) {
        Span.Item item = new Span.Item(slide, bytesToLog(slide, block));
        cache(slide, block);
        return item;
    }

    void append(Span blocksOfSlides) {
        // A replay finds most of its blocks already there, but a restored disk may have those of a longer history.
        log.get().overrule(blocksOfSlides);
        searched.noteClose(blocksOfSlides.after());
    }

    /** The log may have the same readings in an older format, which must not pass for another history. */
    private byte[] bytesToLog(long slide, Block block) {
        try {
            byte[] held =
                    log.get().heldThrough(slide - 1) < slide ? null : log.get().get(slide);
            if (held != null
                    && SortedBlocks.isOne(held)
                    && block.hasSameReadings(new Block(layout, slide, held, buffers()))) {
                return held;
            }
        } catch (MissingSlidesException _) {
            // It was damaged, and is now a hole.
        }
        return block.bytes();
    }

    long nextBlock(long after, long closedThrough) {
        long from = Math.max(after, origin);
        if (from >= closedThrough) {
            return Long.MAX_VALUE;
        }
        long next = log.get().nextItem(from);
        long held = log.get().heldThrough(from);
        if (held < Math.min(next, closedThrough)) {
            throw new MissingSlidesException("the block of slide " + (held + 1) + " is missing");
        }
        return next <= closedThrough ? next : Long.MAX_VALUE;
    }

    Block read(long slide) {
        Block block = blocks.getAndMoveToLast(slide);
        if (block != null) {
            return block;
        }
        byte[] bytes = slide <= origin ? null : log.get().get(slide);
        if (bytes == null) {
            return Block.of(layout, slide, new ListedRows(layout), buffers());
        }
        block = new Block(layout, slide, bytes, buffers());
        cache(slide, block);
        onCached.run();
        return block;
    }

    /** The whole block of a slide in which so many rows are sought, or null if reading their tiles alone is cheaper, or must do. */
    @Nullable
    Block toSearch(long slide, int rows) {
        Block block = searched.find(slide);
        if (block != null) {
            return block;
        }
        block = blocks.get(slide);
        long bytes = block != null ? block.heapBytes() : log.get().valueBytes(slide - 1, slide);
        // Making room would have each batch read a whole block, once more are searched than fit.
        if (bytes < LEAST_SEARCHED_BYTES
                || bytes > (long) BYTES_WORTH_A_ROW * rows
                || bytes > mostCachedBytes - cachedBytes()) {
            return block;
        }
        if (block == null) {
            block = new Block(layout, slide, Objects.requireNonNull(log.get().get(slide)), buffers());
        }
        searched.add(slide, block);
        onCached.run();
        return block;
    }

    int sizeOf(long slide) {
        byte[] head = headOf(slide);
        return SortedBlocks.isOne(head)
                ? SortedBlocks.rowsIn(head)
                : BlockFormat.Directory.read(head).rows();
    }

    Tiles readTiles(long slide, int from, int to) {
        BlockFormat.Directory directory = stretches.directoryOf(slide);
        if (directory == null) {
            byte[] head = blocks.containsKey(slide) || slide <= origin ? ByteArrays.EMPTY_ARRAY : headOf(slide);
            if (head.length == 0 || SortedBlocks.isOne(head)) {
                return read(slide).tiles(from, to);
            }
            if (head.length < BlockFormat.FIRST_READ_BYTES) {
                return new Block(layout, slide, head, buffers()).tiles(from, to);
            }
            directory = BlockFormat.Directory.read(head);
            if (directory.tilesStart() > head.length) {
                directory = BlockFormat.Directory.read(log.get().getPart(slide, 0, directory.tilesStart()));
            }
        }
        long before = stretches.heapBytes();
        Tiles tiles = stretches.read(slide, directory, from, to);
        if (stretches.heapBytes() > before) {
            onCached.run();
        }
        return tiles;
    }

    /**
     * Has the disk fetch the block after one that is being read through. A window expires the next a second later, when it may have
     * left the page cache, and the loop would wait for the disk.
     */
    void readAheadOf(long slide) {
        if (slide != lastReadAheadOf && log.get().valueBytes(slide - 1, slide) >= LEAST_BYTES_AHEAD) {
            lastReadAheadOf = slide;
            long next = log.get().nextItem(slide);
            if (next != Long.MAX_VALUE && !blocks.containsKey(next)) {
                log.get().readAhead(next);
            }
        }
    }

    private byte[] headOf(long slide) {
        return log.get().getPart(slide, 0, BlockFormat.FIRST_READ_BYTES);
    }

    long cachedBytes() {
        return blockBytes + stretches.heapBytes() + searched.heapBytes();
    }

    void whenCached(Runnable listener) {
        onCached = listener;
    }

    void shrinkCachesTo(long mostBytes) {
        mostCachedBytes = mostBytes;
        searched.shrinkTo(mostBytes - blockBytes - stretches.heapBytes());
        if (cachedBytes() > mostBytes) {
            stretches.clear();
        }
        while (blocks.size() > 1 && cachedBytes() > mostBytes) {
            dropOldestBlock();
        }
    }

    void dropCaches() {
        blocks.clear();
        blockBytes = 0;
        searched.shrinkTo(0);
        stretches.clear();
    }

    private void cache(long slide, Block block) {
        Block replaced = blocks.putAndMoveToLast(slide, block);
        blockBytes += block.heapBytes() - (replaced == null ? 0 : replaced.heapBytes());
        while (blocks.size() > CACHED_BLOCKS || (blocks.size() > 1 && blockBytes > CACHED_BYTES)) {
            dropOldestBlock();
        }
    }

    private void dropOldestBlock() {
        blockBytes -= blocks.removeFirst().heapBytes();
    }
}
