package io.surety.cluster.net;

import io.surety.cluster.api.NodeAddress;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who this node can exchange messages with. A peer counts from when the answered ping was sent, so neither a one-way
 * link nor answers that queued up during a pause can vouch for it. Used on the main loop, except where noted.
 */
public final class Peers {
    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
    private static final long PING_PERIOD_MS = 75;
    private static final long REACHABLE_MS = 300;
    private static final long MAJORITY_LEASE_MS = 1_200;

    /** A node that wakes from a pause gets this many pings to renew its lease before it counts as cut off. */
    private static final int GRACE_PINGS = 5;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Platform platform;
    private final Messenger messenger;
    private final ClusterClock clusterClock;
    private final Map<String, Peer> peers = new TreeMap<>();
    private final List<Consumer<String>> unreachableListeners = new ArrayList<>();
    private final List<Runnable> cutOffListeners = new ArrayList<>();
    private final long run;
    private BiConsumer<String, String> onStranger = (_, _) -> {};
    private volatile Set<String> answering = Set.of();
    private volatile long leaseEndMs = NEVER;
    private int pingsWithoutMajority = GRACE_PINGS;

    private static final class Peer {
        long answeredPingAtMs = NEVER;
    }

    public Peers(Platform platform, Messenger messenger, ClusterClock clusterClock) {
        this.platform = platform;
        this.messenger = messenger;
        this.clusterClock = clusterClock;
        this.run = platform.random().nextLong();
        messenger.handle(Messenger.Kind.PING, this::onPing);
        messenger.handle(Messenger.Kind.PONG, this::onPong);
    }

    public String self() {
        return messenger.self().id();
    }

    public void setMembers(List<NodeAddress> members) {
        List<String> others = members.stream()
                .map(NodeAddress::id)
                .filter(id -> !id.equals(self()))
                .toList();
        peers.keySet().retainAll(new HashSet<>(others));
        others.forEach(id -> peers.computeIfAbsent(id, _ -> new Peer()));
    }

    public void start() {
        ping();
    }

    /** False for a node that is not a member. Safe on any loop. */
    public boolean reachable(String node) {
        return answering.contains(node) || node.equals(self());
    }

    /** Whether a majority of all nodes answered a recent ping. Safe on any loop. */
    public boolean hasMajority() {
        return platform.clock().monotonicMs() < leaseEndMs;
    }

    public void requireMajority() {
        if (!hasMajority()) {
            throw cutOffError();
        }
    }

    public SuretyException cutOffError() {
        return SuretyException.unavailable("node " + self() + " is cut off from the majority of nodes");
    }

    public boolean cutOff() {
        return pingsWithoutMajority >= GRACE_PINGS;
    }

    public void onUnreachable(Consumer<String> listener) {
        unreachableListeners.add(listener);
    }

    public void onCutOffChange(Runnable listener) {
        cutOffListeners.add(listener);
    }

    /** Takes the id and address of each unknown node that pings this one while it is cut off. */
    void onStranger(BiConsumer<String, String> listener) {
        onStranger = listener;
    }

    static String senderAddress(ByteReader ping) {
        return ping.getString();
    }

    private void ping() {
        long nowMs = platform.clock().monotonicMs();
        for (String node : peers.keySet()) {
            messenger.send(
                    node,
                    Network.Lane.URGENT,
                    Messenger.Kind.PING,
                    out -> out.putString(messenger.self().peer()).putLong(run).putSigned(nowMs));
        }
        clusterClock.update(self(), peers.keySet());
        review(nowMs);
        setPingsWithoutMajority(hasMajority() ? 0 : Math.min(GRACE_PINGS, pingsWithoutMajority + 1));
        platform.mainLoop().schedule(PING_PERIOD_MS, this::ping);
    }

    private void onPing(String from, ByteReader ping) {
        String address = senderAddress(ping);
        if (!address.equals(messenger.addressOf(from))) {
            if (peers.containsKey(from) && reachable(from)) {
                // A second process claims a live node's id. It gets no answers, so it can never vote or serve.
                return;
            }
            messenger.learn(from, address);
        }
        if (cutOff() && !peers.containsKey(from)) {
            onStranger.accept(from, address);
        }
        long senderRun = ping.getLong();
        long sentAtMs = ping.getSigned();
        messenger.send(
                from,
                Network.Lane.URGENT,
                Messenger.Kind.PONG,
                out -> out.putLong(senderRun)
                        .putSigned(sentAtMs)
                        .putSigned(platform.clock().wallMs()));
    }

    private void onPong(String from, ByteReader pong) {
        Peer peer = peers.get(from);
        boolean thisRun = pong.getLong() == run;
        long sentAtMs = pong.getSigned();
        if (peer == null || !thisRun || sentAtMs <= peer.answeredPingAtMs) {
            return;
        }
        peer.answeredPingAtMs = sentAtMs;
        clusterClock.observe(from, pong.getSigned(), sentAtMs);
        if (!reachable(from) || !hasMajority()) {
            review(platform.clock().monotonicMs());
        }
        if (cutOff() && hasMajority()) {
            // Even a lease that ends before the next ping admits subscribers, who must hear of the next cut.
            setPingsWithoutMajority(0);
        }
    }

    private void review(long nowMs) {
        long[] answered = peers.values().stream()
                .mapToLong(peer -> peer.answeredPingAtMs)
                .sorted()
                .toArray();
        int othersNeeded = Math.max(1, (answered.length + 1) / 2);
        leaseEndMs = answered.length == 0 ? NEVER : answered[answered.length - othersNeeded] + MAJORITY_LEASE_MS;
        Set<String> before = answering;
        Set<String> recent = new TreeSet<>();
        peers.forEach((node, peer) -> {
            if (nowMs - peer.answeredPingAtMs <= REACHABLE_MS) {
                recent.add(node);
            }
        });
        answering = recent;
        for (String node : before) {
            if (!recent.contains(node)) {
                unreachableListeners.forEach(listener -> listener.accept(node));
            }
        }
    }

    private void setPingsWithoutMajority(int count) {
        boolean wasCutOff = cutOff();
        pingsWithoutMajority = count;
        if (cutOff() != wasCutOff) {
            LOG.info(
                    wasCutOff
                            ? "in touch with the majority of nodes"
                            : "cut off from the majority of nodes: no longer saving or serving");
            cutOffListeners.forEach(Runnable::run);
        }
    }
}
