package io.surety.dataflow.host;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The parts at one replica that an overload has left to another. A lower priority stands in for that one only while every higher
 * priority does, or it would be on time by CPU that those are denied. Used on the replica's loop.
 */
public final class Copiers {
    private final Map<OutputCopier, Integer> priorities = new LinkedHashMap<>();

    void add(OutputCopier copier, int priority) {
        priorities.put(copier, priority);
    }

    void remove(OutputCopier copier) {
        priorities.remove(copier);
    }

    boolean higherOneCopies(OutputCopier copier) {
        int own = priorities.getOrDefault(copier, Integer.MAX_VALUE);
        return priorities.entrySet().stream()
                .anyMatch(other -> other.getValue() > own && other.getKey().copying());
    }

    void beganToCopy(OutputCopier copier) {
        int own = priorities.getOrDefault(copier, Integer.MIN_VALUE);
        priorities.forEach((other, priority) -> {
            if (priority < own && !other.copying()) {
                other.handOver();
            }
        });
    }
}
