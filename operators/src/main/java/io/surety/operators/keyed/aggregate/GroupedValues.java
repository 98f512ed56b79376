package io.surety.operators.keyed.aggregate;

import io.surety.storage.block.Tiles;
import org.jspecify.annotations.Nullable;

/** The readings of one tile that count for an aggregate. The arrays are borrowed, and may be longer than the size. */
public final class GroupedValues {
    private static final String[] NO_TEXTS = {};

    private final int size;
    private final int[] groups;
    private final long[] values;
    private String[] texts = NO_TEXTS;
    private @Nullable Tiles wholeTile;

    public GroupedValues(int size, int[] groups, long[] values) {
        this.size = size;
        this.groups = groups;
        this.values = values;
    }

    /** All of a tile's readings, with each key as a group. */
    public static GroupedValues ofWholeTile(Tiles tile, long[] values) {
        GroupedValues readings = new GroupedValues(tile.size(), new int[0], values);
        readings.wholeTile = tile;
        return readings;
    }

    public static GroupedValues ofTexts(int size, int[] groups, String[] texts) {
        GroupedValues readings = new GroupedValues(size, groups, new long[0]);
        readings.texts = texts;
        return readings;
    }

    public int size() {
        return size;
    }

    /** Each reading's group. */
    public int[] groups() {
        return wholeTile == null ? groups : wholeTile.keyIds();
    }

    public long[] values() {
        return values;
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
