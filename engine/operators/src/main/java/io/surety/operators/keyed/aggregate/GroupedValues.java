package io.surety.operators.keyed.aggregate;

import io.surety.storage.block.NarrowColumn;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** The readings of one tile that count for an aggregate. The arrays are borrowed, and may be longer than the size. */
public final class GroupedValues {
    private static final String[] NO_TEXTS = {};

    private final int size;
    private final int[] groups;
    private final long[] values;
    private String[] texts = NO_TEXTS;
    private long[] timesMs = LongArrays.EMPTY_ARRAY;
    private @Nullable Tiles wholeTile;

    /** The column of the whole tile that has the values, or -1. */
    private int column = -1;

    public GroupedValues(int size, int[] groups, long[] values) {
        this.size = size;
        this.groups = groups;
        this.values = values;
    }

    /** All of a tile's readings, with each key as a group. */
    public static GroupedValues ofWholeTile(Tiles tile, long[] values) {
        GroupedValues readings = new GroupedValues(tile.size(), IntArrays.EMPTY_ARRAY, values);
        readings.wholeTile = tile;
        return readings;
    }

    /** The same for one of its columns, which is decoded only as far as it is asked for. */
    public static GroupedValues ofColumn(Tiles tile, int column) {
        GroupedValues readings = ofWholeTile(tile, LongArrays.EMPTY_ARRAY);
        readings.column = column;
        return readings;
    }

    public static GroupedValues ofTexts(int size, int[] groups, String[] texts) {
        GroupedValues readings = new GroupedValues(size, groups, new long[0]);
        readings.texts = texts;
        return readings;
    }

    /** Readings among which each group's are in order of time and sequence. */
    public static GroupedValues inOrder(int size, int[] groups, long[] values, long[] timesMs) {
        GroupedValues readings = new GroupedValues(size, groups, values);
        readings.timesMs = timesMs;
        return readings;
    }

    /** Only for those that are {@link #inOrder}. */
    long[] timesMs() {
        return timesMs;
    }

    public int size() {
        return size;
    }

    /** Each reading's group. */
    public int[] groups() {
        return wholeTile == null ? groups : wholeTile.keyIds();
    }

    public long[] values() {
        return wholeTile == null || column < 0 ? values : wholeTile.values(column);
    }

    /** The values in a quicker form, if they have it. Its rows' ids are then the {@link #groups}. */
    public @Nullable NarrowColumn narrow() {
        return wholeTile == null || column < 0 ? null : wholeTile.narrow(column);
    }

    /** For a few rows, this is quicker than {@link #values}. */
    public long valueAt(int row) {
        NarrowColumn narrow = narrow();
        return narrow == null ? values()[row] : narrow.get(row);
    }

    /** In place of the value, where that is text. */
    public String textAt(int row) {
        return texts[row];
    }

    /** The tile, if its rows are these and its keys the groups. Its bitmap is then quicker than {@link #groups}. */
    public @Nullable Tiles wholeTile() {
        return wholeTile;
    }
}
