package io.surety.storage.block;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Some of a block's rows. Each column is fetched when it is first asked for. */
final class ListedBlock implements Block {
    private final int[] keyIds;
    private final IntFunction<long[]> fetch;
    private final Int2ObjectMap<long[]> columns = new Int2ObjectArrayMap<>();

    ListedBlock(int[] keyIds, IntFunction<long[]> fetch) {
        this.keyIds = keyIds;
        this.fetch = fetch;
    }

    /** Rows that were picked by their values in one column. Any other is decoded whole. */
    static ListedBlock picked(Block whole, Supplier<int[]> rows, int[] keyIds, int pickedColumn, long[] values) {
        return new ListedBlock(
                keyIds, column -> column == pickedColumn ? values : gather(whole.column(column), rows.get()));
    }

    /** Picks from the {@code count} rows that start at {@code firstRow}, whose ids and values are given. */
    static ListedBlock between(
            Block whole, int column, int[] ids, long[] values, int firstRow, int count, long low, long high) {
        int[] found = IntStream.range(0, count)
                .filter(i -> values[i] >= low && values[i] <= high)
                .toArray();
        int[] rows = Arrays.stream(found).map(i -> firstRow + i).toArray();
        return picked(whole, () -> rows, gather(ids, found), column, gather(values, found));
    }

    static long[] gather(long[] all, int[] rows) {
        long[] picked = new long[rows.length];
        Arrays.setAll(picked, i -> all[rows[i]]);
        return picked;
    }

    static int[] gather(int[] all, int[] rows) {
        int[] picked = new int[rows.length];
        Arrays.setAll(picked, i -> all[rows[i]]);
        return picked;
    }

    @Override
    public int size() {
        return keyIds.length;
    }

    @Override
    public int[] keyIds() {
        return keyIds;
    }

    @Override
    public long[] column(int column) {
        return columns.computeIfAbsent(column, fetch);
    }
}
