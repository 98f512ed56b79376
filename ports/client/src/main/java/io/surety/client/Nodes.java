package io.surety.client;

import io.surety.protocol.ScopedId;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.wire.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The cluster that the client belongs to, the nodes by which it may reach it, and its clock. Owned by the client's loop. */
final class Nodes {
    private final SequencedMap<String, NodeLink> links = new LinkedHashMap<>();
    /** Never forgotten: they may be the only way in, as a proxy's address is. */
    private final List<String> seeds;

    private final NoticeLinks noticeLinks;
    private final Turns turns;
    private final Host host;
    private final Executor loop;
    private final ClientOptions options;
    private long cluster = ScopedId.ANY_CLUSTER;
    private Set<String> members = Set.of();

    Nodes(List<String> seeds, Host host, Executor loop, ClientOptions options) {
        this.host = host;
        turns = new Turns(host.nowNs());
        noticeLinks = new NoticeLinks(this::newLink, this::probe, host.random().nextInt());
        this.loop = loop;
        this.options = options;
        this.seeds = List.copyOf(seeds);
        learn(seeds);
    }

    /** Time as the loop has seen it pass: a pause of this process is left out, so it is not blamed on the nodes. */
    long nowNs() {
        return turns.runNs();
    }

    Host host() {
        return host;
    }

    /** How long the loop's next turn may be in coming, in a process that is short of CPU. */
    long likelyGapNs() {
        return turns.likelyGapNs();
    }

    void tick() {
        turns.begin(host.nowNs());
        links.values().forEach(link -> link.tick(nowNs()));
        noticeLinks.tick(nowNs(), this::fitForNotices);
    }

    /** A seed that is no member may be another name for one, so it serves only if no member does. */
    private List<String> fitForNotices() {
        List<String> usable =
                links.values().stream().filter(this::usable).map(NodeLink::name).toList();
        List<String> own = usable.stream().filter(members::contains).toList();
        return own.isEmpty() && !members.isEmpty() ? usable : own;
    }

    /** A node that has never been tried passes for alive. */
    private void probe(String address) {
        NodeLink link = links.get(address);
        if (link != null) {
            link.probe();
        }
    }

    /** Takes the nodes of a route, and says yes, unless it is another cluster's. The first route decides the cluster. */
    boolean follow(NodeLink source, StreamRoute route) {
        if (cluster != ScopedId.ANY_CLUSTER && cluster != ScopedId.mark(route.id())) {
            source.noteForeignTo(cluster);
            return false;
        }
        cluster = ScopedId.mark(route.id());
        learn(route.nodes());
        members = Set.copyOf(route.nodes());
        for (NodeLink link : List.copyOf(links.values())) {
            if (members.contains(link.name())) {
                continue;
            }
            // A route may be older than a node, so one that works is kept. It is asked last.
            if (seeds.contains(link.name()) || usable(link)) {
                links.putLast(link.name(), link);
            } else {
                links.remove(link.name());
                link.close("it has left the cluster");
                noticeLinks.drop(link.name());
            }
        }
        return true;
    }

    /** The same for a new writer, which may start on a cluster that has wholly taken the place of the client's. */
    boolean followForNewWriter(NodeLink source, StreamRoute route) {
        if (allForeign() && seeds.contains(source.name())) {
            cluster = ScopedId.ANY_CLUSTER;
        }
        return follow(source, route);
    }

    /** Whether a stream's cluster has given way to others at every address. */
    boolean lostClusterOf(long streamId) {
        return !ScopedId.fits(streamId, cluster) || allForeign();
    }

    private boolean allForeign() {
        return links.values().stream().allMatch(link -> link.isForeignTo(cluster));
    }

    private boolean usable(NodeLink link) {
        return link.alive() && !link.isForeignTo(cluster);
    }

    private void learn(Collection<String> addresses) {
        addresses.forEach(address -> links.computeIfAbsent(address, this::newLink));
    }

    private NodeLink newLink(String address) {
        return new NodeLink(address, host, loop, options, nowNs());
    }

    /** The node at this address, if it is known and alive. */
    @Nullable
    NodeLink alive(String address) {
        NodeLink link = links.get(address);
        return link != null && usable(link) ? link : null;
    }

    /** The live node, other than those to avoid, that is likeliest to be with the majority. */
    @Nullable
    NodeLink best(Collection<NodeLink> avoided) {
        NodeLink best = null;
        for (NodeLink link : links.values()) {
            if (!avoided.contains(link) && usable(link) && (best == null || link.judgedNs() > best.judgedNs())) {
                best = link;
            }
        }
        return best;
    }

    /** The live node that follows another, which may be that one itself. */
    @Nullable
    NodeLink after(NodeLink last) {
        List<NodeLink> all = new ArrayList<>(links.values());
        Collections.rotate(all, -1 - all.indexOf(last));
        return firstAlive(all);
    }

    @Nullable
    NodeLink firstAlive(Collection<NodeLink> candidates) {
        return candidates.stream().filter(this::usable).findFirst().orElse(null);
    }

    /** Each node in turn, alive or not. */
    NodeLink inTurn(int turn) {
        return List.copyOf(links.values()).get(turn % links.size());
    }

    /**
     * Gives a notice on the {@link NoticeLinks}, to one node, and to the other live node whose turn it is. Any of them may be stuck or
     * cut off from its peers, and still answer pings.
     */
    void tell(@Nullable NodeLink first, long turn, Message.Waiting notice) {
        Map<String, NodeLink> told = new LinkedHashMap<>();
        noticeLinks.all().forEach(link -> told.put(link.name(), link));
        if (first != null) {
            told.putIfAbsent(first.name(), first);
        }
        List<NodeLink> others = links.values().stream()
                .filter(link -> usable(link) && !told.containsKey(link.name()))
                .toList();
        told.values().forEach(link -> link.request(notice, _ -> {}));
        if (!others.isEmpty()) {
            others.get(Math.floorMod(turn, others.size())).request(notice, _ -> {});
        }
    }

    void close() {
        links.values().forEach(link -> link.close("the client was closed"));
        noticeLinks.close();
    }
}
