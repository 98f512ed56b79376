package io.surety.operators.keyed.group;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.Tiles;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Gives each reading in a window its group. */
public sealed interface Grouping permits WholeKeyGrouping, PartKeyGrouping, ValueGrouping {
    static Grouping of(WindowAggregation plan, BlockSource blocks) {
        KeyColumns columns = new KeyColumns(blocks, plan.keyPositions());
        if (!plan.valueGroups().isEmpty()) {
            return new ValueGrouping(columns, plan.valueGroups().size());
        }
        boolean whole =
                plan.keyPositions().size() == blocks.schema().keyColumns().size();
        return whole ? new WholeKeyGrouping(columns) : new PartKeyGrouping(columns);
    }

    /**
     * Each reading's group, in an array that is valid until the next call. Null if that is its key's id.
     *
     * @param values the plan's value groups, evaluated over the tile
     * @param delta 1 for a tile that enters the window, -1 for one that leaves, and 0 for one that is read again
     */
    int @Nullable [] groupsOf(Tiles tile, List<Vector> values, int delta);

    /** Replaces the ids of keys that have readings in the window by their groups. */
    void toGroups(int[] ids, int count);

    /** Every group is below this. */
    int groupLimit();

    /** The columns that are grouped by, for the first {@code count} of some groups. They must not have been reclaimed. */
    Rows keysOf(int[] groups, int count);

    /** Takes the groups of another of the same plan, with their numbers. This one must be new. */
    default void copyFrom(Grouping other) {}

    long heapBytes();

    /** Whether groups have the same numbers wherever the operators start, as a checkpoint needs. */
    default boolean isStable() {
        return false;
    }

    /** Frees the numbers of groups with no readings left, unless they are to be kept. Their rows must have been withdrawn. */
    default void reclaim(IntPredicate kept) {}
}
