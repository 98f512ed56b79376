package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A time for each key id, or one of two marks that are below any time. They take an int each until they span over 24 days. */
final class TimesById {
    /** What a new place holds. */
    static final long FREE = Long.MIN_VALUE;

    static final long NONE_YET = Long.MIN_VALUE + 1;

    /** The least offset that is a time. The two below it are the marks. */
    private static final int LEAST = Integer.MIN_VALUE + 2;

    private int[] offsets = {};
    private long baseMs;
    private long @Nullable [] wide;
    private int capacity;

    int capacity() {
        return capacity;
    }

    void resize(int ids) {
        int kept = Math.min(ids, capacity);
        capacity = ids;
        if (wide != null) {
            wide = Arrays.copyOf(wide, ids);
            Arrays.fill(wide, kept, ids, FREE);
        } else {
            offsets = Arrays.copyOf(offsets, ids + IntKernels.SPARE);
            Arrays.fill(offsets, kept, ids, Integer.MIN_VALUE);
        }
    }

    long heapBytes() {
        return HeapSize.of(offsets) + HeapSize.of(wide);
    }

    long get(int id) {
        if (wide != null) {
            return wide[id];
        }
        int offset = offsets[id];
        return offset >= LEAST ? baseMs + offset : FREE + (offset - Integer.MIN_VALUE);
    }

    void set(int id, long timeMs) {
        long offset = timeMs - baseMs;
        if (wide == null && offset >= LEAST && offset <= Integer.MAX_VALUE && timeMs > NONE_YET) {
            offsets[id] = (int) offset;
        } else {
            setUnusual(id, timeMs);
        }
    }

    private void setUnusual(int id, long timeMs) {
        if (wide != null) {
            wide[id] = timeMs;
        } else if (timeMs <= NONE_YET) {
            offsets[id] = Integer.MIN_VALUE + (int) (timeMs - FREE);
        } else {
            makeRoomFor(timeMs);
            set(id, timeMs);
        }
    }

    /** Moves the base, or takes to longs. It leaves 12 days on either side, so it is seldom needed. */
    private void makeRoomFor(long timeMs) {
        long least = timeMs;
        long greatest = timeMs;
        for (int id = 0; id < capacity; id++) {
            if (offsets[id] >= LEAST) {
                least = Math.min(least, get(id));
                greatest = Math.max(greatest, get(id));
            }
        }
        if (Long.compareUnsigned(greatest - least, Integer.MAX_VALUE) > 0) {
            long[] all = new long[capacity];
            Arrays.setAll(all, this::get);
            wide = all;
            offsets = new int[0];
            return;
        }
        long middleMs = least + (greatest - least) / 2;
        for (int id = 0; id < capacity; id++) {
            if (offsets[id] >= LEAST) {
                offsets[id] = (int) (get(id) - middleMs);
            }
        }
        baseMs = middleMs;
    }

    /** Raises the times of some keys to those of their {@link ListedRows#stampOf stamps}. */
    void raiseAll(int[] stamps, int count, long startMs) {
        long start = startMs - baseMs;
        if (wide == null && start >= LEAST && start <= Integer.MAX_VALUE - ListedRows.MILLISECOND_MASK) {
            raiseAll(stamps, count, (int) start, offsets);
            return;
        }
        for (int row = 0; row < count; row++) {
            int id = stamps[row] >>> ListedRows.MILLISECOND_BITS;
            set(id, Math.max(get(id), startMs + (stamps[row] & ListedRows.MILLISECOND_MASK)));
        }
    }

    private static void raiseAll(int[] stamps, int count, int start, int[] offsets) {
        for (int row = 0; row < count; row++) {
            int id = stamps[row] >>> ListedRows.MILLISECOND_BITS;
            offsets[id] = Math.max(offsets[id], start + (stamps[row] & ListedRows.MILLISECOND_MASK));
        }
    }

    /** A bit for each id below a limit that has this time or a later one. */
    long[] markFrom(long timeMs, int idLimit) {
        long[] bits = new long[Marks.wordsOf(idLimit)];
        if (wide != null) {
            Kernels.best().markBetween(wide, idLimit, timeMs, Long.MAX_VALUE, bits);
        } else if (timeMs <= baseMs + Integer.MAX_VALUE) {
            long least = Math.max(timeMs, baseMs + LEAST) - baseMs;
            var _ = IntKernels.best().markBetween(offsets, idLimit, least, Integer.MAX_VALUE, bits);
        }
        return bits;
    }

    /** As {@link PackedLongs#write} would. */
    void write(ByteWriter out, int idLimit) {
        long[] page = new long[PackedLongs.PAGE];
        for (int from = 0; from < idLimit; from += page.length) {
            int size = Math.min(page.length, idLimit - from);
            for (int i = 0; i < size; i++) {
                page[i] = get(from + i);
            }
            PackedLongs.writePage(out, page, 0, size, from == 0 ? 0 : get(from - 1));
        }
    }

    void read(ByteReader in, int idLimit) {
        long[] page = new long[PackedLongs.PAGE];
        for (int from = 0; from < idLimit; from += page.length) {
            int size = Math.min(page.length, idLimit - from);
            var _ = PackedLongs.readPage(in, page, 0, size, from == 0 ? 0 : get(from - 1));
            for (int i = 0; i < size; i++) {
                set(from + i, page[i]);
            }
        }
    }
}
