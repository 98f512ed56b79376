package io.surety.cluster.sessions;

import static io.surety.api.MqttSessions.MAX_LEAD_MS;

import io.surety.mesh.Codec;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gives out times of the wall clock, so that no two messages get one identity. A verdict cannot be relied on to show that,
 * since after a lost reply the other's reading passes for this one's own copy. Groups take the milliseconds in turn.
 */
final class Stamps {
    private static final int MAX_KEYS = 1 << 15;

    /** Longer than a message waits for its time. */
    private static final long KEPT_MS = 15_000;

    private static final Codec<SortedMap<Long, Set<Integer>>> KEYS_BY_MS = Codec.LONG.mapTo(new Codec<>(
            (out, keys) -> SessionCalls.KEYS.write(out, List.copyOf(keys)),
            in -> new LinkedHashSet<>(SessionCalls.KEYS.read(in))));

    private final int group;
    private final int groups;
    private SortedMap<Long, Set<Integer>> keysByMs = new TreeMap<>();
    private int keysHeld;

    /** The last of each key's times in {@link #keysByMs}. */
    private final Map<Integer, Long> latestMsByKey = new HashMap<>();

    /** What was given out before this time is forgotten. */
    private long floorMs = Long.MIN_VALUE;

    Stamps(int group, int groups) {
        this.group = group;
        this.groups = groups;
    }

    /**
     * Takes this group's first millisecond from the wanted one that follows every time these keys have had. It may be
     * ahead of the clock, and there is none if it would be far ahead, or past the latest.
     */
    OptionalLong take(List<Integer> keys, long wantedMs, long latestMs, long nowMs, Format rules) {
        if (keys.isEmpty()) {
            return OptionalLong.of(wantedMs);
        } else if ((rules == Format.FIRST || keysByMs.isEmpty() ? floorMs : keysByMs.lastKey())
                > nowMs + 2 * MAX_LEAD_MS) {
            // The clock has been set back.
            keysByMs.clear();
            latestMsByKey.clear();
            keysHeld = 0;
            floorMs = Long.MIN_VALUE;
        }
        // The asker's clock may be ahead of the leader's.
        long timeMs = Math.max(Math.min(wantedMs, nowMs + MAX_LEAD_MS / 2), floorMs);
        if (rules != Format.FIRST) {
            for (int key : keys) {
                timeMs = Math.max(timeMs, latestMsByKey.getOrDefault(key, Long.MIN_VALUE) + 1);
            }
        }
        timeMs += Math.floorMod(group - timeMs, groups);
        while (keysByMs.containsKey(timeMs) && keys.stream().anyMatch(keysByMs.get(timeMs)::contains)) {
            timeMs += groups;
        }
        if (timeMs > Math.min(latestMs, nowMs + MAX_LEAD_MS)) {
            return OptionalLong.empty();
        }
        Set<Integer> taken = keysByMs.computeIfAbsent(timeMs, _ -> new LinkedHashSet<>());
        for (int key : keys) {
            keysHeld += taken.add(key) ? 1 : 0;
            latestMsByKey.merge(key, timeMs, Math::max);
        }
        while (keysHeld > MAX_KEYS || (!keysByMs.isEmpty() && keysByMs.firstKey() < nowMs - KEPT_MS)) {
            Map.Entry<Long, Set<Integer>> oldest = keysByMs.pollFirstEntry();
            keysHeld -= oldest.getValue().size();
            oldest.getValue().forEach(key -> latestMsByKey.remove(key, oldest.getKey()));
            floorMs = oldest.getKey() + 1;
        }
        return OptionalLong.of(timeMs);
    }

    void write(ByteWriter out) {
        KEYS_BY_MS.write(out.putSigned(floorMs), keysByMs);
    }

    void read(ByteReader in) {
        floorMs = in.getSigned();
        keysByMs = KEYS_BY_MS.read(in);
        keysHeld = keysByMs.values().stream().mapToInt(Set::size).sum();
        latestMsByKey.clear();
        keysByMs.forEach((timeMs, keys) -> keys.forEach(key -> latestMsByKey.put(key, timeMs)));
    }
}
