package io.surety.operators.graph;

import io.surety.operators.EarlyGlobals;
import io.surety.operators.early.EarlyRows;
import io.surety.operators.early.EarlySite;
import io.surety.operators.early.Proposal;
import io.surety.operators.early.Runs;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.operators.rows.RowChanges;
import io.surety.query.graph.History;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Schedule;
import io.surety.storage.HeapSize;
import io.surety.storage.Span;
import java.util.List;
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
    private final @Nullable EarlySite site;
    private byte @Nullable [] checkpoint;
    private @Nullable KeyedOperators operators;
    /** It has taken the operators over, while results may go without silent homes. */
    private @Nullable EarlyRows early;

    private long position;
    private long expiresFrom = Long.MAX_VALUE;

    /**
     * @param origin the slide that the partition's blocks start after
     * @param onChangesAtBase told the changes at a base slide before its item, which has every row, is made
     * @param site null if no slide ever closes early
     */
    public KeyedRows(
            QueryPlan plan,
            ValueIndexes indexes,
            long origin,
            Consumer<Span> onChangesAtBase,
            @Nullable EarlySite site,
            Start start) {
        this.site = site;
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
        if (plan.calendar() != null) {
            return new History(1, 0, Objects.requireNonNull(plan.keyed()).longestWindowSeconds(), plan.calendar());
        }
        Schedule.EvenSteps steps = plan.schedule().evenSteps();
        return new History(
                steps.stepSeconds(),
                steps.offsetSeconds(),
                Objects.requireNonNull(plan.keyed()).longestWindowSeconds());
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        KeyedOperators running = operators == null ? begin(in) : operators;
        if (running == null) {
            return false;
        }
        if (early != null) {
            return advanceEarly(early, in, out);
        }
        Delivery globals = in.past(GLOBALS, position);
        if (site != null && (site.blocks().any() || site.question() != null)) {
            long next = plan.resultAfter(position);
            Proposal decided = decided(in.ahead(GLOBALS, position), next);
            Proposal result = decided == null ? site.question() : decided;
            if (result != null && result.windowEnd() == next && !result.isWhole()) {
                if (running.settle()) {
                    early = earlyRows(site, running, result, running.wholeRows());
                }
                return true;
            }
            globals = globals == null ? null : globals.upTo(lastWhole(globals));
        }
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

    private boolean advanceEarly(EarlyRows rows, Inputs in, Output out) {
        long next = plan.resultAfter(position);
        Delivery globals = in.ahead(GLOBALS, position);
        if (globals != null) {
            // A partition whose fence lies before the next result must get there without it.
            long quiet = globals.through() < next ? globals.through() : Math.min(next - 1, in.closedThrough());
            if (quiet > position) {
                emit(quiet, List.of(), out);
                return true;
            }
        }
        boolean more = rows.advance(next, decided(globals, next), in.closedThrough(), items -> emit(next, items, out));
        early = rows.isOver() && position == next ? null : rows;
        return more;
    }

    private void emit(long through, List<Span.Item> items, Output out) {
        Span span = new Span(position, through, items);
        position = through;
        out.emit(span);
    }

    private EarlyRows earlyRows(EarlySite at, KeyedOperators exact, Proposal last, @Nullable RowChanges lastRows) {
        return new EarlyRows(
                plan, first, at, new Runs(exact, at.blocks(), indexes, origin, grant::hold), last, lastRows);
    }

    /** Of the first result in a delivery, or null if that has not come. */
    private @Nullable Proposal decided(@Nullable Delivery globals, long windowEnd) {
        if (globals == null || globals.through() < windowEnd) {
            return null;
        }
        boolean present =
                !globals.pieces().isEmpty() && globals.pieces().getFirst().slide() == windowEnd;
        return Proposal.decided(
                plan, windowEnd, present ? globals.pieces().getFirst().value() : null);
    }

    private static long lastWhole(Delivery globals) {
        return globals.pieces().stream()
                .filter(piece -> EarlyGlobals.decode(piece.value()) != null)
                .mapToLong(piece -> piece.slide() - 1)
                .findFirst()
                .orElse(globals.through());
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long heapBytes() {
        return early != null ? early.heapBytes() : operators == null ? HeapSize.of(checkpoint) : operators.heapBytes();
    }

    @Override
    public @Nullable Supplier<byte[]> checkpoint() {
        return early == null && operators != null && operators.canCheckpoint() ? operators::checkpoint : null;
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
        if (early != null) {
            early.close();
        }
        if (operators != null) {
            operators.close();
        }
    }

    /** Operators that start part-way need the globals of the result that they start from. Null until those have come. */
    private @Nullable KeyedOperators begin(Inputs in) {
        long last = plan.resultThrough(position);
        Proposal known = last > first ? decided(in.ahead(GLOBALS, last - 1), last) : Proposal.decided(plan, last, null);
        if (known == null || (last > first && known.isWhole() && in.closedThrough() < last)) {
            return null;
        }
        KeyedOperators begun =
                new KeyedOperators(plan, in.blocks(), indexes, origin, first + 1, position, known.globals());
        operators = begun;
        if (checkpoint != null) {
            begun.restore(checkpoint);
            expiresFrom = Math.max(origin, KeyedOperators.readsAfter(plan, KeyedOperators.slideOf(checkpoint)));
            checkpoint = null;
        }
        begun.growOnlyIf(grant::hold);
        if (!known.isWhole()) {
            early = earlyRows(Objects.requireNonNull(site), begun, known, null);
        }
        return begun;
    }
}
