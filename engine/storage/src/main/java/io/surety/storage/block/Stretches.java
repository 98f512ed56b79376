package io.surety.storage.block;

import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import io.surety.storage.SlideLog;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of blocks that were last read from the log. Tasks with equal windows expire the same block at about the same time,
 * so one read serves them all. The buffers are used again, since the garbage collector would copy fresh ones.
 */
final class Stretches {
    private static final int MOST_KEPT = 32;
    private static final int MOST_SLIDES = 8;
    private static final int MOST_BYTES = 4 << 20;

    /** The tiles with the indexes [first, end). */
    private record Stretch(long slide, BlockFormat.Directory directory, int first, int end, ByteWriter chunks) {
        long heapBytes() {
            return HeapSize.of(chunks.reserve(0)) + HeapSize.of(directory.head());
        }
    }

    private final BlockColumns layout;
    private final Supplier<SlideLog> log;
    private final Deque<Stretch> kept = new ArrayDeque<>();
    private long bytes;

    Stretches(BlockColumns layout, Supplier<SlideLog> log) {
        this.layout = layout;
        this.log = log;
    }

    BlockFormat.@Nullable Directory directoryOf(long slide) {
        for (Stretch stretch : kept) {
            if (stretch.slide == slide) {
                return stretch.directory;
            }
        }
        return null;
    }

    /** The tiles numbered [from, to), until the next call. */
    Tiles read(long slide, BlockFormat.Directory directory, int from, int to) {
        int first = directory.indexOf(from);
        int end = Math.max(first, directory.indexOf(to));
        if (first == end) {
            return new Tiles(layout, slide, directory, first, end, ByteArrays.EMPTY_ARRAY, 0);
        }
        Stretch stretch = find(slide, directory, first, end);
        int offset = directory.startAt(stretch.first) & -SlideLog.CHUNK_BYTES;
        return new Tiles(layout, slide, directory, first, end, stretch.chunks.reserve(0), offset);
    }

    private Stretch find(long slide, BlockFormat.Directory directory, int first, int end) {
        for (Stretch stretch : kept) {
            if (stretch.slide == slide && stretch.first <= first && end <= stretch.end) {
                return stretch;
            }
        }
        int claimed = directory.startAt(end) - directory.startAt(first);
        int length = (int) Math.clamp(claimed, 0, log.get().valueBytes(slide - 1, slide));
        // With room for the ends of its chunks, their checksums, and a somewhat longer stretch later.
        int capacity = length + length / 16 + 3 * SlideLog.CHUNK_BYTES;
        long mostBytes = Math.min(MOST_BYTES, (long) MOST_SLIDES * directory.startAt(directory.tiles()));
        ByteWriter chunks = null;
        while (kept.size() >= MOST_KEPT || (!kept.isEmpty() && bytes > mostBytes)) {
            bytes -= kept.getLast().heapBytes();
            chunks = kept.removeLast().chunks;
        }
        if (chunks == null || chunks.reserve(0).length < capacity - length / 20) {
            chunks = new ByteWriter(capacity);
        }
        log.get().getChunks(slide, directory.startAt(first), claimed, chunks);
        kept.addFirst(new Stretch(slide, directory, first, end, chunks));
        bytes += kept.getFirst().heapBytes();
        return kept.getFirst();
    }

    long heapBytes() {
        return bytes;
    }

    void clear() {
        kept.clear();
        bytes = 0;
    }
}
