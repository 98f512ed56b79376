package io.surety.mesh;

import io.surety.protocol.Routing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The members as one node knows them, numbered in the order of their ids. */
final class Roster {
    private final List<String> ids;
    private final Map<String, Integer> numbers = new HashMap<>();
    private final long[] hashes;
    private final long fingerprint;

    Roster(Collection<String> members) {
        this.ids = members.stream().sorted().toList();
        this.hashes = ids.stream().mapToLong(Routing::hashOf).toArray();
        long sum = 0;
        for (int number = 0; number < ids.size(); number++) {
            numbers.put(ids.get(number), number);
            sum = sum * 0x9E3779B97F4A7C15L + hashes[number];
        }
        this.fingerprint = sum;
    }

    List<String> ids() {
        return ids;
    }

    int size() {
        return ids.size();
    }

    /** Equal for rosters of the same members. */
    long fingerprint() {
        return fingerprint;
    }

    /** -1 for a stranger. */
    int numberOf(String node) {
        return numbers.getOrDefault(node, -1);
    }

    /**
     * A node's successors on so many rings, each of which holds all members in another random order. So every member is
     * as often a successor as any other, a few hops lead anywhere, and a new member displaces few.
     */
    List<String> successors(String node, int rings) {
        List<String> chosen = new ArrayList<>();
        boolean[] taken = new boolean[size()];
        if (numberOf(node) >= 0) {
            taken[numberOf(node)] = true;
        }
        for (int ring = 0; ring < rings; ring++) {
            long own = placeOn(ring, Routing.hashOf(node));
            int nearest = -1;
            long least = Long.MAX_VALUE;
            for (int number = 0; number < size(); number++) {
                long distance = (placeOn(ring, hashes[number]) - own) & 0xFFFF_FFFFL;
                if (!taken[number] && distance < least) {
                    nearest = number;
                    least = distance;
                }
            }
            if (nearest < 0) {
                break;
            }
            taken[nearest] = true;
            chosen.add(ids.get(nearest));
        }
        return chosen;
    }

    private static long placeOn(int ring, long hash) {
        return Routing.hashOf((long) ring << Integer.SIZE | hash);
    }
}
