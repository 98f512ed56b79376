package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.storage.HeapSize;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What a store's open slides share. The chunks of sealed slides are kept for the next ones: they live for seconds, so fresh ones
 * would each be copied by the garbage collector, and then be left as garbage in its old generation.
 */
final class Spares {
    /** Chunks that have lain unused for so many closes are given up. A manual clock closes several slides at once. */
    private static final int MOST_IDLE_CLOSES = 32;

    private final Supplier<Buffers> buffers;
    private final IntSupplier idLimit;
    private final Deque<int[]> chunks = new ArrayDeque<>();
    private int idleChunks;
    private int closes;
    private boolean keysRepeat;

    /** Days of seconds may be open, so those with no listed rows share this. Nothing is added to it. */
    final ListedRows noneListed;

    /** For the rows that are about to be dealt. */
    final RowPlanes planes = new RowPlanes();

    BlockStore.Manner manner = BlockStore.Manner.DENSE;

    Spares(BlockColumns layout, Supplier<Buffers> buffers, IntSupplier idLimit) {
        this.buffers = buffers;
        this.idLimit = idLimit;
        noneListed = new ListedRows(layout);
    }

    Buffers buffers() {
        return buffers.get();
    }

    int idLimit() {
        return idLimit.getAsInt();
    }

    /** Whether the last slide to be sealed had many keys with several readings. Replicas may differ in this. */
    boolean keysRepeat() {
        return keysRepeat;
    }

    void noteRepeats(boolean many) {
        keysRepeat = many;
    }

    void noteClose() {
        if (++closes % MOST_IDLE_CLOSES == 0) {
            for (; idleChunks > 0; idleChunks--) {
                chunks.removeFirst();
            }
            idleChunks = chunks.size();
        }
    }

    void takeOver(List<int[]> pile) {
        if (!pile.isEmpty() && !chunks.isEmpty() && chunks.getLast().length != pile.getFirst().length) {
            clear();
        }
        chunks.addAll(pile);
    }

    /** It may hold anything. */
    int[] takeChunk(int length) {
        if (chunks.isEmpty() || chunks.getLast().length != length) {
            return new int[length];
        }
        idleChunks = Math.min(idleChunks, chunks.size() - 1);
        return chunks.removeLast();
    }

    long heapBytes() {
        return chunks.isEmpty() ? 0 : chunks.size() * HeapSize.of(chunks.getLast());
    }

    void clear() {
        chunks.clear();
        idleChunks = 0;
    }
}
