package io.surety.operators.keyed.index;

import io.surety.kernels.Kernels;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** An index's room for work that is over within one step. */
final class Workspace {
    final long[] page = new long[Run.PAGE];
    final Entries spare = new Entries();
    final ByteWriter writer = new ByteWriter();

    private long[] marks = {};

    byte[] bytes(int length) {
        writer.resize(0);
        return writer.reserve(length + Kernels.SPARE_BYTES);
    }

    long[] mark(long[] values, int count, ValueSet.Range range) {
        marks = LongArrays.grow(marks, Math.ceilDiv(count, Long.SIZE), 0);
        Kernels.best().markBetween(values, count, range.low(), range.high(), marks);
        return marks;
    }

    long heapBytes() {
        return HeapSize.of(page) + spare.heapBytes() + HeapSize.of(writer.reserve(0)) + HeapSize.of(marks);
    }
}
