package io.surety.stages.partition;

import io.surety.dataflow.feed.Feed;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.rows.RowChanges;
import io.surety.operators.rows.RowItem;
import io.surety.platform.Loop;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Spares a new reader most of the replay from a feed's last base. Where many rows change at each slide, that is a hundred
 * times their own size. So a replica adds the changes up now and then, and keeps the sums in memory. Used on the feed's loop.
 */
final class RowSnapshots {
    /** A snapshot is made once the changes since the last are this many times its size. */
    private static final int CHANGES_PER_SNAPSHOT = 3;

    private static final int LEAST_CHANGES_BYTES = 128 << 10;
    private static final int SLICE_BYTES = 256 << 10;
    /** A subscriber that changes nodes wants a result from a few seconds ago, which the newest may be past. */
    private static final int KEPT = 2;

    private final Loop loop;
    private final Supplier<SlideLog> log;
    private final QueryPlan plan;
    private final long start;
    private final Deque<Span.Item> snapshots = new ArrayDeque<>();
    private boolean busy;
    private boolean stopped;

    /** {@code start} is the slide that the rows start after. */
    RowSnapshots(Loop loop, Supplier<SlideLog> log, QueryPlan plan, long start) {
        this.loop = loop;
        this.log = log;
        this.plan = plan;
        this.start = start;
    }

    /** The newest snapshot in (after, limit], as if the slides before it had no items; or null. */
    @Nullable
    Span between(long after, long limit) {
        return snapshots.reversed().stream()
                .filter(snapshot -> snapshot.slide() > after && snapshot.slide() <= limit)
                .findFirst()
                .map(snapshot -> new Span(after, snapshot.slide(), List.of(snapshot)))
                // One that is too large for a message is of no use.
                .filter(span -> !Feed.withoutLargeValues(span).items().isEmpty())
                .orElse(null);
    }

    /** Starts on a snapshot at the last result up to a slide, if one is due. */
    void catchUp(long written) {
        long target = plan.resultThrough(written);
        if (busy || stopped || target <= start) {
            return;
        }
        long base = KeyedOperators.baseOf(plan, start + 1, target);
        Span.Item last = snapshots.peekLast();
        Span.Item from = last != null && last.slide() >= base ? last : null;
        long after = from == null ? base - 1 : from.slide();
        SlideLog items = log.get();
        if (items.heldThrough(after) < target) {
            return;
        }
        long wholeBytes = from == null ? items.valueBytes(base - 1, base) : from.value().length;
        if (items.valueBytes(Math.max(after, base), target)
                >= Math.max(LEAST_CHANGES_BYTES, CHANGES_PER_SNAPSHOT * wholeBytes)) {
            busy = true;
            loop.execute(() -> add(itemOf(from == null ? RowChanges.none(keyed()) : from.value()), after, target));
        }
    }

    void stop() {
        stopped = true;
    }

    private void add(RowItem sum, long after, long target) {
        if (stopped) {
            return;
        }
        if (after == target) {
            keep(new Span.Item(target, sum.encodeAsBase()));
            return;
        }
        try {
            Span span = log.get().read(after, target, SLICE_BYTES);
            span.items().forEach(item -> sum.add(itemOf(item.value())));
            loop.execute(() -> add(sum, span.through(), target));
        } catch (MissingSlidesException droppedOrDamaged) {
            busy = false;
        }
    }

    private void keep(Span.Item snapshot) {
        busy = false;
        snapshots.add(snapshot);
        if (snapshots.size() > KEPT) {
            snapshots.remove();
        }
    }

    private RowItem itemOf(byte[] encoded) {
        return new RowItem(keyed(), encoded);
    }

    private KeyedPlan keyed() {
        return Objects.requireNonNull(plan.keyed());
    }
}
