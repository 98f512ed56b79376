package io.surety.dataflow;

import io.surety.dataflow.feed.FeedReader;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The cheaper mode of a vertex under overload: one replica computes its feed, and the others copy that. It is as exact
 * and as durable as before, but if that replica fails, the others must first load their state.
 */
public final class Standby {
    private static final long RETRY_MS = 200;

    private final Links links;
    private final FeedReader reader;
    private final Loop loop;
    private final Output output;
    private final BooleanSupplier loading;
    private final Runnable onChange;
    private final SourceWatch watch = new SourceWatch();
    private boolean lightened;
    private @Nullable String source;
    private boolean copying;
    private boolean pulling;

    /**
     * Copies nothing until {@link #follow}.
     *
     * @param loading whether the local operator has yet to reach the newest slide
     * @param onChange runs when that operator is no longer needed, or is needed again
     */
    public Standby(
            Links links, FeedReader reader, Loop loop, Output output, BooleanSupplier loading, Runnable onChange) {
        this.links = links;
        this.reader = reader;
        this.loop = loop;
        this.output = output;
        this.loading = loading;
        this.onChange = onChange;
    }

    public boolean isCopying() {
        return copying;
    }

    /** {@code computing} is the replica to copy from, or null if this one must compute. */
    public void follow(boolean lighten, @Nullable String computing) {
        source = lighten ? computing : null;
        // At first the source may be behind for want of the very CPU that this frees. Later it must prove itself.
        if (source != null && !lightened) {
            copying = true;
            watch.sentRows();
        }
        copying &= source != null;
        lightened = lighten;
        pull();
    }

    private void pull() {
        String node = source;
        if (node == null || pulling) {
            return;
        }
        pulling = true;
        long askedAtMs = nowMs();
        Async.when(
                loop,
                reader.readFrom(node, output.feed().id(), output.position()),
                span -> {
                    pulling = false;
                    watch.sentRows();
                    if (source != null && span.through() >= output.position()) {
                        setCopying(true);
                        output.append(span);
                    }
                    pull();
                },
                _ -> {
                    act(watch.sentNone(askedAtMs, nowMs(), links.peers().reachable(node)));
                    loop.schedule(RETRY_MS, () -> {
                        pulling = false;
                        pull();
                    });
                });
    }

    private void act(SourceWatch.Verdict verdict) {
        if (verdict == SourceWatch.Verdict.FAILED) {
            setCopying(false);
        } else if (verdict == SourceWatch.Verdict.WORKING && source != null && loading.getAsBoolean()) {
            // A starved source sends nothing to prove itself, and a replica that is still loading holds up every move.
            setCopying(true);
        }
    }

    private void setCopying(boolean newer) {
        if (copying != newer) {
            copying = newer;
            onChange.run();
        }
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
