package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/** Some columns of a batch, as a key. Neighbouring rows often have the same, and then need one lookup between them. */
public final class KeyOfRows {

    private final int[] columns;

    public KeyOfRows(List<Integer> columns) {
        this.columns = columns.stream().mapToInt(Integer::intValue).toArray();
    }

    public static KeyOfRows routing(StreamSchema schema) {
        return new KeyOfRows(schema.keyColumns().subList(0, 1));
    }

    /** For use in a map. */
    public Object of(ReadingBatch rows, int row) {
        Object[] key = new Object[columns.length];
        for (int index = 0; index < key.length; index++) {
            String[] texts = rows.strings(columns[index]);
            key[index] = texts.length > 0 ? texts[row] : rows.longs(columns[index])[row];
        }
        return key.length == 1 ? key[0] : Arrays.asList(key);
    }

    /** Each row whose key is not that of the row before, and then the batch's size. */
    public IntArrayList startsOfRuns(ReadingBatch rows) {
        boolean[] differs = new boolean[rows.size()];
        for (int column : columns) {
            String[] texts = rows.strings(column);
            long[] numbers = rows.longs(column);
            for (int row = 1; row < differs.length; row++) {
                differs[row] |=
                        texts.length > 0 ? !texts[row].equals(texts[row - 1]) : numbers[row] != numbers[row - 1];
            }
        }
        int[] starts = new int[differs.length + 1];
        int count = Math.min(1, differs.length);
        for (int row = 1; row < differs.length; row++) {
            starts[count] = row;
            count += differs[row] ? 1 : 0;
        }
        starts[count] = differs.length;
        return IntArrayList.wrap(starts, count + 1);
    }
}
