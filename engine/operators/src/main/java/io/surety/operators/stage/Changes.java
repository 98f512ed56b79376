package io.surety.operators.stage;

import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Rows that enter and leave a table, in order. A row that changes leaves, and then its new form enters. Immutable. */
public final class Changes {
    public static final Changes NONE = new Changes(Rows.NONE, new byte[0]);

    private final Rows rows;
    private final byte[] signs;

    /** Takes changes one at a time, which is for paths that few rows take. */
    public static final class Builder {
        private final List<Row> rows = new ArrayList<>();
        private final ByteWriter signs = new ByteWriter();

        /** Records a row that enters, with sign 1, or leaves, with sign -1. */
        public Builder add(Row row, int sign) {
            rows.add(row);
            signs.putByte(sign);
            return this;
        }

        /** Records a key's change from one row to another, where null is no row. */
        public void replace(@Nullable Row before, @Nullable Row after) {
            if (before != null) {
                add(before, -1);
            }
            if (after != null) {
                add(after, 1);
            }
        }

        public Changes build() {
            return new Changes(Rows.from(rows), signs.toBytes());
        }
    }

    /** A row's sign is 1 if it enters, and -1 if it leaves. The signs may be more than the rows. */
    public Changes(Rows rows, byte[] signs) {
        this.rows = rows;
        this.signs = signs;
    }

    /** Rows that all enter, or all leave. */
    public static Changes of(Rows rows, int sign) {
        byte[] signs = new byte[rows.size()];
        Arrays.fill(signs, (byte) sign);
        return new Changes(rows, signs);
    }

    /** At each index, the row before leaves if there was one, and the row after enters if there is one. */
    public static Changes between(Rows before, IntPredicate was, Rows after, IntPredicate is) {
        int size = before.size();
        int[] picks = new int[2 * size];
        byte[] signs = new byte[2 * size];
        int count = 0;
        for (int index = 0; index < size; index++) {
            picks[count] = index;
            signs[count] = -1;
            count += was.test(index) ? 1 : 0;
            picks[count] = size + index;
            signs[count] = 1;
            count += is.test(index) ? 1 : 0;
        }
        return new Changes(Rows.concat(List.of(before, after)).select(picks, count), signs);
    }

    public static Changes concat(List<Changes> parts) {
        ByteWriter signs = new ByteWriter(parts.stream().mapToInt(Changes::size).sum());
        parts.forEach(part -> signs.putRaw(part.signs, 0, part.size()));
        return new Changes(Rows.concat(parts.stream().map(Changes::rows).toList()), signs.finish());
    }

    public int size() {
        return rows.size();
    }

    public Rows rows() {
        return rows;
    }

    public Row row(int index) {
        return rows.get(index);
    }

    public int sign(int index) {
        return signs[index];
    }

    /** For a loop over them all. It must not be changed. */
    public byte[] signs() {
        return signs;
    }

    /** By how many rows the table grows. */
    public int growth() {
        int growth = 0;
        for (int index = 0; index < size(); index++) {
            growth += signs[index];
        }
        return growth;
    }

    /** Those at the first {@code count} of some indexes. */
    public Changes select(int[] indexes, int count) {
        byte[] selected = new byte[count];
        for (int i = 0; i < count; i++) {
            selected[i] = signs[indexes[i]];
        }
        return new Changes(rows.select(indexes, count), selected);
    }

    /** Those whose indexes pass a test, which is given each once, in order. */
    public Changes where(IntPredicate test) {
        int[] kept = new int[size()];
        int count = 0;
        for (int index = 0; index < kept.length; index++) {
            kept[count] = index;
            count += test.test(index) ? 1 : 0;
        }
        return count == kept.length ? this : select(kept, count);
    }

    /** Less each row that leaves and at once enters again as it was. */
    public Changes withoutUnchanged() {
        boolean[] steps = rows.steps(rows.width());
        int[] kept = new int[size()];
        int count = 0;
        for (int index = 0; index < kept.length; index++) {
            if (!steps[index] && signs[index] < signs[index + 1]) {
                index++;
            } else {
                kept[count++] = index;
            }
        }
        return count == kept.length ? this : select(kept, count);
    }

    /** Less each change that the next one overrides, as a row's new form does its leaving. */
    public Changes withoutOverridden(int keyCount) {
        boolean[] steps = rows.steps(keyCount);
        int[] kept = new int[size()];
        int count = 0;
        for (int index = 0; index < kept.length; index++) {
            kept[count] = index;
            count += steps[index] ? 1 : 0;
        }
        return count == kept.length ? this : select(kept, count);
    }

    /** Without the rows' texts. */
    public long heapBytes() {
        return rows.heapBytes() + signs.length;
    }

    /** The heap that each of its rows would take as an object, or 0 if it has none. */
    public long rowBytes() {
        return rows.isEmpty() ? 0 : rows.getFirst().heapBytes();
    }
}
