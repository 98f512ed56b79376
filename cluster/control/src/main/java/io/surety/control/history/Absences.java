package io.surety.control.history;

import io.surety.api.NodeAddress;
import io.surety.mesh.Links;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last few times in which, as this node saw it, the cluster may have taken no readings. When a majority is lost every
 * node has such a time, so whichever is the controller afterwards can tell that from a silent fleet. Kept on the main
 * loop, and read on any.
 */
public final class Absences {
    /** A longer gap between two looks is a pause or a stall. */
    public static final long STALL_MS = 1_000;

    /** A node knows of a lost majority only after this long, and after a stall needs as long to hear from the others. */
    public static final long NEWS_MS = 1_500;

    /** If no node took over within this time of its start, a node found the cluster running. */
    private static final long ELECTION_MS = 10_000;

    private static final int MAX_KEPT = 16;

    private enum Kind {
        NOT_STARTED,
        CUT_OFF,
        OTHERS_SILENT
    }

    /** In monotonic time. */
    private record Absence(Kind kind, String what, long fromMs, long untilMs) {}

    private final Links links;
    private final long startedAtMs;
    private volatile List<Absence> kept;
    private long lookedAtMs;
    private boolean hadMajority;

    Absences(Links links) {
        this.links = links;
        this.lookedAtMs = links.platform().clock().monotonicMs();
        this.startedAtMs = lookedAtMs;
        this.kept = List.of();
    }

    void look(List<String> silent) {
        long beforeMs = lookedAtMs;
        lookedAtMs = links.platform().clock().monotonicMs();
        if (!hadMajority) {
            note(Kind.NOT_STARTED, links.self() + " was down, or had yet to reach a majority of nodes", Long.MIN_VALUE);
        } else if (lookedAtMs - beforeMs > STALL_MS) {
            note(Kind.CUT_OFF, links.self() + " was paused or stalled", beforeMs);
        } else if (!links.peers().hasMajority()) {
            note(Kind.CUT_OFF, links.self() + " could not reach a majority of nodes", lookedAtMs - NEWS_MS);
        } else if (silent.size() > 1) {
            // They may be the majority of some partition.
            note(Kind.OTHERS_SILENT, NodeAddress.named(silent.stream()) + " did not answer", lookedAtMs - NEWS_MS);
        }
        hadMajority |= links.peers().hasMajority();
    }

    /**
     * What took at least half of a span of the cluster's time, if anything did.
     *
     * @param takeoversMs when nodes became the controller, in the cluster's time
     */
    public @Nullable String during(long fromClusterMs, long untilClusterMs, long[] takeoversMs) {
        long offsetMs = links.platform().clock().monotonicMs() - links.clock().nowMs();
        long lengthMs = untilClusterMs - fromClusterMs;
        long fromMs = fromClusterMs + offsetMs;
        return kept.reversed().stream()
                .filter(each ->
                        2 * (Math.min(each.untilMs, fromMs + lengthMs) - Math.max(each.fromMs, fromMs)) >= lengthMs)
                .filter(each -> switch (each.kind) {
                    case NOT_STARTED ->
                        Arrays.stream(takeoversMs)
                                .map(atMs -> atMs + offsetMs)
                                .anyMatch(atMs -> startedAtMs <= atMs && atMs <= each.untilMs + ELECTION_MS);
                    case CUT_OFF -> true;
                    // Readings were saved without those that had been gone for long.
                    case OTHERS_SILENT -> each.fromMs >= fromMs - lengthMs;
                })
                .map(Absence::what)
                .findFirst()
                .orElse(null);
    }

    private void note(Kind kind, String what, long fromMs) {
        Absence last = kept.isEmpty() ? null : kept.getLast();
        boolean goesOn = last != null && last.kind == kind && fromMs <= last.untilMs;
        Absence absence = last != null && goesOn
                ? new Absence(kind, last.what, last.fromMs, lookedAtMs)
                : new Absence(kind, what, fromMs, lookedAtMs);
        int end = kept.size() - (goesOn ? 1 : 0);
        kept = Stream.concat(kept.subList(Math.max(0, end + 1 - MAX_KEPT), end).stream(), Stream.of(absence))
                .toList();
    }
}
