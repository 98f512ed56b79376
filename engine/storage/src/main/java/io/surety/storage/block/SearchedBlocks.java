package io.surety.storage.block;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The closed blocks that resent rows are being looked up in. A few hundred rows in no order lie all over a block, so each such
 * batch would read most of it again. A block stays only while such batches keep coming. See journal/measurements/where-a-reading-goes.md.
 */
final class SearchedBlocks {
    private static final int MOST_IDLE_CLOSES = 2;
    private static final int OBJECT_BYTES = 128;

    private static final class Kept {
        final Block block;
        long searchedAtClose;

        Kept(Block block) {
            this.block = block;
        }
    }

    /** The one that was searched last is last. */
    private final Long2ObjectLinkedOpenHashMap<Kept> bySlide = new Long2ObjectLinkedOpenHashMap<>(0);

    private long closes;
    private long bytes;

    @Nullable
    Block find(long slide) {
        Kept kept = bySlide.getAndMoveToLast(slide);
        if (kept == null) {
            return null;
        }
        kept.searchedAtClose = closes;
        return kept.block;
    }

    /** One that it lacks. */
    void add(long slide, Block block) {
        Kept kept = new Kept(block);
        kept.searchedAtClose = closes;
        bySlide.put(slide, kept);
        bytes += OBJECT_BYTES + block.heapBytes();
    }

    /** The slides past one have just closed, perhaps anew. */
    void noteClose(long after) {
        closes++;
        bySlide.long2ObjectEntrySet().removeIf(entry -> {
            Kept kept = entry.getValue();
            boolean goes = entry.getLongKey() > after || closes - kept.searchedAtClose > MOST_IDLE_CLOSES;
            bytes -= goes ? OBJECT_BYTES + kept.block.heapBytes() : 0;
            return goes;
        });
    }

    void shrinkTo(long mostBytes) {
        while (!bySlide.isEmpty() && bytes > mostBytes) {
            bytes -= OBJECT_BYTES + bySlide.removeFirst().block.heapBytes();
        }
    }

    long heapBytes() {
        return bytes;
    }
}
