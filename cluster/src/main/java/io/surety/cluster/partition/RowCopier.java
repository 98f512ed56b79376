package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.Placement;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import org.jspecify.annotations.Nullable;

/**
 * The cheaper mode of a task under overload: one replica of a partition computes its rows, and the others copy them.
 * They are as exact and as durable as before, but if that replica fails, the others must first load their windows.
 */
final class RowCopier {
    private static final long RETRY_MS = 200;

    /** The producer whose work it may spare. */
    interface Producer {
        /** The slide after which it wants rows. */
        long position();

        /** Whether its operators have loaded their window and reached the newest slide. */
        boolean caughtUp();

        void copied(Span rows);

        void wake();
    }

    private final NodeServices services;
    private final Loop loop;
    private final FeedId rows;
    private final Producer producer;
    private final SourceWatch watch = new SourceWatch();
    private boolean lightened;
    private @Nullable String source;
    private boolean copying;
    private boolean pulling;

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
            watch.sentRows();
        }
        copying &= !computes;
        lightened = lighten;
        pull();
    }

    void stop() {
        source = null;
        copying = false;
    }

    private void copy(Span span) {
        if (source != null && span.through() >= producer.position()) {
            copying = true;
            producer.copied(span);
        }
    }

    private void act(SourceWatch.Verdict verdict) {
        if (verdict == SourceWatch.Verdict.FAILED && copying) {
            copying = false;
            producer.wake();
        } else if (verdict == SourceWatch.Verdict.WORKING && !copying && !producer.caughtUp()) {
            // A starved source sends no rows to prove itself, and a replica that is still loading holds up every move.
            copy(Span.empty(producer.position(), producer.position()));
        }
    }

    private long nowMs() {
        return services.links().platform().clock().monotonicMs();
    }

    private void pull() {
        String node = source;
        if (node == null || pulling) {
            return;
        }
        pulling = true;
        long askedAtMs = nowMs();
        loop.when(
                services.feeds().reader().readFrom(node, rows, producer.position()),
                span -> {
                    pulling = false;
                    watch.sentRows();
                    copy(span);
                    pull();
                },
                failure -> {
                    var _ = Async.expected(failure);
                    act(watch.sentNone(
                            askedAtMs, nowMs(), services.links().peers().reachable(node)));
                    loop.schedule(RETRY_MS, () -> {
                        pulling = false;
                        pull();
                    });
                });
    }
}
