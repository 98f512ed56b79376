package io.surety.operators.rows;

import io.surety.operators.expression.Failure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a result that come from one source: those that were last published, and what has changed since. The work
 * for a slide follows its changes, unless keys come or go.
 */
final class ResultPart {
    /**
     * How the shown rows differ from one result to the next.
     *
     * @param replaced the earlier form of those upserted rows that had one
     */
    record Difference(SortedRows upserted, SortedRows removed, SortedRows replaced) {}

    /** The pending rows as they would be published: where they go, and which of the published ones they drop. */
    private record Next(
            SortedRows rows,
            int[] places,
            int[] counts,
            IntArrayList upserted,
            IntArrayList removed,
            IntArrayList replaced) {}

    private final UnaryOperator<SortedRows> projection;
    private SortedRows published;
    /** Of the published rows, by state. */
    private int[] counts = new int[SortedRows.FAILED + Failure.values().length];

    private @Nullable SortedRows pending;
    private boolean pendingIsWhole;
    private @Nullable Next next;
    /** What the last changes took on their way. The next are likely to need as much, so it stays charged. */
    private long workBytes;

    ResultPart(SortedRows.Shape shape, UnaryOperator<SortedRows> projection) {
        this.projection = projection;
        this.published = SortedRows.none(shape);
    }

    SortedRows published() {
        return published;
    }

    int shownCount() {
        return counts[SortedRows.SHOWN];
    }

    /** Takes rows over, as they are before the projection. With {@code whole} they replace all earlier ones. */
    void apply(SortedRows rows, boolean whole) {
        pending = whole || pending == null ? rows : pending.overlaid(rows);
        pendingIsWhole |= whole;
        next = null;
    }

    boolean hasChanges() {
        return pending != null;
    }

    /** Whether all its published rows are about to go, as those of a partition that was split do. */
    boolean isEnding() {
        return pendingIsWhole && pending != null && pending.size() == 0 && published.size() > 0;
    }

    /** Takes over another part's published rows, where their keys have come here. They are then no change. */
    void inherit(ResultPart ending) {
        if (pendingIsWhole && pending != null && pending.size() > 0) {
            int[] places = pending.find(ending.published);
            replacePublished(published.overlaid(ending.published.where(index -> places[index] >= 0)));
            ending.replacePublished(ending.published.where(index -> places[index] < 0));
        }
    }

    /** Does now what can be done before {@link #publish}. */
    void prepare() {
        if (pending != null && next == null) {
            next = compare(projection.apply(pending));
        }
    }

    /** Whether a row that is about to be published fails in this way. */
    boolean fails(Failure failure) {
        prepare();
        return (next == null ? counts : next.counts)[SortedRows.FAILED + failure.ordinal()] > 0;
    }

    /** Only if it {@link #hasChanges}. The difference lacks its replaced rows unless those are asked for. */
    Difference publish(boolean withReplaced) {
        prepare();
        Next step = Objects.requireNonNull(next);
        SortedRows rows = step.rows;
        Difference difference = new Difference(
                step.upserted.size() == rows.size() ? rows : rows.at(step.upserted),
                published.at(step.removed),
                published.at(withReplaced ? step.replaced : new IntArrayList()));
        SortedRows all = pendingIsWhole ? rows : published.overlaid(rows, step.places);
        // A copy also has columns of its own, which later changes overwrite.
        published = pendingIsWhole || all.size() > Arrays.stream(step.counts).sum()
                ? all.where(index -> all.state(index) != SortedRows.ABSENT)
                : all;
        counts = step.counts;
        workBytes = pendingBytes();
        pending = null;
        pendingIsWhole = false;
        next = null;
        return difference;
    }

    long heapBytes() {
        return published.heapBytes() + Math.max(workBytes, pendingBytes());
    }

    private long pendingBytes() {
        return Math.max(pending == null ? 0 : pending.heapBytes(), next == null ? 0 : next.rows.heapBytes()) * 2;
    }

    private Next compare(SortedRows rows) {
        int[] places = published.find(rows);
        if (!pendingIsWhole && IntStream.range(0, places.length).anyMatch(index -> isVoid(rows, places, index))) {
            // A filter may drop most rows, and each would pass for a new key.
            return compare(rows.where(index -> !isVoid(rows, places, index)));
        }
        Next step = new Next(
                rows,
                places,
                pendingIsWhole ? new int[counts.length] : counts.clone(),
                new IntArrayList(),
                new IntArrayList(),
                new IntArrayList());
        int passed = 0;
        for (int index = 0; index < places.length; index++) {
            int place = places[index];
            if (place >= 0 && pendingIsWhole) {
                remove(passed, place, step);
                passed = place + 1;
            } else if (place >= 0) {
                step.counts[published.state(place)]--;
            }
            step.counts[rows.state(index)]++;
            boolean wasShown = place >= 0 && published.isShown(place);
            if (!rows.isShown(index)) {
                remove(place, wasShown ? place + 1 : place, step);
            } else if (!wasShown) {
                step.upserted.add(index);
            } else if (!rows.sameValues(index, published, place)) {
                step.upserted.add(index);
                step.replaced.add(place);
            }
        }
        remove(passed, pendingIsWhole ? published.size() : 0, step);
        step.counts[SortedRows.ABSENT] = 0;
        return step;
    }

    private static boolean isVoid(SortedRows rows, int[] places, int index) {
        return places[index] < 0 && rows.state(index) == SortedRows.ABSENT;
    }

    private void remove(int from, int to, Next step) {
        for (int place = from; place < to; place++) {
            if (published.isShown(place)) {
                step.removed.add(place);
            }
        }
    }

    private void replacePublished(SortedRows rows) {
        published = rows;
        next = null;
        Arrays.fill(counts, 0);
        for (int index = 0; index < rows.size(); index++) {
            counts[rows.state(index)]++;
        }
    }
}
