package io.surety.operators.graph;

import io.surety.operators.Globals;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.query.graph.History;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.HeapSize;
import io.surety.storage.Span;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A task's rows at one partition: its blocks and the task's decided globals in, the changes of its rows out. */
public final class KeyedRows implements Operator {
    /** The edge that broadcasts the globals. The one before it is local. */
    private static final int GLOBALS = 1;

    private final QueryPlan plan;
    private final ValueIndexes indexes;
    private final long origin;
    private final long first;
    private final Grant grant;
    private final Consumer<Span> onChangesAtBase;
    private byte @Nullable [] checkpoint;
    private @Nullable KeyedOperators operators;
    private long position;
    private long expiresFrom = Long.MAX_VALUE;

    /**
     * @param origin the slide that the partition's blocks start after
     * @param onChangesAtBase told the changes at a base slide before its item, which has every row, is made
     */
    public KeyedRows(QueryPlan plan, ValueIndexes indexes, long origin, Consumer<Span> onChangesAtBase, Start start) {
        this.plan = plan;
        this.indexes = indexes;
        this.origin = origin;
        this.onChangesAtBase = onChangesAtBase;
        this.first = start.first();
        this.grant = start.grant();
        this.checkpoint = start.checkpoint();
        this.position = start.position();
    }

    /** That of its local edge. */
    public static History historyOf(QueryPlan plan) {
        return new History(
                plan.slideSeconds(),
                plan.offsetSeconds(),
                Objects.requireNonNull(plan.keyed()).longestWindowSeconds());
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        KeyedOperators running = operators == null ? begin(in) : operators;
        if (running == null) {
            return false;
        }
        Delivery globals = in.past(GLOBALS, position);
        if (globals == null) {
            return in.closedThrough() >= position && running.prepare();
        }
        Span changes = running.advance(globals.span());
        onChangesAtBase.accept(running.changesAtBase());
        if (changes.through() > position) {
            position = changes.through();
            out.emit(changes);
        }
        return true;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long heapBytes() {
        return operators == null ? HeapSize.of(checkpoint) : operators.heapBytes();
    }

    @Override
    public @Nullable Supplier<byte[]> checkpoint() {
        return operators != null && operators.canCheckpoint() ? operators::checkpoint : null;
    }

    /** Operators that were restored must first expire the blocks that their checkpoint counted. */
    @Override
    public OptionalLong readsOlderBlocksAfter() {
        if (operators != null && operators.needsOlderBlocks()) {
            return OptionalLong.of(expiresFrom);
        }
        expiresFrom = Long.MAX_VALUE;
        return OptionalLong.empty();
    }

    @Override
    public boolean isAwaited() {
        return operators == null || operators.changesAtBase().through() <= position;
    }

    @Override
    public void stop() {
        if (operators != null) {
            operators.close();
        }
    }

    /** Operators that start part-way need the globals of the result that they start from. Null until those have come. */
    private @Nullable KeyedOperators begin(Inputs in) {
        long last = plan.resultThrough(position);
        Globals globals = Globals.ofEmptyWindows(plan);
        if (last > first) {
            Delivery known = in.past(GLOBALS, last - 1);
            if (known == null) {
                return null;
            }
            if (!known.pieces().isEmpty() && known.pieces().getFirst().slide() == last) {
                globals = Globals.decode(known.pieces().getFirst().value());
            }
        }
        KeyedOperators begun = new KeyedOperators(plan, in.blocks(), indexes, origin, first + 1, position, globals);
        operators = begun;
        if (checkpoint != null) {
            begun.restore(checkpoint);
            expiresFrom = Math.max(origin, KeyedOperators.readsAfter(plan, KeyedOperators.slideOf(checkpoint)));
            checkpoint = null;
        }
        begun.growOnlyIf(grant::hold);
        return begun;
    }
}
