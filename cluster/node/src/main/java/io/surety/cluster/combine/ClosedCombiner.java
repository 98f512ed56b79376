package io.surety.cluster.combine;

import io.surety.cluster.services.NodeServices;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.host.Milestone;
import io.surety.mesh.Nudge;
import io.surety.mesh.Waiters;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges a branch's counts of closed slides once, for all the owners that ask. Merging gives equal bytes by any route,
 * so every combiner of the same keys answers alike.
 */
final class ClosedCombiner {
    /** Merging this much takes some ten milliseconds. A single slide may be more. */
    private static final int BYTES_PER_TURN = 1 << 20;

    private static final int KEPT_SPANS = 8;

    private final NodeServices services;
    private final Loop loop;
    private final CountsScope scope;
    private final Waiters waiters;
    private final Deque<Span> merged = new ArrayDeque<>();

    /** By the slide that they follow. Owners that are in step share one, and one that catches up has its own. */
    private final Map<Long, Cursor> cursors = new TreeMap<>();

    ClosedCombiner(NodeServices services, Loop loop, CountsScope scope) {
        this.services = services;
        this.loop = loop;
        this.scope = scope;
        this.waiters = new Waiters(loop);
    }

    CompletableFuture<Span> counts(ValueRange range, long after) {
        if (spanPast(after) == null) {
            if (scope.ownersOf(services.control().map(), after + 1).isEmpty()) {
                throw SuretyException.unavailable("the partitions of slide " + (after + 1) + " are not known here");
            }
            cursors.computeIfAbsent(after, Cursor::new).demand();
        }
        return waiters.await(Feed.WAIT_MS, "the counts of slide " + (after + 1), () -> {
            Span span = spanPast(after);
            return span == null ? null : slice(span.slice(after, span.through()), range);
        });
    }

    /** Follows a new map, since a partition that is waited for may have been split. */
    void wake() {
        cursors.values().forEach(cursor -> cursor.collecting.run());
    }

    /** Stops pulling for those who last asked before a moment. */
    void expire(long beforeMs) {
        for (Cursor cursor : List.copyOf(cursors.values())) {
            if (cursor.askedAtMs < beforeMs) {
                cursors.remove(cursor.after);
                cursor.stop();
            }
        }
    }

    private @Nullable Span spanPast(long after) {
        return merged.stream()
                .filter(span -> span.after() <= after && after < span.through())
                .findFirst()
                .orElse(null);
    }

    private static Span slice(Span span, ValueRange range) {
        List<Span.Item> items = new ArrayList<>();
        for (Span.Item item : span.items()) {
            byte[] slice = SlideCounts.slice(item.value(), range);
            if (slice != null) {
                items.add(new Span.Item(item.slide(), slice));
            }
        }
        return new Span(span.after(), span.through(), items);
    }

    /** A place in the branch's slides. It moves only on demand, and keeps what it has pulled ahead. */
    private final class Cursor {
        private final Nudge collecting = new Nudge(loop, this::collect);
        private final ClosedInputs inputs = new ClosedInputs(services, loop, scope, collecting);
        private long after;
        private long askedAtMs;
        private boolean demanded;

        Cursor(long after) {
            this.after = after;
        }

        void demand() {
            askedAtMs = services.links().platform().clock().monotonicMs();
            demanded = true;
            collecting.run();
        }

        void stop() {
            demanded = false;
            inputs.stop();
        }

        private void collect() {
            if (!demanded || !inputs.follow(after)) {
                return;
            }
            long through = inputs.through(ValueRange.ALL);
            if (through <= after) {
                inputs.pull(ValueRange.ALL);
                return;
            }
            merged.addFirst(merge(through));
            if (merged.size() > KEPT_SPANS) {
                merged.removeLast();
            }
            Milestone.COMBINED.passed(services.links(), scope.keys().from(), through);
            demanded = false;
            cursors.remove(after);
            after = merged.getFirst().through();
            if (cursors.putIfAbsent(after, this) != null) {
                stop();
            }
            waiters.wake();
        }

        private Span merge(long through) {
            List<Span.Item> items = new ArrayList<>();
            long bytes = 0;
            for (Map.Entry<Long, List<byte[]>> slide :
                    inputs.contributions(through).entrySet()) {
                if (bytes >= BYTES_PER_TURN) {
                    return new Span(after, slide.getKey() - 1, items);
                }
                items.add(new Span.Item(slide.getKey(), SlideCounts.merge(slide.getValue())));
                bytes +=
                        slide.getValue().stream().mapToLong(part -> part.length).sum();
            }
            return new Span(after, through, items);
        }
    }
}
