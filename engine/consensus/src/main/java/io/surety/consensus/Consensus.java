package io.surety.consensus;

import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.Position;
import io.surety.consensus.raft.Pages;
import io.surety.consensus.replica.CommitTimes;
import io.surety.consensus.replica.HandOffs;
import io.surety.consensus.replica.Host;
import io.surety.consensus.replica.LargeSteps;
import io.surety.consensus.replica.LeaderWatch;
import io.surety.consensus.replica.Mail;
import io.surety.consensus.replica.Replica;
import io.surety.consensus.replica.Resignations;
import io.surety.consensus.replica.SnapshotTurns;
import io.surety.consensus.replica.Ticker;
import io.surety.consensus.store.SnapshotFiles;
import io.surety.consensus.store.StoredGroup;
import io.surety.consensus.store.WriteAheadLog;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's replicas of all its groups, with their shared write-ahead log. Called on the main loop. */
public final class Consensus {
    private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);
    public static final long SEGMENT_BYTES = 16 << 20;
    public static final long SNAPSHOT_AFTER_BYTES = 8 << 20;

    /** About a minute, which is longer than a busy group takes between snapshots. */
    private static final int TICKS_TO_USE_A_PAGE = 1_500;

    /** Carries messages to another node's {@link #receive}, with the guarantees of {@link Network}. */
    public interface Transport extends Mail.Carrier {}

    private final long segmentBytes;
    private final LeaderWatch watch;
    private final Map<String, StoredGroup> unopened;
    private final Map<String, Replica<?>> replicas = new LinkedHashMap<>();
    private Host host;
    private long ticks;
    private Set<String> lost = Set.of();
    private Predicate<String> isRunning = _ -> false;
    private Predicate<String> isAcquainted = _ -> true;
    private boolean allAreOpen;
    private boolean mayLead = true;
    private boolean warm = true;
    private boolean diskLow;
    private LongSupplier roundTripMs = () -> 0;
    private LongSupplier generation;
    private ObjLongConsumer<String> onGeneration = (_, _) -> {};

    /** Reads what the node stored, under the directory {@code raft}. */
    public Consensus(Platform platform, String self, Transport transport) {
        this(platform, self, transport, SEGMENT_BYTES, SNAPSHOT_AFTER_BYTES);
    }

    /** Small sizes let a short simulation pass through many log segments and snapshots. */
    public Consensus(Platform platform, String self, Transport transport, long segmentBytes, long snapshotAfterBytes) {
        this.segmentBytes = segmentBytes;
        long startedMs = platform.clock().wallMs();
        generation = () -> startedMs;
        SnapshotFiles snapshots = new SnapshotFiles(platform);
        unopened = snapshots.readAll();
        Ticker ticker = new Ticker(platform, this::tick, this::alarm);
        Mail mail = new Mail(platform.mainLoop(), ticker, transport);
        watch = new LeaderWatch(platform, ticker, mail, replicas.values());
        host = new Host(
                platform,
                self,
                ticker,
                mail,
                watch,
                new Resignations(),
                new CommitTimes(),
                new HandOffs(),
                new WriteAheadLog(platform, segmentBytes, unopened),
                new Pages(),
                snapshots,
                new SnapshotTurns(platform.heapBytes()),
                new LargeSteps(),
                snapshotAfterBytes,
                node -> lost.contains(node),
                node -> isRunning.test(node),
                () -> mayLead,
                () -> warm,
                () -> diskLow,
                () -> roundTripMs.getAsLong(),
                () -> generation.getAsLong(),
                (node, latest) -> onGeneration.accept(node, latest),
                replicas::size);
        // Even with no group, so that a first one begins with the patience that this node's stalls call for.
        ticker.start();
    }

    /** Reads what is stored again, after the directory has been changed. No replica may have been opened. */
    public void reload() {
        if (!replicas.isEmpty()) {
            throw new IllegalStateException("groups are open: " + replicas.keySet());
        }
        unopened.clear();
        unopened.putAll(host.snapshots().readAll());
        host = host.with(new WriteAheadLog(host.platform(), segmentBytes, unopened));
    }

    public void receive(String from, ByteReader message) {
        Mail.Envelope envelope;
        try {
            envelope = Mail.open(message);
        } catch (MalformedBytesException e) {
            LOG.warn("Dropped a message from {}: {}", from, e.getMessage());
            return;
        }
        host.mail().heard(from);
        watch.heard(from, envelope);
        for (Mail.Letter letter : envelope.letters()) {
            Replica<?> replica = replicas.get(letter.group());
            boolean early = letter.message() instanceof Message.ProbeAnswer && !isAcquainted.test(from);
            if (replica != null && !replica.isDeleted() && !early) {
                replica.receive(from, letter.message());
            }
        }
    }

    /** Starts this node's replica of a group, from what it stored, if anything. */
    public <R> Group<R> open(GroupSpec spec, ReplicatedMachine<R> machine, Loop machineLoop) {
        Replica<?> earlier = replicas.get(spec.name());
        if (earlier != null && !earlier.closeIfDeleted()) {
            throw new IllegalStateException("group " + spec.name() + " is already open");
        }
        Replica<R> replica = new Replica<>(host, spec, unopened.remove(spec.name()), machine, machineLoop);
        replicas.put(spec.name(), replica);
        return replica;
    }

    /** Says that all of this node's groups are open, and deletes what is stored for any others. */
    public void deleteUnopened() {
        allAreOpen = true;
        unopened.keySet().forEach(host::deleteStored);
        unopened.clear();
    }

    /** Nodes that the operator has declared lost for good. A restarted replica no longer waits for their word. */
    public void setLost(Set<String> nodes) {
        lost = Set.copyOf(nodes);
    }

    /** A starting replica takes no node's word of its log until that node passes this test. */
    public void setAcquainted(Predicate<String> test) {
        isAcquainted = test;
    }

    /** Only the advice in a replica's status depends on this. */
    public void setRunning(Predicate<String> test) {
        isRunning = test;
    }

    /**
     * Takes this process's rank among its node's, in place of the time at which it started. The listener hears of other
     * nodes' ranks, and must then drop their earlier processes' messages.
     */
    public void setGenerations(LongSupplier own, ObjLongConsumer<String> listener) {
        generation = own;
        onGeneration = listener;
    }

    /**
     * Ends this node's part in its groups for good, so that its next process may need the word of only one peer in each.
     * The process may end at any moment, and need not wait for this.
     */
    public CompletableFuture<Void> leave() {
        return CompletableFuture.allOf(replicas.values().stream()
                .filter(replica -> !replica.isDeleted())
                .map(Replica::leave)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Whether a node has {@link #leave left} a group, and can have taken no part in it since. */
    public boolean sawLeave(String group, String node) {
        Replica<?> replica = replicas.get(group);
        return replica != null && replica.sawLeave(node);
    }

    /** Has every starting replica forget its peers' words and ask anew. False if one has already acted on them. */
    public boolean askAgain() {
        return replicas.values().stream().allMatch(Replica::askAgain);
    }

    /** By group, every log that this node has, whether or not it is open. */
    public SortedMap<String, LogSummary> logs() {
        SortedMap<String, LogSummary> logs = new TreeMap<>();
        unopened.forEach((group, stored) -> logs.put(group, summary(stored.last(), stored.members(), true)));
        replicas.forEach((group, replica) -> {
            if (!replica.isDeleted()) {
                logs.put(group, summary(replica.last(), replica.members(), replica.doubtsItsDisk()));
            }
        });
        logs.values().removeIf(log -> log.index() == 0);
        return logs;
    }

    /** While false, this node's replicas give up leadership and do not seek it. They still follow and vote. */
    public void setMayLead(boolean mayLead) {
        this.mayLead = mayLead;
    }

    /** Hints that a node's process has ended, so that the groups it leads need not wait out its silence. */
    public void suspect(String node) {
        replicas.values().forEach(replica -> replica.gone(node));
    }

    /** For this long, a leader that falls silent is replaced several times sooner, and no write lingers. Every node should call it at once. */
    public void watchLeadersFor(long durationMs) {
        watch.watchFor(durationMs);
        host.log().hurryFor(durationMs);
    }

    /** Names the nodes that are not warm, alike at every node, so that the warmest replaces a failed leader with no wait. */
    public void setCold(List<String> longestRunningFirst) {
        watch.setCold(longestRunningFirst);
    }

    /** While false, this node's replicas are not handed the lead by a healthy leader. They still stand if it fails. */
    public void setWarm(boolean warm) {
        this.warm = warm;
    }

    /** Takes what says whether a snapshot would be in the way of nothing now. It must hold every second or so. */
    public void setLull(BooleanSupplier lull) {
        host.snapshotTurns().waitFor(lull);
    }

    /** While true, this node's replicas leave the lead to a majority that has room, where there is one. */
    public void setDiskLow(boolean diskLow) {
        this.diskLow = diskLow;
        host.log().setDiskLow(diskLow);
    }

    /** Takes the source of the usual round trip to this node's nearest peer. A node whose own is far the longest gives up leading. */
    public void setRoundTrip(LongSupplier nearestMs) {
        roundTripMs = nearestMs;
    }

    private static LogSummary summary(Position last, Members members, boolean doubted) {
        return new LogSummary(last.term(), last.index(), members.voters(), doubted);
    }

    private void tick() {
        replicas.values().removeIf(Replica::closeIfDeleted);
        if (allAreOpen && host.log().hasHoles() && replicas.values().stream().noneMatch(Replica::doubtsItsDisk)) {
            host.log().refilled();
        }
        watch.setPace();
        watch.tick();
        List.copyOf(replicas.values()).forEach(Replica::tick);
        host.mail().tick();
        host.handOffs().flush();
        trimPages();
    }

    /** Spare pages take the place of garbage, so they are not charged. They go first when the heap runs short. */
    private void trimPages() {
        HeapBudget heap = host.platform().heap();
        boolean roomy = heap.usedBytes() < heap.limitBytes() / 4 * 3 && !replicas.isEmpty();
        host.pages().keepAtMost(roomy ? host.platform().heapBytes() / 32 : 0);
        if (++ticks % TICKS_TO_USE_A_PAGE == 0) {
            host.pages().dropUnused();
        }
    }

    private void alarm() {
        watch.tick();
        replicas.values().forEach(Replica::checkLeader);
    }
}
