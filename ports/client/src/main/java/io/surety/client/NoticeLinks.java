package io.surety.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sockets to two nodes that carry notices alone, so that no batch is ever ahead of one. They are kept open, since a notice has no
 * time for a handshake. Any node passes a notice on. Owned by the client's loop.
 */
final class NoticeLinks {
    /** One may be to the very node that holds the readings up. */
    private static final int WANTED = 2;

    private final List<NodeLink> links = new ArrayList<>();
    private final Function<String, NodeLink> open;
    private final Consumer<String> onBroken;
    private int turn;
    private long nextChoiceNs;

    /** @param firstTurn random, so that clients spread over the nodes */
    NoticeLinks(Function<String, NodeLink> open, Consumer<String> onBroken, int firstTurn) {
        this.open = open;
        this.onBroken = onBroken;
        turn = firstTurn;
    }

    List<NodeLink> all() {
        return links;
    }

    /** One that is merely slow is kept, since closing it would discard its notices. */
    void tick(long nowNs, Supplier<List<String>> candidates) {
        for (NodeLink link : List.copyOf(links)) {
            if (link.isBroken()) {
                drop(link.name());
                onBroken.accept(link.name());
            } else {
                link.tick(nowNs);
            }
        }
        if (links.size() < WANTED && nowNs >= nextChoiceNs) {
            List<String> others = new ArrayList<>(candidates.get());
            links.forEach(link -> others.remove(link.name()));
            nextChoiceNs = others.isEmpty() && links.isEmpty() ? nowNs : nowNs + NodeLink.RECONNECT_NS;
            while (links.size() < WANTED && !others.isEmpty()) {
                links.add(open.apply(others.remove(Math.floorMod(turn++, others.size()))));
                links.getLast().probe();
            }
        }
    }

    void drop(String node) {
        links.stream().filter(link -> link.name().equals(node)).forEach(link -> link.close("it is not needed"));
        links.removeIf(link -> link.name().equals(node));
    }

    void close() {
        links.forEach(link -> link.close("the client was closed"));
    }
}
