package io.surety.mesh;

import io.surety.api.NodeAddress;
import io.surety.platform.Platform;
import io.surety.platform.Stalls;
import io.surety.platform.TypicalDelay;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who this node can exchange messages with. It watches, by pinging them, a few neighbours and the nodes that it waits
 * for. Of the rest it has its neighbours' {@link Hearsay}. A peer counts from when the answered ping was sent, so
 * neither a one-way link nor answers that queued up during a pause can vouch for it. Used on the main loop, except where
 * noted.
 */
public final class Peers {
    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
    private static final long PING_PERIOD_MS = 75;
    private static final long REACHABLE_MS = 300;
    static final long MAJORITY_LEASE_MS = 1_200;

    /** A ping waits for its turn at both ends, and so does its answer. */
    private static final int WAITS_A_PING = 4;

    /** Hearsay of a healthy member is younger than this, even among a thousand. */
    private static final long STALE_MS = MAJORITY_LEASE_MS / 2;

    /** How long a silent node is watched after it was last needed. */
    private static final long PROBE_MS = 10_000;

    private static final long PROBE_GAP_MS = 450;
    /** A probed node probes back. With no limit, a node that is merely slow would be kept so by all the others. */
    private static final int MAX_PROBED = 32;

    /** With its spares, a node has this many times as many neighbours. */
    private static final int SPARE_FACTOR = 4;

    /** A node that wakes from a pause gets this many pings to renew its lease before it counts as cut off. */
    private static final int GRACE_PINGS = 5;

    /** So many pings take as long as the other nodes need to send what they had been kept from sending. */
    private static final int PINGS_TO_CATCH_UP = 8;

    /** A time in which a node's answers have arrived without a gap. */
    private record Spell(long sinceMs, long untilMs) {}

    private final Platform platform;
    private final Messenger messenger;
    private final ClusterClock clusterClock;
    private final Pings pings;
    private final OpenLinks links;
    private final CatalogLease catalogLease;
    private final int fanOut;
    private final List<Consumer<String>> unreachableListeners = new ArrayList<>();
    private final List<Runnable> cutOffListeners = new ArrayList<>();
    private final Map<String, Long> pingedAtMs = new HashMap<>();
    private final Map<String, Long> answeredPingAtMs = new HashMap<>();
    private final Map<String, Long> heardAtMs = new HashMap<>();
    private final Map<String, TypicalDelay> roundTrips = new HashMap<>();
    private final Map<String, Spell> spells = new HashMap<>();
    private final Map<String, Long> probeUntilMs = new TreeMap<>();
    /** The watched nodes, each with the time at which it will have been silent for too long. */
    private final Map<String, Long> silentAtMs = new TreeMap<>();

    private final Stalls stalls = new Stalls();
    private volatile long starvationMs;
    private long tickDueAtMs = -Hearsay.NEVER;
    private Hearsay hearsay;
    private volatile List<String> candidates = List.of();
    private Collection<String> standby = List.of();
    private Supplier<Stream<String>> awaited = Stream::of;
    private Consumer<String> onStranger = _ -> {};
    private boolean[] answeringByNumber = {};
    private volatile Set<String> answering = Set.of();
    private volatile long leaseEndMs = Hearsay.NEVER;
    private volatile long lapsedAtMs = Hearsay.NEVER;
    private final Deque<Long> listenedAtMs = new ArrayDeque<>();
    private volatile long heardThroughMs = Long.MIN_VALUE;
    private long nearestRoundTripMs;
    private int pingsWithoutMajority = GRACE_PINGS;

    /** A cluster of no more than {@code fanOut} other nodes needs no hearsay. */
    public Peers(Platform platform, Messenger messenger, ClusterClock clusterClock, int fanOut) {
        this.platform = platform;
        this.messenger = messenger;
        this.clusterClock = clusterClock;
        this.fanOut = fanOut;
        this.links = new OpenLinks(platform.clock());
        this.catalogLease = new CatalogLease(platform.clock());
        this.pings = new Pings(platform, messenger);
        this.hearsay = new Hearsay(messenger.self().id(), new Roster(List.of()));
        messenger.handle(Messenger.Kind.PING, this::onPing);
        messenger.handle(Messenger.Kind.PONG, this::onPong);
        messenger.onContest(this::probe);
    }

    public String self() {
        return messenger.self().id();
    }

    /** This process's own. */
    public Generation generation() {
        return messenger.generation();
    }

    public Level level() {
        return messenger.level();
    }

    /** How many neighbours a node has, and how many children in a tree. */
    public int fanOut() {
        return fanOut;
    }

