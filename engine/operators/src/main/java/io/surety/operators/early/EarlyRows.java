package io.surety.operators.early;

import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.rows.RowChanges;
import io.surety.operators.rows.ShownRows;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.Span;
import io.surety.storage.block.EarlyBlocks;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a task's items one result at a time, from whole rows, while some results go without silent homes. An item depends only on the
 * decided globals and the partition's log, so a replica that makes it after the hold writes the same bytes.
 */
public final class EarlyRows {
    /** What has been done for a result, whether or not it is decided. */
    private static final class Draft {
        final Proposal result;
        final EarlyBlocks.@Nullable Silence silence;

        @Nullable
        KeyedOperators operators;

        @Nullable
        ShownRows rows;

        boolean doubtful;

        Draft(Proposal result, EarlyBlocks.@Nullable Silence silence) {
            this.result = result;
            this.silence = silence;
        }
    }

    private final QueryPlan plan;
    private final KeyedPlan keyed;
    private final long first;
    private final EarlySite site;
    private final Runs runs;
    /** The result that readers have, and its rows. After a start, those must be made again. */
    private Proposal last;

    private @Nullable ShownRows shown;
    private @Nullable Draft draft;
    private boolean whole;

    /**
     * @param first the slide that the rows start after
     * @param lastRows all those of the last result, if they are at hand
     */
    public EarlyRows(
            QueryPlan plan, long first, EarlySite site, Runs runs, Proposal last, @Nullable RowChanges lastRows) {
        this.plan = plan;
        this.first = first;
        this.site = site;
        this.runs = runs;
        this.last = last;
        keyed = Objects.requireNonNull(plan.keyed());
        shown = lastRows == null ? null : ShownRows.of(keyed, lastRows);
    }

    /**
     * Does some work on the next result, and says whether more can be done at once.
     *
     * @param decided null until its globals have come
     * @param onMade given its item, or none if a reader needs none
     */
    public boolean advance(
            long windowEnd, @Nullable Proposal decided, long closedThrough, Consumer<List<Span.Item>> onMade) {
        Proposal asked = site.question();
        Proposal wanted = shown == null
                ? last
                : decided != null ? decided : asked != null && asked.windowEnd() == windowEnd ? asked : null;
        if (wanted == null || !hasInput(wanted, closedThrough)) {
            return shown != null
                    && runs.follow(windowEnd, last.globals(), closedThrough, draft == null ? null : draft.operators);
        }
        if (draft == null || !draft.result.equals(wanted)) {
            draft = new Draft(
                    wanted, wanted.isWhole() ? null : site.blocks().silenceAt(wanted.windowEnd(), wanted.asOf()));
        }
        ShownRows rows = rowsOf(draft, closedThrough);
        if (rows == null) {
            return true;
        }
        if (shown != null && decided == null) {
            site.answer(new Proposal.Outcome(
                    rows.rowCount(),
                    rows.withheldRows(),
                    site.blocks()
                            .countKeys(
                                    keyed.readsAfter(plan.schedule(), windowEnd),
                                    keyed.feeds().stream().allMatch(feed -> feed.keyCount() == 1),
                                    silentAt(windowEnd, draft.silence),
                                    home -> isCounted(home, rows)),
                    site.blocks().readingsIn(plan.schedule().endBefore(windowEnd), windowEnd),
                    draft.silence != null,
                    closedThrough >= windowEnd,
                    draft.doubtful));
            return true;
        }
        if (shown != null) {
            byte[] item = rows.itemAfter(shown, KeyedOperators.baseOf(plan, first + 1, windowEnd) == windowEnd);
            onMade.accept(item == null ? List.of() : List.of(new Span.Item(windowEnd, item)));
            whole = draft.silence == null;
        }
        last = wanted;
        shown = rows;
        draft = null;
        return true;
    }

    /** Whether the exact operators have just made a whole result, and can go on alone. */
    public boolean isOver() {
        return whole && draft == null && !runs.hasForks();
    }

    /** With the exact operators'. */
    public long heapBytes() {
        return runs.heapBytes() + (shown == null ? 0 : 2 * shown.heapBytes());
    }

    public void close() {
        runs.close();
    }

    private boolean hasInput(Proposal result, long closedThrough) {
        return result.isWhole()
                ? closedThrough >= result.windowEnd()
                : site.blocks().knows(result.windowEnd(), result.asOf())
                        && (shown != null || site.itemAt(result.windowEnd()) != null);
    }

    /** Null if that needs another call. */
    private @Nullable ShownRows rowsOf(Draft next, long closedThrough) {
        if (next.operators == null) {
            next.operators = runs.begin(next.result, next.silence, closedThrough);
        }
        if (next.rows == null && next.operators != null && next.operators.settle()) {
            ShownRows all = ShownRows.of(keyed, next.operators.wholeRows());
            EarlyBlocks.Silence silence = next.silence;
            next.doubtful = silence != null && all.fails();
            next.rows = silence == null ? all : withoutSilent(all, silence, next.result.windowEnd());
        }
        return next.rows;
    }

    /** A withheld home with no count had no rows, if some result has looked at it. */
    private boolean isCounted(long home, ShownRows rows) {
        return rows.hasCountOf(home) || !site.blocks().mayBeUnseenSince(home, plan.resultAfter(first));
    }

    private LongPredicate silentAt(long windowEnd, EarlyBlocks.@Nullable Silence silence) {
        long start = keyed.readsAfter(plan.schedule(), windowEnd);
        return home -> silence != null && silence.withholds(home, start, windowEnd);
    }

    private ShownRows withoutSilent(ShownRows all, EarlyBlocks.Silence silence, long windowEnd) {
        LongPredicate silent = silentAt(windowEnd, silence);
        if (shown != null) {
            return all.without(silent, shown.countsOf(silent));
        }
        byte[] item = Objects.requireNonNull(site.itemAt(windowEnd));
        return all.without(
                silent,
                item.length == 0
                        ? new TreeMap<>()
                        : RowChanges.decode(keyed, item).withheld());
    }
}
