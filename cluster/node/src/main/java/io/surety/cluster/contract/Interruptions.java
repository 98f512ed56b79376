package io.surety.cluster.contract;

import io.surety.control.history.Absences;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.time.Instant;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Remembers the last few times in which the controller could decide nothing, whatever the tasks had ready. */
public final class Interruptions {
    private static final long LOOK_PERIOD_MS = 250;
    private static final long SLOW_COMMIT_MS = 250;
    private static final int MAX_KEPT = 64;

    /** In monotonic time, but for {@code began}, which tells it from others in the record and so must not waver. */
    private record Interruption(String what, Instant began, long fromMs, long untilMs) {
        long msSince(long sinceMs) {
            return untilMs - Math.max(fromMs, sinceMs);
        }
    }

    private final Links links;
    private final Loop loop;
    private final Absences absences;
    private final ArrayDeque<Interruption> kept = new ArrayDeque<>();
    private long lookedAtMs;
    private long unsureUntilMs = Long.MIN_VALUE;
    private boolean stopped;

    public Interruptions(Links links, Loop loop, Absences absences) {
        this.absences = absences;
        this.links = links;
        this.loop = loop;
        this.lookedAtMs = nowMs();
        loop.schedule(LOOK_PERIOD_MS, this::watch);
    }

    public void stop() {
        stopped = true;
    }

    /** Unlike its own, these go back to before this node was the controller. */
    Absences absences() {
        return absences;
    }

    public void noteCommit(long tookMs) {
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
        long sinceMs = nowMs() - waitedMs;
        for (Interruption each : kept.reversed()) {
            if (waitedMs <= 0 || each.untilMs <= sinceMs) {
                break;
            }
            if (2 * each.msSince(sinceMs) >= waitedMs) {
                return each.what + ", starting at " + each.began + "; that ended at " + timeOf(each.untilMs);
            }
        }
        return null;
    }

    private Instant timeOf(long monotonicMs) {
        long clusterMs = links.clock().nowMs();
        long wallMs =
                clusterMs == ClusterClock.UNKNOWN ? links.platform().clock().wallMs() : clusterMs;
        return Instant.ofEpochSecond((wallMs - (nowMs() - monotonicMs)) / 1000);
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
        if (gapMs > Absences.STALL_MS) {
            unsureUntilMs = lookedAtMs + Absences.NEWS_MS;
            note("the controller, " + links.self() + ", was paused or stalled", gapMs);
        } else if (!links.peers().hasMajority()) {
            note("the controller, " + links.self() + ", could not reach a majority of nodes", Absences.NEWS_MS);
        }
    }

    /** What is noticed first is the cause of whatever follows without a break. */
    private void note(String what, long lastedMs) {
        long fromMs = nowMs() - lastedMs;
        if (!kept.isEmpty() && fromMs <= kept.getLast().untilMs) {
            Interruption last = kept.removeLast();
            kept.add(
                    fromMs < last.fromMs
                            ? new Interruption(last.what, timeOf(fromMs), fromMs, nowMs())
                            : new Interruption(last.what, last.began, last.fromMs, nowMs()));
        } else {
            kept.add(new Interruption(what, timeOf(fromMs), fromMs, nowMs()));
        }
        if (kept.size() > MAX_KEPT) {
            kept.remove();
        }
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
