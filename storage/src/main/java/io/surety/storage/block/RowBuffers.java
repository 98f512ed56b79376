package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.keys.KeyedRows;
import io.surety.protocol.keys.RadixSort;
import java.util.HashMap;
import java.util.Map;

/** A loop's room for unpacked readings. Each is the caller's until it is asked for again. */
public final class RowBuffers {
    /** A slide's buffers are given up once so many slides in a row have needed under a quarter of them. */
    private static final int MAX_SMALL_SLIDES = 256;

    private final Map<Integer, KeyedRows> runs = new HashMap<>();
    private final Map<Integer, KeyedRows> slides = new HashMap<>();
    private RadixSort sorter = new RadixSort();
    private int largestSlide;
    private int smallSlides;

    private RowBuffers() {}

    public static RowBuffers of(Buffers buffers) {
        return buffers.of(RowBuffers.class, RowBuffers::new);
    }

    public KeyedRows forRun(int columnCount) {
        return runs.computeIfAbsent(columnCount, KeyedRows::new);
    }

    KeyedRows forSlide(int columnCount, int rows) {
        smallSlides = rows < largestSlide / 4 ? smallSlides + 1 : 0;
        if (smallSlides == MAX_SMALL_SLIDES) {
            slides.clear();
            sorter = new RadixSort();
            largestSlide = 0;
        }
        largestSlide = Math.max(largestSlide, rows);
        return slides.computeIfAbsent(columnCount, KeyedRows::new).resize(rows);
    }

    RadixSort sorter() {
        return sorter;
    }
}
