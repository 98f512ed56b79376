package io.surety.control.catalog.placement;

import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Has parts trade replicas until any two nodes share few, so that the work of lost nodes falls on many others. A trade
 * is between like places in two parts, so each node leads, computes and stores as often as before. See
 * journal/decisions/scattered-replicas.md.
 */
final class Scatter {
    /** How many other parts each replica is offered to in a round, which bounds the controller's work. */
    private static final int OFFERS = 64;

    private static final int ROUNDS = 4;

    private final List<String> ids;
    private final int[] zones;
    private final List<int[]> parts = new ArrayList<>();

    /** How many parts each two nodes have in common. */
    private final short[][] shared;

    private Scatter(List<NodeAddress> nodes, List<List<String>> replicas) {
        ids = nodes.stream().map(NodeAddress::id).toList();
        List<String> domains = nodes.stream().map(NodeAddress::failureDomain).toList();
        zones = domains.stream().mapToInt(domains::indexOf).toArray();
        shared = new short[ids.size()][ids.size()];
        for (List<String> named : replicas) {
            int[] part = named.stream().mapToInt(ids::indexOf).toArray();
            parts.add(part);
            for (int one : part) {
                for (int other : part) {
                    shared[one][other]++;
                }
            }
        }
    }

    /** Takes parts that lie in order round the ring of nodes. On a short ring every node shares with nearly all others already. */
    static List<List<String>> over(List<NodeAddress> ring, int voters, List<List<String>> replicas) {
        if (ring.size() <= 2 * voters) {
            return replicas;
        }
        Scatter scatter = new Scatter(ring, replicas);
        if (replicas.size() > NodeSettings.FAN_IN) {
            scatter.staggerLaps(voters);
        }
        for (int round = 0; round < ROUNDS && scatter.somePairSharesSeveral(); round++) {
            scatter.offerAll(round);
        }
        return scatter.parts.stream()
                .map(part -> Arrays.stream(part).mapToObj(scatter.ids::get).toList())
                .toList();
    }

    /**
     * Combiners are the leaders of evenly spaced partitions, from the first on. They would be the same nodes in every
     * lap, and one would be a control node, as those begin the ring.
     */
    private void staggerLaps(int controlNodes) {
        for (int from = 0; from < parts.size(); from += ids.size()) {
            List<int[]> lap = parts.subList(from, Math.min(parts.size(), from + ids.size()));
            Collections.rotate(lap, -controlNodes - from / ids.size());
        }
    }

    private boolean somePairSharesSeveral() {
        return parts.stream()
                .anyMatch(part -> Arrays.stream(part)
                        .anyMatch(
                                one -> Arrays.stream(part).anyMatch(other -> other != one && shared[one][other] > 1)));
    }

    private void offerAll(int round) {
        int stride = Math.ceilDiv(parts.size(), OFFERS);
        for (int index = 0; index < parts.size(); index++) {
            int[] part = parts.get(index);
            for (int place = 1; place < part.length; place++) {
                for (int away = 1 + round % stride; away < parts.size(); away += stride) {
                    offer(part, parts.get((index + away) % parts.size()), place);
                }
            }
        }
    }

    /** A trade that gains nothing is made too, since it opens the way for others. */
    private void offer(int[] part, int[] other, int place) {
        int given = part[place];
        int taken = other[place];
        if (fits(part, place, taken)
                && fits(other, place, given)
                && costOf(part, place, taken) + costOf(other, place, given) <= 0) {
            put(part, place, taken);
            put(other, place, given);
        }
    }

    /** Whether the node is new to the part, and leaves it as well spread over the zones. */
    private boolean fits(int[] part, int place, int node) {
        int bunching = 0;
        for (int member : part) {
            if (member == node) {
                return false;
            }
            if (member != part[place]) {
                bunching += (zones[member] == zones[node] ? 1 : 0) - (zones[member] == zones[part[place]] ? 1 : 0);
            }
        }
        return bunching <= 0;
    }

    /** A pair's next part in common costs the square of those that it has, so the worst pairs are parted first. */
    private int costOf(int[] part, int place, int node) {
        int cost = 0;
        for (int member : part) {
            if (member != part[place]) {
                int joined = shared[member][node];
                int left = shared[member][part[place]] - 1;
                cost += joined * joined - left * left;
            }
        }
        return cost;
    }

    private void put(int[] part, int place, int node) {
        int old = part[place];
        for (int member : part) {
            if (member != old) {
                shared[member][old]--;
                shared[old][member]--;
                shared[member][node]++;
                shared[node][member]++;
            }
        }
        part[place] = node;
    }
}