    public int size() {
        return hearsay.roster().size();
    }

    public void setMembers(List<NodeAddress> members) {
        Roster roster = new Roster(members.stream().map(NodeAddress::id).toList());
        hearsay = hearsay.carriedOverTo(roster);
        hearsay.acceptOnlyFirstHand(silentAtMs.keySet());
        candidates = roster.successors(self(), SPARE_FACTOR * fanOut);
        answeringByNumber = new boolean[0];
        pings.membersChanged();
    }

    /** Names the nodes that a failover would turn to, so that their links are open by then. */
    public void setStandby(Collection<String> nodes) {
        standby = nodes;
    }

    public void start() {
        tick();
    }

    /** False for a node that is not a member. It takes a second longer to tell of one that is not watched. Safe on any loop. */
    public boolean reachable(String node) {
        return answering.contains(node) || node.equals(self());
    }

    /** Whether a node answers this one's own pings. Hearsay of one that has stopped lingers for a second longer. */
    public boolean answersDirectly(String node) {
        return silentAtMs.containsKey(node) && reachable(node);
    }

    /** Whether an answer of a node's has lately arrived, however late it was. */
    public boolean heardWithin(String node, long ms) {
        return heardAtMs.getOrDefault(node, Hearsay.NEVER) > platform.clock().monotonicMs() - ms;
    }

    /** The neighbours and spares that answer. Safe on any loop. */
    public List<String> nearby() {
        return candidates.stream().filter(this::reachable).toList();
    }

    /** The usual round trip to the nearest neighbour. It is long only if this node's own link is slow, or it is far from all. */
    long nearestRoundTripMs() {
        return nearestRoundTripMs;
    }

    /** Whether this node was lately in touch with a majority of all nodes. Safe on any loop. */
    public boolean hasMajority() {
        return platform.clock().monotonicMs() < leaseEndMs;
    }

    /** Whether it has been without a majority in the last so many milliseconds, even if nobody asked then. Safe on any loop. */
    public boolean lackedMajorityWithin(long ms) {
        return !hasMajority() || platform.clock().monotonicMs() < lapsedAtMs + ms;
    }

    /** Whether it has read a majority's answers as lately as a healthy node has. If not, other messages may lie unread too. Safe on any loop. */
    public boolean isListening() {
        return platform.clock().monotonicMs() + MAJORITY_LEASE_MS - STALE_MS < leaseEndMs;
    }

    /**
     * It has been listening for about 600 ms in all since this time, whatever stalls came between. So it has read what others had to
     * say by then. Safe on any loop.
     */
    public long heardThroughMs() {
        return heardThroughMs;
    }

    /**
     * How far this node's stalls are past those of one that is merely busy. It cannot then tell a slow node from a lost one,
     * and to call again, or elsewhere, would only add to the work. Safe on any loop.
     */
    public long starvationMs() {
        return starvationMs;
    }

    /** How much later than usual an answer may be. */
    long extraPatienceMs() {
        return WAITS_A_PING * starvationMs;
    }

