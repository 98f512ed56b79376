package io.surety.operators.keyed.index;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Marks;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import io.surety.storage.block.TileColumn;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** An index's room for work that is over within one step. */
final class Workspace {
    final int[] page = new int[Run.PAGE + IntKernels.SPARE];
    final Entries spare = new Entries();

    /** A finished layer's arrays, for the next. */
    final Entries idle = new Entries();

    final ByteWriter writer = new ByteWriter();
    final TileColumn codec = new TileColumn();
    private long[] marks = {};
    private int[] counters = {};

    byte[] bytes(int length) {
        writer.resize(0);
        return writer.reserve(length + IntKernels.SPARE);
    }

    long[] marks(int count) {
        marks = LongArrays.grow(marks, Marks.wordsOf(count), 0);
        return marks;
    }

    /** So many are 0. */
    int[] counters(int count) {
        counters = IntArrays.ensureCapacity(counters, count, 0);
        Arrays.fill(counters, 0, count, 0);
        return counters;
    }

    long heapBytes() {
        return HeapSize.of(page)
                + spare.heapBytes()
                + idle.heapBytes()
                + HeapSize.of(writer.reserve(0))
                + HeapSize.of(marks)
                + HeapSize.of(counters);
    }
}
