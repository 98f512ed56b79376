package io.surety.cluster.root;

import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Remembers the last time in which the controller could decide nothing, whatever the tasks had ready. */
final class Interruptions {
    private static final long LOOK_PERIOD_MS = 250;
    private static final long STALL_MS = 1_000;
    private static final long SLOW_COMMIT_MS = 250;

    /** A node knows of a lost majority only after this long, and after a stall needs as long to hear from the others. */
    private static final long NEWS_MS = 1_500;

    /** In monotonic time. */
    private record Interruption(String what, long fromMs, long untilMs) {}

    private final Links links;
    private final Loop loop;
    private @Nullable Interruption last;
    private long lookedAtMs;
    private long unsureUntilMs = Long.MIN_VALUE;
    private boolean stopped;

    Interruptions(Links links, Loop loop) {
        this.links = links;
        this.loop = loop;
        this.lookedAtMs = nowMs();
        loop.schedule(LOOK_PERIOD_MS, this::watch);
    }

    void stop() {
        stopped = true;
    }

    void noteCommit(long tookMs) {
        look();
        if (tookMs > SLOW_COMMIT_MS) {
            note("the control group was slow to commit", tookMs);
        }
    }

    /** After a stall of its own, every other node seems silent to this one. */
    boolean mayBlameOthers() {
        look();
        return nowMs() > unsureUntilMs;
    }

    /** The cause of a result that has been possible for so long, if an interruption took at least half of that. */
    @Nullable
    String explaining(long waitedMs) {
        look();
        long nowMs = nowMs();
        if (last == null || waitedMs <= 0 || 2 * (last.untilMs - Math.max(last.fromMs, nowMs - waitedMs)) < waitedMs) {
            return null;
        }
        long endedAtMs = links.clock().nowMs() - (nowMs - last.untilMs);
        return last.what + "; that ended at " + Instant.ofEpochSecond(endedAtMs / 1000);
    }

    private void watch() {
        if (!stopped) {
            look();
            loop.schedule(LOOK_PERIOD_MS, this::watch);
        }
    }

    private void look() {
        long gapMs = nowMs() - lookedAtMs;
        lookedAtMs += gapMs;
        if (gapMs > STALL_MS) {
            unsureUntilMs = lookedAtMs + NEWS_MS;
            note("the controller, " + links.self() + ", was paused or stalled", gapMs);
        } else if (!links.peers().hasMajority()) {
            note("the controller, " + links.self() + ", could not reach a majority of nodes", NEWS_MS);
        }
    }

    /** What is noticed first is the cause of whatever follows without a break. */
    private void note(String what, long lastedMs) {
        long fromMs = nowMs() - lastedMs;
        last = last != null && fromMs <= last.untilMs
                ? new Interruption(last.what, Math.min(last.fromMs, fromMs), nowMs())
                : new Interruption(what, fromMs, nowMs());
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