    public CatalogLease catalogLease() {
        return catalogLease;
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

    /** Takes the id of each unknown node that pings this one while it is cut off. */
    void onStranger(Consumer<String> listener) {
        onStranger = listener;
    }

    /** Takes the source of the nodes whose replies are awaited. */
    void watchWhileAwaited(Supplier<Stream<String>> nodes) {
        awaited = nodes;
    }

    /** Keeps the link to a node open for a while, since a call may be made to it. */
    void mayCall(String node) {
        links.noteUse(node);
    }

    /**
     * Runs a call once the node is known to answer, which also means that it knows where to reply. If it does not, it is
     * watched, so that a later call may be made.
     */
    <A> CompletableFuture<A> approach(String node, Supplier<CompletableFuture<A>> call) {
        if (!reachable(node)) {
            probe(node);
            return Async.unavailable("node " + node + " is unreachable");
        }
        if (links.isOpen(node)) {
            return call.get();
        }
        if (!links.opening().contains(node)) {
            pings.send(node, hearsay.roster(), false);
        }
        return Async.then(platform.mainLoop(), links.open(node), _ -> call.get());
    }

    private void tick() {
        long nowMs = platform.clock().monotonicMs();
        noteStall(nowMs);
        review(nowMs);
        if (isListening()) {
            listenedAtMs.add(nowMs);
            heardThroughMs = listenedAtMs.size() > PINGS_TO_CATCH_UP ? listenedAtMs.remove() : heardThroughMs;
        }
        Set<String> neighbours = neighbours(nowMs);
        Set<String> watched = new TreeSet<>(neighbours);
        probeUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
        Stream.of(awaited.get(), probeUntilMs.keySet().stream(), links.opening().stream())
                .flatMap(nodes -> nodes)
                .filter(this::isPeer)
                .forEach(watched::add);
        silentAtMs.keySet().retainAll(watched);
        hearsay.acceptOnlyFirstHand(watched);
        for (String node : watched) {
            silentAtMs.putIfAbsent(node, reachable(node) ? nowMs - PING_PERIOD_MS + REACHABLE_MS : Hearsay.NEVER);
            if (neighbours.contains(node) || isPingDue(node, nowMs)) {
                pingedAtMs.put(node, nowMs);
                pings.send(node, hearsay.roster(), neighbours.contains(node) && watched.size() < hearsay.others());
            }
        }
        links.takeDue(
                        Stream.concat(standby.stream(), candidates.stream()),
                        node -> isPeer(node) && reachable(node) && !watched.contains(node))
                .forEach(node -> pings.send(node, hearsay.roster(), false));
        roundTrips.keySet().retainAll(neighbours);
        nearestRoundTripMs = roundTrips.entrySet().stream()
                .filter(peer -> reachable(peer.getKey()))
                .mapToLong(peer -> peer.getValue().ms())
                .min()
                .orElse(nearestRoundTripMs);
        clusterClock.update(self(), neighbours);
        setPingsWithoutMajority(hasMajority() ? 0 : Math.min(GRACE_PINGS, pingsWithoutMajority + 1));
        tickDueAtMs = platform.clock().monotonicMs() + PING_PERIOD_MS;
        platform.mainLoop().schedule(PING_PERIOD_MS, this::tick);
    }

    private void noteStall(long nowMs) {
        long unheededMs = unheededMs(nowMs);
        silentAtMs.replaceAll((_, atMs) -> atMs + unheededMs);
        stalls.add(nowMs, nowMs - tickDueAtMs);
        starvationMs = Stalls.starvationMs(stalls.repeatedMs(nowMs));
        tickDueAtMs = -Hearsay.NEVER;
    }

    /** For how long this node has just sent no pings, which says nothing against the others. After a pause it trusts none. */
    private long unheededMs(long nowMs) {
        long lateMs = nowMs - tickDueAtMs;
        return lateMs > PING_PERIOD_MS && lateMs <= Stalls.LONGEST_MS ? lateMs : 0;
    }

    /** A spare stands in for each neighbour that is silent, and all of them do once the lease is in doubt. */
    private Set<String> neighbours(long nowMs) {
        boolean inDoubt = leaseEndMs - nowMs < MAJORITY_LEASE_MS - STALE_MS || shunning(nowMs) > 1;
        int wanted = inDoubt ? candidates.size() : fanOut;
        Set<String> neighbours = new HashSet<>();
        for (int next = 0; next < candidates.size() && wanted > 0; next++) {
            neighbours.add(candidates.get(next));
            wanted -= reachable(candidates.get(next)) ? 1 : 0;
        }
        return neighbours;
    }

    /** Watches a node until it answers. */
    private void probe(String node) {
        if (probeUntilMs.size() < MAX_PROBED) {
            probeUntilMs.put(node, platform.clock().monotonicMs() + PROBE_MS);
        }
    }

    /**
     * A node that answers promptly skips every other ping. One that is silent may be so because hundreds are calling it, so
     * they wait for its answer before they add to its work.
     */
    private boolean isPingDue(String node, long nowMs) {
        long lastMs = pingedAtMs.getOrDefault(node, Hearsay.NEVER);
        boolean answered = answeredPingAtMs.getOrDefault(node, Hearsay.NEVER) >= lastMs;
        return reachable(node)
                ? nowMs - lastMs > starvationMs + (answered ? PING_PERIOD_MS * 3 / 2 : 0)
                : answered || nowMs - lastMs >= PROBE_GAP_MS;
    }

    private boolean isPeer(String node) {
        return hearsay.roster().numberOf(node) >= 0 && !node.equals(self());
    }

    private void onPing(String from, ByteReader ping) {
        if (!isPeer(from)) {
            if (cutOff()) {
                onStranger.accept(from);
            }
        } else if (platform.clock().monotonicMs()
                        - hearsay.heardAtMs(hearsay.roster().numberOf(from))
                > STALE_MS) {
            // All those that had it as a neighbour may be gone.
            probe(from);
        }
        pings.answer(from, ping, hearsay, catalogLease.own());
    }

    private void onPong(String from, ByteReader message) {
        Pings.Pong pong = pings.read(from, message, hearsay.roster());
        if (pong == null || !isPeer(from) || pong.askedAtMs() < answeredPingAtMs.getOrDefault(from, Hearsay.NEVER)) {
            return;
        }
        answeredPingAtMs.put(from, pong.askedAtMs());
        heardAtMs.put(from, platform.clock().monotonicMs());
        // The answer that opens a link is old through no fault of its node.
        long answeredAtMs = links.excuses(from) ? platform.clock().monotonicMs() : pong.askedAtMs();
        silentAtMs.computeIfPresent(from, (_, atMs) -> Math.max(atMs, answeredAtMs + REACHABLE_MS));
        roundTrips
                .computeIfAbsent(from, _ -> new TypicalDelay())
                .add(platform.clock().monotonicMs() - answeredAtMs);
        links.answered(from);
        catalogLease.hear(pong.versions());
        if (showsContact(from, pong.askedAtMs())) {
            probeUntilMs.remove(from);
            hearsay.note(from, pong.askedAtMs(), pong.versions().joined());
            hearsay.note(pong.roster(), pong.ages(), pong.starting(), pong.askedAtMs());
        }
        clusterClock.observe(from, pong.wallMs(), pong.askedAtMs());
        if (!reachable(from) || !hasMajority()) {
            review(platform.clock().monotonicMs());
        } else if (!catalogLease.isHeld()) {
            catalogLease.renew(hearsay);
        }
        catalogLease.answered(from, pong.versions());
        if (cutOff() && hasMajority()) {
            // Even a lease that ends before the next ping admits subscribers, who must hear of the next cut.
            setPingsWithoutMajority(0);
        }
    }

    /** A node that wakes from a pause answers old pings, though their link may be cut by now. So it is asked again. */
    private boolean showsContact(String from, long askedAtMs) {
        long nowMs = platform.clock().monotonicMs();
        Spell last = spells.get(from);
        boolean resumes = last == null || nowMs - last.untilMs > REACHABLE_MS + extraPatienceMs();
        long sinceMs = last == null || resumes ? nowMs : last.sinceMs;
        spells.put(from, new Spell(sinceMs, nowMs));
        if (resumes && candidates.contains(from)) {
            pings.send(from, hearsay.roster(), false);
        }
        return askedAtMs >= sinceMs;
    }

    /** How many candidates still answer others, but not this node. */
    private long shunning(long nowMs) {
        return candidates.stream()
                .filter(node ->
                        hearsay.answersOnlyOthers(node, REACHABLE_MS + extraPatienceMs(), nowMs - MAJORITY_LEASE_MS))
                .count();
    }

    private void review(long nowMs) {
        if (nowMs >= leaseEndMs) {
            lapsedAtMs = nowMs;
        }
        // The candidates are a sample of the cluster. If most are out of reach, hearing of them is not enough.
        leaseEndMs = 2 * shunning(nowMs) > candidates.size()
                ? Hearsay.NEVER
                : hearsay.majorityHeardAtMs() + MAJORITY_LEASE_MS;
        catalogLease.renew(hearsay);
        Roster roster = hearsay.roster();
        long fairMs = nowMs - unheededMs(nowMs) - extraPatienceMs();
        boolean[] recent = new boolean[roster.size()];
        for (int number = 0; number < recent.length; number++) {
            recent[number] = fairMs - hearsay.heardAtMs(number) <= MAJORITY_LEASE_MS;
        }
        silentAtMs.forEach((node, atMs) -> {
            if (isPeer(node)) {
                recent[roster.numberOf(node)] =
                        fairMs <= atMs || (links.excuses(node) && hearsay.vouchedSince(node, nowMs - STALE_MS));
            }
        });
        if (!Arrays.equals(recent, answeringByNumber)) {
            setAnswering(recent);
        }
    }

    private void setAnswering(boolean[] byNumber) {
        Set<String> before = answering;
        Set<String> recent = LinkedHashSet.newLinkedHashSet(byNumber.length);
        for (int number = 0; number < byNumber.length; number++) {
            if (byNumber[number]) {
                recent.add(hearsay.roster().ids().get(number));
            }
        }
        answeringByNumber = byNumber;
        answering = recent;
        for (String node : before) {
            if (!recent.contains(node)) {
                if (silentAtMs.containsKey(node)) {
                    // Or hearsay would bring it back, though only others can reach it.
                    probe(node);
                }
                links.giveUp(node);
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
