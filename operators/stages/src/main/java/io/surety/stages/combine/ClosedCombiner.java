package io.surety.stages.combine;

import io.surety.dataflow.Operator;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Clock;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges a branch's counts of closed slides once, for all the owners that ask. Merging gives equal bytes by any route,
 * so every combiner of the same keys answers alike.
 */
final class ClosedCombiner implements Operator.Windowless {
    private static final int KEPT_SPANS = 8;

    private final Context context;
    private final Clock clock;
    private final ClosedInputs.Sources sources;
    private final LongConsumer onMerged;
    private final Deque<Span> merged = new ArrayDeque<>();

    /** By the slide that they follow. Owners that are in step share one, and one that catches up has its own. */
    private final Map<Long, Cursor> cursors = new TreeMap<>();

    /** A place in the branch's slides. It moves only on demand, and keeps what it has pulled ahead. */
    private final class Cursor {
        final ClosedInputs inputs = new ClosedInputs(context, sources);
        long askedAtMs;
        boolean demanded;
    }

    ClosedCombiner(Context context, Clock clock, ClosedInputs.Sources sources, LongConsumer onMerged) {
        this.context = context;
        this.clock = clock;
        this.sources = sources;
        this.onMerged = onMerged;
    }

    /** Has the slides past one merged, unless they are. */
    void demand(long after) {
        if (spanPast(after) == null) {
            if (sources.branchesAt(after + 1).isEmpty()) {
                throw SuretyException.unavailable("the partitions of slide " + (after + 1) + " are not known here");
            }
            Cursor cursor = cursors.computeIfAbsent(after, _ -> new Cursor());
            cursor.askedAtMs = clock.monotonicMs();
            cursor.demanded = true;
            context.wake();
        }
    }

    /** Null until they are merged. */
    @Nullable
    Span counts(ValueRange range, long after) {
        Span span = spanPast(after);
        if (span == null) {
            return null;
        }
        List<Span.Item> items = new ArrayList<>();
        for (Span.Item item : span.slice(after, span.through()).items()) {
            byte[] slice = SlideCounts.slice(item.value(), range);
            if (slice != null) {
                items.add(new Span.Item(item.slide(), slice));
            }
        }
        return new Span(after, span.through(), items);
    }

    /** Stops pulling for those who last asked before a moment. */
    void expire(long beforeMs) {
        cursors.values().stream()
                .filter(cursor -> cursor.askedAtMs < beforeMs)
                .forEach(cursor -> cursor.inputs.close());
        cursors.values().removeIf(cursor -> cursor.askedAtMs < beforeMs);
    }

    @Override
    public boolean advance() {
        for (Map.Entry<Long, Cursor> place : cursors.entrySet()) {
            long after = place.getKey();
            Cursor cursor = place.getValue();
            Span span = cursor.demanded
                    ? cursor.inputs.merge(after, Long.MAX_VALUE, ValueRange.ALL, (_, _, _) -> {})
                    : null;
            if (span != null && span.through() > after) {
                merged.addFirst(span);
                if (merged.size() > KEPT_SPANS) {
                    merged.removeLast();
                }
                onMerged.accept(span.through());
                cursor.demanded = false;
                cursors.remove(after);
                if (cursors.putIfAbsent(span.through(), cursor) != null) {
                    cursor.inputs.close();
                }
                return cursors.size() > 1;
            }
        }
        return false;
    }

    @Override
    public long heapBytes() {
        return cursors.values().stream()
                        .mapToLong(cursor -> cursor.inputs.heapBytes())
                        .sum()
                + merged.stream()
                        .flatMap(span -> span.items().stream())
                        .mapToLong(item -> item.value().length)
                        .sum();
    }

    @Override
    public long position() {
        return merged.isEmpty() ? Long.MIN_VALUE : merged.getFirst().through();
    }

    private @Nullable Span spanPast(long after) {
        return merged.stream()
                .filter(span -> span.after() <= after && after < span.through())
                .findFirst()
                .orElse(null);
    }
}
