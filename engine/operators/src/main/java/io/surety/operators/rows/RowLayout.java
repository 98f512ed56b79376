package io.surety.operators.rows;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Where a row's numbers lie in its bytes. Each column takes as many whole bytes as its widest number needs. Immutable. */
final class RowLayout {
    static final RowLayout NONE = new RowLayout(new int[0]);

    /** A number is read and written as eight bytes, so an array has this many after its last row. */
    static final int PADDING = Long.BYTES - 1;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int[] spareBits;
    private final int[] offsets;
    private final int rowBytes;

    private RowLayout(int[] spareBits) {
        this.spareBits = spareBits;
        offsets = new int[spareBits.length];
        int bytes = 0;
        for (int column = 0; column < offsets.length; column++) {
            offsets[column] = bytes;
            bytes += (Long.SIZE - spareBits[column]) / Byte.SIZE;
        }
        rowBytes = bytes;
    }

    /** This one if some rows fit it, or else one that is wider. */
    RowLayout fitting(Rows rows) {
        int[] spare = new int[rows.width()];
        for (int column = 0; column < spare.length; column++) {
            Vector cells = rows.column(column);
            long bits = 0;
            for (int row = 0; row < rows.size(); row++) {
                long number = cells.numberAt(row);
                bits |= number ^ (number >> 63);
            }
            spare[column] = (Long.numberOfLeadingZeros(bits) - 1) & -Byte.SIZE;
            spare[column] = column < width() ? Math.min(spare[column], spareBits[column]) : spare[column];
        }
        return Arrays.equals(spare, spareBits) ? this : new RowLayout(spare);
    }

    int width() {
        return offsets.length;
    }

    int rowBytes() {
        return rowBytes;
    }

    long get(byte[] bytes, int row, int column) {
        return (long) LONGS.get(bytes, row * rowBytes + offsets[column]) << spareBits[column] >> spareBits[column];
    }

    void set(byte[] bytes, int row, int column, long number) {
        int at = row * rowBytes + offsets[column];
        long own = -1L >>> spareBits[column];
        LONGS.set(bytes, at, ((long) LONGS.get(bytes, at) & ~own) | (number & own));
    }
}
