package io.surety.operators.keyed.group;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Row;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import java.util.List;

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
     * Each reading's group, in an array that is valid until the next call.
     *
     * @param values the plan's value groups, evaluated over the block
     * @param delta 1 for a block that enters the window, -1 for one that leaves, and 0 for one that is read again
     */
    int[] groupsOf(Block block, List<Vector> values, int delta);

    /** Every group is below this. */
    int groupLimit();

    /** A new row of {@code width} columns that starts with those of a group that has readings. */
    Row newRow(int group, int width);

    long heapBytes();

    /** Whether a key's id is its group. Only then are groups the same wherever operators start, as a checkpoint needs. */
    default boolean isByKeyId() {
        return false;
    }

    /** Frees the numbers of groups with no readings left. Their rows must have been withdrawn. */
    default void reclaim() {}
}
