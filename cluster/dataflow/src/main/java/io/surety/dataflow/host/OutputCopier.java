package io.surety.dataflow.host;

import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.DiskRation;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.List;

/**
 * Copies a part's output from a peer in place of computing it: at a replica that only stores, and under overload at all but
 * the first. It is as exact and as durable as before, but this replica must load its state before it can make any. So
 * it leaves the work only to a source that has loaded its own.
 */
final class OutputCopier {
    private static final long RETRY_MS = 200;

    /** The producer whose work it may spare. */
    interface Producer {
        /** The slide after which it wants output. */
        long position();

        /** Whether its operators have loaded their window and reached the newest slide. */
        boolean caughtUp();

        void copied(Span slides);

        void wake();
    }

    private final Hosting services;
    private final Loop loop;
    private final FeedId feed;
    private final Producer producer;
    private final SourceWatch watch = new SourceWatch();
    private Copiers beside = new Copiers();
    private boolean lightened;
    private boolean storing;
    private List<String> sources = List.of();
    private int failures;
    private boolean copying;
    private boolean pulling;
    private boolean sourceLoaded;

    /** At first the source may be behind for want of the very CPU that copying frees. Later it must send rows to be trusted. */
    private boolean trustsWord;

    OutputCopier(Hosting services, Loop loop, FeedId feed, Producer producer) {
        this.services = services;
        this.loop = loop;
        this.feed = feed;
        this.producer = producer;
    }

    /** Whether the output comes from a peer, so that no operators are needed here. */
    boolean copying() {
        return copying;
    }

    /** @param from the replicas to copy from in turn; none if this one computes */
    void update(Duty duty, List<String> from, Copiers copiers) {
        boolean computes = from.isEmpty();
        boolean stores = duty.stores();
        beside = copiers;
        if (computes || stores) {
            beside.remove(this);
        } else {
            beside.add(this, duty.priority());
        }
        storing = stores;
        sources = from;
        copying = !computes && (copying || stores);
        trustsWord = !computes && !copying && (trustsWord || !lightened);
        lightened = duty.lightened();
        pull();
    }

    void stop() {
        beside.remove(this);
        sources = List.of();
        copying = false;
    }

    private void copy(Span span) {
        if (!sources.isEmpty() && span.through() >= producer.position()) {
            boolean begins = !copying;
            copying = true;
            trustsWord = false;
            watch.sentRows();
            producer.copied(span);
            if (begins) {
                beside.beganToCopy(this);
            }
        }
    }

    void handOver() {
        copy(Span.empty(producer.position(), producer.position()));
    }

    private void act(SourceWatch.Verdict verdict) {
        if (beside.higherOneCopies(this)) {
            // The source is working for that one, and has yet to come to this.
            if (!copying) {
                handOver();
            }
        } else if (verdict == SourceWatch.Verdict.FAILED && copying && !storing) {
            copying = false;
            producer.wake();
        } else if (verdict == SourceWatch.Verdict.WORKING && !copying && !producer.caughtUp()) {
            // A starved source sends no rows to prove itself, and a replica that is still loading holds up every move.
            handOver();
        }
    }

    private long nowMs() {
        return services.links().platform().clock().monotonicMs();
    }

    private void pull() {
        if (sources.isEmpty() || pulling) {
            return;
        }
        String node = sources.get(Math.floorMod(failures, sources.size()));
        pulling = true;
        if (copying && !DiskRation.canSpare(services.links().platform().disk(), 0)) {
            pullLater();
            return;
        }
        if (!storing) {
            loop.when(services.feeds().reader().isLoadedAt(node, feed, producer.position()), loaded -> {
                sourceLoaded = loaded;
                if (loaded && trustsWord) {
                    handOver();
                }
            });
        }
        long askedAtMs = nowMs();
        loop.when(
                services.feeds().reader().readFrom(node, feed, producer.position()),
                span -> {
                    pulling = false;
                    watch.sentRows();
                    copy(span);
                    pull();
                },
                failure -> {
                    var _ = Async.expected(failure);
                    failures++;
                    act(watch.sentNone(
                            askedAtMs,
                            nowMs(),
                            sourceLoaded && services.links().peers().reachable(node)));
                    pullLater();
                });
    }

    private void pullLater() {
        loop.schedule(RETRY_MS, () -> {
            pulling = false;
            pull();
        });
    }
}
