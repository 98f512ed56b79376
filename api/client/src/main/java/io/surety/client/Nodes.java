package io.surety.client;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Every node that the client knows, and its clock. Owned by the client's loop. */
final class Nodes {
    private final Map<String, NodeLink> links = new LinkedHashMap<>();
    private final Executor loop;
    private final ClientOptions options;
    private final Aim aim = new Aim();
    private long nowNs;

    Nodes(List<String> seeds, Executor loop, ClientOptions options) {
        this.loop = loop;
        this.options = options;
        learn(seeds);
    }

    /** Time as the loop has seen it pass: a pause of this process is left out, so it is not blamed on the nodes. */
    long nowNs() {
        return nowNs;
    }

    Aim aim() {
        return aim;
    }

    void tick(long elapsedNs) {
        nowNs += elapsedNs;
        links.values().forEach(link -> link.tick(nowNs));
    }

    void learn(Collection<String> addresses) {
        addresses.forEach(address -> links.computeIfAbsent(address, _ -> new NodeLink(address, loop, options, nowNs)));
    }

    /** The node at this address, if it is known and alive. */
    @Nullable
    NodeLink alive(String address) {
        NodeLink link = links.get(address);
        return link != null && link.alive() ? link : null;
    }

    /** The live node, other than one to avoid, that is likeliest to be with the majority. */
    @Nullable
    NodeLink best(@Nullable NodeLink avoided) {
        NodeLink best = null;
        for (NodeLink link : links.values()) {
            if (link != avoided && link.alive() && (best == null || link.judgedNs() > best.judgedNs())) {
                best = link;
            }
        }
        return best;
    }

    /** Each node in turn, alive or not. */
    NodeLink inTurn(int turn) {
        return List.copyOf(links.values()).get(turn % links.size());
    }

    void close() {
        links.values().forEach(link -> link.close("the client was closed"));
    }
}
