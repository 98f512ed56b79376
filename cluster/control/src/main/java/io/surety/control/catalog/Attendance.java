package io.surety.control.catalog;

import java.util.Collection;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The nodes that are not fully at work. It is committed with every survey, so a new controller goes on from it.
 *
 * @param downSince by node, the cluster time since which every survey has found it unreachable, or its disk hung
 * @param cold those that have joined, and have yet to compile their code and load their windows
 */
public record Attendance(SortedMap<String, Long> downSince, NavigableSet<String> cold) {
    static final Attendance FULL = new Attendance(new TreeMap<>(), new TreeSet<>());

    /** The nodes that were down already before a time. */
    public Set<String> downBefore(long clusterTimeMs) {
        SortedMap<String, Long> early = new TreeMap<>(downSince);
        early.values().removeIf(sinceMs -> sinceMs >= clusterTimeMs);
        return early.keySet();
    }

    /** Takes all the nodes that are down now. */
    public Attendance withDown(Set<String> nodes, long clusterTimeMs) {
        SortedMap<String, Long> since = new TreeMap<>();
        nodes.forEach(node -> since.put(node, Math.min(clusterTimeMs, downSince.getOrDefault(node, clusterTimeMs))));
        return new Attendance(since, cold);
    }

    public Attendance withCold(String node) {
        NavigableSet<String> more = new TreeSet<>(cold);
        more.add(node);
        return new Attendance(downSince, more);
    }

    public Attendance withoutCold(Collection<String> nodes) {
        NavigableSet<String> rest = new TreeSet<>(cold);
        nodes.forEach(rest::remove);
        return new Attendance(downSince, rest);
    }
}
