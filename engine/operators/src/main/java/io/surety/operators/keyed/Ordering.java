package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Readings;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.query.plan.Expression;
import io.surety.storage.HeapSize;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hands on the values of one slide at a time, with each group's in order of time and sequence. A stream's own blocks have
 * that order. A derived stream has no sequence, and may spread a group over several keys, so its slide is gathered and sorted.
 */
final class Ordering {
    private static final int WORK_PER_SORTED = 32;

    private final BlockSource blocks;
    private final @Nullable Expression sequence;
    private final boolean sorts;
    private final IntArrayList groups = new IntArrayList();
    private final LongArrayList values = new LongArrayList();
    private final LongArrayList timesMs = new LongArrayList();
    private final LongArrayList sequences = new LongArrayList();

    Ordering(BlockSource blocks, boolean groupsAreKeys, @Nullable Expression sequence) {
        this.blocks = blocks;
        this.sequence = sequence;
        sorts = !groupsAreKeys || (sequence != null && blocks.schema().sequenceColumn() < 0);
    }

    /** Leaves out the readings that have no value. */
    void take(Tiles tile, int[] groupsOfTile, Vector measured, Consumer<GroupedValues> sink) {
        long[] timesOfTile = tile.values(blocks.schema().timeColumn());
        if (!sorts && measured.allValues()) {
            sink.accept(GroupedValues.inOrder(tile.size(), groupsOfTile, measured.numbers(), timesOfTile));
            return;
        }
        long[] ties = sorts && sequence != null
                ? new Readings(blocks.schema(), tile, blocks.keys())
                        .evaluate(sequence)
                        .numbers()
                : timesOfTile;
        for (int row = 0; row < tile.size(); row++) {
            if (measured.hasValue(row)) {
                groups.add(groupsOfTile[row]);
                values.add(measured.numbers()[row]);
                timesMs.add(timesOfTile[row]);
                sequences.add(ties[row]);
            }
        }
        if (!sorts) {
            sink.accept(GroupedValues.inOrder(groups.size(), groups.elements(), values.elements(), timesMs.elements()));
            clear();
        }
    }

    void endSlide(Slice slice, Consumer<GroupedValues> sink) {
        if (sorts) {
            int[] rows = IntStream.range(0, groups.size()).toArray();
            LongArrays.radixSortIndirect(rows, timesMs.elements(), sequences.elements(), 0, rows.length, false);
            sink.accept(GroupedValues.inOrder(
                    rows.length,
                    Arrays.stream(rows).map(groups::getInt).toArray(),
                    Arrays.stream(rows).mapToLong(values::getLong).toArray(),
                    Arrays.stream(rows).mapToLong(timesMs::getLong).toArray()));
            slice.spend((long) WORK_PER_SORTED * rows.length);
            clear();
        }
    }

    long heapBytes() {
        return HeapSize.of(groups) + HeapSize.of(values) + HeapSize.of(timesMs) + HeapSize.of(sequences);
    }

    private void clear() {
        groups.clear();
        values.clear();
        timesMs.clear();
        sequences.clear();
    }
}
