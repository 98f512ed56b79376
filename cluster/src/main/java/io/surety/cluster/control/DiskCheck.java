package io.surety.cluster.control;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Codec;
import io.surety.cluster.net.Identity;
import io.surety.cluster.net.Links;
import io.surety.cluster.net.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Asks whether this node's disk is superseded, before any replica is opened. It is if the node has joined from another disk
 * since the whole cluster last stopped. The cluster may then have gone back to a backup, and Raft would take the entries of
 * the history that it gave up for those that have replaced them. Used on the main loop.
 */
public final class DiskCheck {
    /** The asker's {@link NodeAddress#firstGeneration}. A peer that has not joined gives what its own disk remembers. */
    record Word(boolean joined, long firstGeneration) {}

    private static final Method<String, Word> FIRST_GENERATION =
            new Method<>("first-generation", Network.Lane.URGENT, Codec.STRING, Codec.json(Word.class));

    private static final long ASK_PERIOD_MS = 20;

    /** How long a silent controller is waited for, once another has said that it has not joined. */
    private static final long PATIENCE_MS = 500;

    private final Links links;
    private final Loop loop;
    private final Supplier<Identity> identity;
    private final Set<String> asking = new TreeSet<>();

    /** Whether each peer that has not joined remembers a later disk of this node. */
    private final Map<String, Boolean> notJoined = new TreeMap<>();

    private final CompletableFuture<Boolean> superseded = new CompletableFuture<>();

    public DiskCheck(Links links, ControlView control, Supplier<Identity> identity) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.identity = identity;
        links.rpc().serve(FIRST_GENERATION, asker -> {
            List<NodeAddress> nodes =
                    control.joined() ? control.map().nodes() : identity.get().nodes();
            long first = nodes.stream()
                    .filter(node -> node.id().equals(asker))
                    .mapToLong(NodeAddress::firstGeneration)
                    .sum();
            return CompletableFuture.completedFuture(new Word(control.joined(), first));
        });
    }

    /** Completes once some peer has answered. Until then this node could do nothing anyway. */
    public CompletableFuture<Boolean> isSuperseded() {
        if (links.peers().generation().ofDisk() == 0) {
            superseded.complete(false);
        }
        ask();
        return superseded;
    }

    private void ask() {
        if (superseded.isDone()) {
            return;
        }
        otherControllers().forEach(this::ask);
        if (otherControllers().stream().noneMatch(links.peers()::reachable)) {
            // The control group may have moved since this disk last heard of it.
            identity.get().nodes().stream()
                    .map(NodeAddress::id)
                    .filter(node -> !node.equals(links.self()) && links.peers().reachable(node))
                    .findFirst()
                    .ifPresent(this::ask);
        }
        loop.schedule(ASK_PERIOD_MS, this::ask);
    }

    private void ask(String node) {
        if (notJoined.containsKey(node) || !asking.add(node)) {
            return;
        }
        Async.when(
                loop,
                Async.within(loop, PATIENCE_MS, node, links.rpc().call(node, FIRST_GENERATION, links.self())),
                word -> answered(node, word),
                _ -> asking.remove(node));
    }

    private void answered(String node, Word word) {
        boolean older = links.peers().generation().ofDisk() < word.firstGeneration();
        if (word.joined()) {
            superseded.complete(older);
            return;
        }
        notJoined.put(node, older);
        if (notJoined.keySet().containsAll(otherControllers())) {
            // Any disk may have been restored during this stop, so only one is given up, and only on two others' word.
            superseded.complete(identity.get().controllers().contains(links.self())
                    && notJoined.size() > 1
                    && !notJoined.containsValue(false));
        } else {
            loop.schedule(PATIENCE_MS, () -> superseded.complete(false));
        }
    }

    private List<String> otherControllers() {
        return identity.get().controllers().stream()
                .filter(node -> !node.equals(links.self()))
                .toList();
    }
}
