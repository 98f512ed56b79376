package io.surety.cluster.dataflow;

import io.surety.cluster.catalog.Placement;
import io.surety.cluster.feed.Feed;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.net.Async;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import org.jspecify.annotations.Nullable;

/**
 * The cheaper mode of a task under overload: one replica of a partition computes its rows, and the others copy them.
 * They are as exact and as durable as before, but if that replica fails, the others must first load their windows.
 */
final class RowCopier {
    /** Loading a window takes CPU that is already short, so a pause is sat out. */
    private static final long TAKE_OVER_AFTER_MS = 3_000;

    private static final long RETRY_MS = 200;

    /** The producer whose work it may spare. */
    interface Producer {
        /** The slide after which it wants rows. */
        long position();

        void copied(Span rows);

        void wake();
    }

    private final NodeServices services;
    private final Loop loop;
    private final FeedId rows;
    private final Producer producer;
    private boolean lightened;
    private @Nullable String source;
    private boolean copying;
    private boolean pulling;
    private long reachableAtMs;

    RowCopier(NodeServices services, Loop loop, FeedId rows, Producer producer) {
        this.services = services;
        this.loop = loop;
        this.rows = rows;
        this.producer = producer;
    }

    /** Whether the rows come from a peer, so that no operators are needed here. */
    boolean copying() {
        return copying;
    }

    void update(boolean lighten, Placement placement) {
        String self = services.links().self();
        String first = placement.replicas().getFirst();
        boolean computes = !lighten
                || self.equals(first)
                || self.equals(placement.destination().getFirst());
        source = computes ? null : first;
        // At first the source may be behind for want of the very CPU that this frees. Later it must prove itself.
        if (!computes && !lightened) {
            copying = true;
            reachableAtMs = services.links().platform().clock().monotonicMs();
        }
        copying &= !computes;
        lightened = lighten;
        pull();
    }

    void stop() {
        source = null;
        copying = false;
    }

    private void takeOver() {
        if (copying) {
            copying = false;
            producer.wake();
        }
    }

    private void pull() {
        String node = source;
        if (node == null || pulling) {
            return;
        }
        pulling = true;
        long nowMs = services.links().platform().clock().monotonicMs();
        if (services.links().peers().reachable(node)) {
            reachableAtMs = nowMs;
        } else if (nowMs - reachableAtMs > TAKE_OVER_AFTER_MS) {
            takeOver();
        }
        loop.when(
                services.feeds().reader().readFrom(node, rows, producer.position()),
                span -> {
                    pulling = false;
                    if (source != null && span.through() >= producer.position()) {
                        copying = true;
                        producer.copied(span);
                    }
                    pull();
                },
                failure -> {
                    var _ = Async.expected(failure);
                    // Even a source with nothing new says so sooner. This one answers pings, but its worker is stuck.
                    if (services.links().platform().clock().monotonicMs() - nowMs > Feed.WAIT_MS + TAKE_OVER_AFTER_MS) {
                        takeOver();
                    }
                    loop.schedule(RETRY_MS, () -> {
                        pulling = false;
                        pull();
                    });
                });
    }
}
