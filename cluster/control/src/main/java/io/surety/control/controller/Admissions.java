package io.surety.control.controller;

import io.surety.api.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Lets new nodes in by waves. A member counts towards the majority that every node must hear of from the moment that it
 * is admitted, before anyone has heard of it. So the others must make that majority without the whole wave.
 */
final class Admissions {
    /** Time for every node to hear of a member that the controller has heard of. */
    private static final long SETTLE_MS = 2_000;
    /** A newcomer that never answers holds up the next wave for this long. */
    private static final long GIVE_UP_MS = 15_000;

    private final Map<String, Long> admittedAtMs = new HashMap<>();
    private final Map<String, NodeAddress> lastAsked = new HashMap<>();

    void noteAsked(NodeAddress member) {
        lastAsked.put(member.id(), member);
    }

    /** A member that has asked to join from elsewhere has left its listed host, so another may have that, as in a swap. */
    NodeAddress whereNow(NodeAddress listed) {
        NodeAddress asked = lastAsked.getOrDefault(listed.id(), listed);
        return asked.generation() > listed.generation() ? asked : listed;
    }

    /** Whether a node may join now. One at a time always may, so that a cluster with a node down can be repaired. */
    boolean admit(String node, List<String> members, Predicate<String> reachable, long nowMs) {
        admittedAtMs
                .entrySet()
                .removeIf(wave -> nowMs - wave.getValue() >= (reachable.test(wave.getKey()) ? SETTLE_MS : GIVE_UP_MS));
        if (members.contains(node) || admittedAtMs.containsKey(node)) {
            return true;
        }
        List<String> settled =
                members.stream().filter(id -> !admittedAtMs.containsKey(id)).toList();
        long heard = settled.stream().filter(reachable).count();
        if (!admittedAtMs.isEmpty() && 2 * heard <= settled.size() + admittedAtMs.size() + 1) {
            return false;
        }
        admittedAtMs.put(node, nowMs);
        return true;
    }
}
