package io.surety.mesh;

import io.surety.platform.Clock;
import io.surety.protocol.SuretyException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which links are ready for use. One that has been idle may take seconds to open, for a connection, a handshake or the
 * network's own tunnel. That says nothing about its node, and a failover cannot wait for it. So the links that may be
 * needed at short notice are kept open. Used on the main loop.
 */
final class OpenLinks {
    private static final long OPEN_FOR_MS = 25_000;
    private static final long REFRESH_MS = 10_000;
    private static final long RETRY_MS = 1_000;
    private static final long KEPT_AFTER_USE_MS = 60_000;
    private static final int MAX_KEPT = 200;

    /** Links that all open at once open slowly. */
    private static final int REFRESHES_A_TICK = 2;

    private static final long OPENING_MS = 3_000;

    private record Opening(long untilMs, CompletableFuture<Boolean> opened) {}

    private final Clock clock;
    private final Map<String, Long> answeredAtMs = new HashMap<>();
    private final Map<String, Long> refreshAtMs = new HashMap<>();
    private final SequencedMap<String, Long> usedAtMs = new LinkedHashMap<>();
    private final Map<String, Opening> openings = new TreeMap<>();

    OpenLinks(Clock clock) {
        this.clock = clock;
    }

    boolean isOpen(String node) {
        return clock.monotonicMs() - answeredAtMs.getOrDefault(node, Hearsay.NEVER) < OPEN_FOR_MS;
    }

    /** Completes when the node answers, and fails when it is given up. */
    CompletableFuture<Boolean> open(String node) {
        return openings.computeIfAbsent(
                        node, _ -> new Opening(clock.monotonicMs() + OPENING_MS, new CompletableFuture<>()))
                .opened;
    }

    Set<String> opening() {
        return openings.keySet();
    }

    /** Whether the node's silence may still be the link's doing. */
    boolean excuses(String node) {
        Opening opening = openings.get(node);
        return opening != null && clock.monotonicMs() < opening.untilMs;
    }

    void answered(String node) {
        answeredAtMs.put(node, clock.monotonicMs());
        refreshAtMs.put(node, clock.monotonicMs() + REFRESH_MS);
        Opening opening = openings.remove(node);
        if (opening != null) {
            opening.opened.complete(true);
        }
    }

    void giveUp(String node) {
        Opening opening = openings.remove(node);
        if (opening != null) {
            opening.opened.completeExceptionally(SuretyException.unavailable("node " + node + " does not answer"));
        }
    }

    /** Keeps the link open for a while. */
    void noteUse(String node) {
        usedAtMs.putLast(node, clock.monotonicMs());
        if (usedAtMs.size() > MAX_KEPT) {
            usedAtMs.pollFirstEntry();
        }
    }

    /** The nodes to ping now, among those on standby and those used lately. */
    List<String> takeDue(Stream<String> standby, Predicate<String> worthPinging) {
        long nowMs = clock.monotonicMs();
        usedAtMs.values().removeIf(atMs -> nowMs - atMs > KEPT_AFTER_USE_MS);
        List<String> due = Stream.concat(standby, usedAtMs.keySet().stream())
                .filter(node -> refreshAtMs.getOrDefault(node, nowMs) <= nowMs && worthPinging.test(node))
                .distinct()
                .limit(REFRESHES_A_TICK)
                .toList();
        due.forEach(node -> refreshAtMs.put(node, nowMs + RETRY_MS));
        return due;
    }
}
