package io.surety.server.mqtt;

import io.surety.api.OtherServers.Rank;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Gives out times of the wall clock, so that no two messages get one identity. A verdict cannot be relied on to show that,
 * since after a lost reply the other's reading passes for this one's own copy. Nodes take the milliseconds in turn.
 * Thread-safe.
 */
final class Stamps {
    private static final int MAX_KEYS = 1 << 15;
    private static final long MAX_LEAD_MS = 1_000;

    /** More nodes share turns, or a key could take too few messages a second. */
    private static final int MAX_TURNS = 16;

    private final Supplier<Rank> rank;
    private final TreeMap<Long, Set<Long>> keysByMs = new TreeMap<>();
    private int keysHeld;

    /** What was given out before this time is forgotten. */
    private long floorMs = Long.MIN_VALUE;

    Stamps(Supplier<Rank> rank) {
        this.rank = rank;
    }

    /**
     * Takes this node's first millisecond from the wanted one that is free for all these keys. It may be ahead of the clock, and
     * there is none if it would be far ahead.
     *
     * @param keys hashes, of which a collision only costs a millisecond
     */
    synchronized OptionalLong take(long[] keys, long wantedMs, long nowMs) {
        if (keys.length == 0) {
            return OptionalLong.of(wantedMs);
        } else if (floorMs > nowMs + 2 * MAX_LEAD_MS) {
            // The clock has been set back.
            keysByMs.clear();
            keysHeld = 0;
            floorMs = Long.MIN_VALUE;
        }
        long timeMs = Math.max(wantedMs, floorMs);
        Rank own = rank.get();
        int turns = Math.min(own.members(), MAX_TURNS);
        timeMs += Math.floorMod(own.index() - timeMs, turns);
        while (keysByMs.containsKey(timeMs) && Arrays.stream(keys).anyMatch(keysByMs.get(timeMs)::contains)) {
            timeMs += turns;
        }
        if (timeMs > nowMs + MAX_LEAD_MS) {
            return OptionalLong.empty();
        }
        Set<Long> taken = keysByMs.computeIfAbsent(timeMs, _ -> new HashSet<>());
        for (long key : keys) {
            keysHeld += taken.add(key) ? 1 : 0;
        }
        while (keysHeld > MAX_KEYS) {
            Map.Entry<Long, Set<Long>> oldest = keysByMs.pollFirstEntry();
            keysHeld -= oldest.getValue().size();
            floorMs = oldest.getKey() + 1;
        }
        return OptionalLong.of(timeMs);
    }
}
