package io.surety.consensus.replica;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The latest process of each node that a replica has heard of in its group: a crash vector (Michael, Ports, Sharma and
 * Szekeres, DISC 2017). A starting replica may not reach a candidate that holds its forgotten vote. But that candidate
 * needs the vote of a replica that it did reach, which brings the news. Nothing is stored, since each start asks.
 */
final class Generations {
    private final Seat seat;
    private final SortedMap<String, Long> others = new TreeMap<>();

    Generations(Seat seat) {
        this.seat = seat;
    }

    long own() {
        return seat.host().generation().getAsLong();
    }

    long of(String node) {
        return others.getOrDefault(node, 0L);
    }

    SortedMap<String, Long> all() {
        SortedMap<String, Long> all = new TreeMap<>(others);
        all.put(seat.self(), own());
        return all;
    }

    /** Whether a node's latest process is the one that told these. */
    boolean areFromLatest(String node, Map<String, Long> told) {
        return told.getOrDefault(node, 0L) >= of(node);
    }

    /** Returns whether any of it is news. */
    boolean learn(Map<String, Long> told) {
        boolean news = false;
        for (Map.Entry<String, Long> entry : told.entrySet()) {
            String node = entry.getKey();
            if (!node.equals(seat.self()) && entry.getValue() > of(node)) {
                news = true;
                others.put(node, entry.getValue());
                seat.core().discountVote(node);
                seat.host().onGeneration().accept(node, entry.getValue());
            }
        }
        return news;
    }
}
