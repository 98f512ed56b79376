package io.surety.cluster.services;

import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.HeapBudget;
import io.surety.platform.Network;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Charges partitions to the node's budget, and says how far each may grow: to a few times what is still free. So an idle
 * partition costs the others nothing, a busy one can take most of the heap, and a flood always leaves room for smaller
 * neighbours. Any loop may call.
 *
 * <p>A follower must hold whatever its leader lets in, so a node that is running short tells those that it shares
 * partitions with.
 */
public final class PartitionHeap {
    /** One partition alone can take four fifths. */
    private static final int TIMES_FREE = 4;

    /** Keys are counted with what their tasks will need. They may take this share of the budget. */
    private static final double KEYS_SHARE = 0.7;

    /** Shared out equally, and never refused, since a stream with a manual clock may hold all the rest for ever. */
    private static final double FLOOR_SHARE = 0.1;

    /** A partition's cached blocks may take one part in so many of what is free, so they shrink before readings are refused. */
    private static final int CACHE_PARTS = 16;

    /** About how often the readings that a child imports are on one node's heap at once, from its parent to its log. */
    private static final int IMPORT_COPIES = 8;

    private static final long TICK_MS = 250;

    /** What readings held at their peak is forgotten by half in about three minutes. */
    private static final double PEAK_KEPT_A_TICK = 0.999;

    private static final long WARNING_LASTS_MS = 1_500;

    private static final Method<Warning, Boolean> WARN =
            new Method<>("heap.short", Network.Lane.URGENT, Codec.json(Warning.class), Codec.BOOLEAN);

    /** From a node that has no room for a partition's snapshot. Unlike a warning, it makes nobody refuse readings. */
    private static final Method<Warning, Boolean> SPILL =
            new Method<>("heap.spill", Network.Lane.URGENT, WARN.request(), Codec.BOOLEAN);

    /** Bytes of heap, and bytes as keys are counted against their share. */
    public record Amount(long bytes, long keyBytes) {
        static final Amount NONE = new Amount(0, 0);

        Amount least(Amount other) {
            return new Amount(Math.min(bytes, other.bytes), Math.min(keyBytes, other.keyBytes));
        }

        Amount atLeast(long floor) {
            return new Amount(Math.max(bytes, floor), Math.max(keyBytes, floor));
        }
    }

    /** What a node has left for senders' partitions and for derived ones, and what each may hold regardless. */
    record Spare(Amount free, long derivedBytes, long floorBytes) {}

    record Warning(String node, Spare spare) {}

    private record Heard(Spare spare, long untilMs) {}

    private final Links links;
    private final ControlView control;
    private final HeapBudget budget;
    private final EarlierHeap earlier;
    private final AtomicLong keyBytes = new AtomicLong();

    /** What all partitions hold, with their {@link ArraySlack}. */
    private final AtomicLong spreadBytes = new AtomicLong();

    private final AtomicLong reservedBytes = new AtomicLong();
    private final AtomicInteger accounts = new AtomicInteger();
    private final Map<String, Heard> warnings = new ConcurrentHashMap<>();
    private final Map<String, Heard> spillRequests = new ConcurrentHashMap<>();
    private volatile long wantsSpillsUntilMs = Long.MIN_VALUE;
    private long peakBytes;

    /** What the strongest derived stream had left at the last tick. */
    private volatile long derivedBytes;

    /** Called on the main loop. */
    public PartitionHeap(Links links, ControlView control) {
        this.links = links;
        this.control = control;
        this.budget = links.platform().heap();
        this.earlier = new EarlierHeap(links.platform());
        links.rpc().serve(WARN, warning -> hear(warning, warnings));
        links.rpc().serve(SPILL, warning -> hear(warning, spillRequests));
        links.platform().mainLoop().schedule(TICK_MS, this::tick);
    }

    private CompletableFuture<Boolean> hear(Warning warning, Map<String, Heard> news) {
        news.put(warning.node, new Heard(warning.spare, nowMs() + WARNING_LASTS_MS));
        return CompletableFuture.completedFuture(true);
    }

    /** Called on the main loop, once every replica of the node has. */
    public void caughtUp() {
        earlier.caughtUp();
    }

    /** For so long, has this node's partitions spill until they fit. */
    public void askForSpills(long forMs) {
        wantsSpillsUntilMs = nowMs() + forMs;
    }

    /** One replica's account, used on its loop. */
    public final class Account {
        private final boolean derived;
        private final AtomicLong reserved = new AtomicLong();
        private volatile Amount held = Amount.NONE;

        /** Whether it has had a leader whose partitions alone may take more than this node's whole budget. */
        private volatile boolean outsized;

        /** A derived stream takes nothing from what senders are sure of, in heap or in keys. */
        public Account(boolean derived) {
            this.derived = derived;
            accounts.incrementAndGet();
        }

        public void close() {
            hold(Amount.NONE);
            release();
            accounts.decrementAndGet();
        }

        public Amount held() {
            return held;
        }

        public void hold(Amount amount) {
            budget.charge(derived ? HeapBudget.Use.DERIVED : HeapBudget.Use.READINGS, amount.bytes - held.bytes);
            keyBytes.addAndGet(derived ? 0 : amount.keyBytes - held.keyBytes);
            spreadBytes.addAndGet(ArraySlack.GROWING.addedTo(amount.bytes) - ownSpreadBytes());
            held = amount;
        }

        /**
         * How much a replica that is catching up may grow: to its floor, or to the most that any leader would have been
         * allowed for the node's partitions. One that its group needs may go on: to what the heap can bear, if that has shrunk
         * or is far smaller than its leader's.
         */
        public long spareToCatchUp(boolean needed) {
            return spareToCatchUp(needed, ArraySlack.GROWING);
        }

        private long spareToCatchUp(boolean needed, ArraySlack slack) {
            long promised = reservedBytes.get() - reserved.get();
            long readings = budget.usedBytes(HeapBudget.Use.READINGS);
            long derivedRows = budget.usedBytes(HeapBudget.Use.DERIVED);
            long allowed = (long) (FLOOR_SHARE * budget.limitBytes())
                    - promised
                    + Math.min(
                            budget.mostForIngest() - (derived ? derivedRows : readings),
                            budget.limitBytes() - readings - derivedRows);
            long own = held.bytes;
            long others = spreadBytes.get() - ownSpreadBytes() + promised;
            long borne = slack.takenFrom(budget.bearableBytes() - others) - own;
            if (earlier.wasLarger()) {
                return Math.max(floorBytes() - own, needed ? borne : Math.min(allowed, borne));
            }
            // What was sized for this heap must never wait for the estimate of what it bears.
            long spare = Math.max(floorBytes() - own, allowed);
            return needed ? Math.max(spare, outsized ? borne : Long.MAX_VALUE) : spare;
        }

        public void followsHeapOf(long leadersBytes) {
            outsized = outsized || new HeapBudget(leadersBytes).mostForIngest() > budget.limitBytes();
        }

        /** If it may catch up to so many bytes, keeps them from the others that are catching up. */
        public boolean reserve(long bytes, boolean needed) {
            // Replicas that are full together would otherwise each wait for the others to shrink.
            boolean fits = bytes - held.bytes <= Math.max(0, spareToCatchUp(needed, ArraySlack.SNAPSHOT));
            if (fits) {
                setReserved(Math.max(
                        reserved.get(), ArraySlack.SNAPSHOT.addedTo(bytes) - ArraySlack.SNAPSHOT.addedTo(held.bytes)));
            }
            return fits;
        }

        public void release() {
            setReserved(0);
        }

        private long ownSpreadBytes() {
            return ArraySlack.GROWING.addedTo(held.bytes);
        }

        private void setReserved(long bytes) {
            reservedBytes.addAndGet(bytes - reserved.getAndSet(bytes));
        }

        /** The most that the partition may hold now, given the nodes that it is on. */
        public Amount allowance(Collection<String> hosts) {
            Amount most = grownBy(spare(), 1);
            for (String host : hosts) {
                Spare heard = heardFrom(host, warnings);
                if (heard != null) {
                    // Other leaders have the same news, and do not see what this one takes.
                    most = most.least(grownBy(heard, TIMES_FREE));
                }
            }
            return most;
        }

        /** One of a derived partition's nodes on which it may not grow by so much, or null. */
        public @Nullable String hostWithoutRoom(Collection<String> hosts, long moreBytes, int priority) {
            if (!fits(moreBytes, budget.roomForDerived(priority), floorBytes())) {
                return links.self();
            }
            for (String host : hosts) {
                Spare heard = heardFrom(host, warnings);
                if (heard != null && !fits(moreBytes, heard.derivedBytes, heard.floorBytes)) {
                    return host;
                }
            }
            return null;
        }

        private boolean fits(long moreBytes, long freeBytes, long floorBytes) {
            return held.bytes <= floorBytes || (moreBytes <= freeBytes && held.bytes <= TIMES_FREE * freeBytes);
        }

        /** The heap that the partition must fit before these nodes take its snapshot, if any of them is waiting for that. */
        public OptionalLong bytesToArriveAt(Collection<String> hosts) {
            return spillRequests.isEmpty()
                    ? OptionalLong.empty()
                    : hosts.stream()
                            .flatMap(node -> Stream.ofNullable(heardFrom(node, spillRequests)))
                            .mapToLong(spare -> spare.free.bytes)
                            .min();
        }

        /** An equal part of what is free on the fullest of the nodes that the partition is on. */
        public long shareOfFreeBytes(Collection<String> hosts) {
            return sparesOf(hosts).mapToLong(spare -> spare.free.bytes).min().orElseThrow()
                    / Math.max(1, accounts.get());
        }

        private Amount grownBy(Spare spare, int takers) {
            Amount free = spare.free;
            return new Amount(held.bytes + free.bytes / takers, held.keyBytes + free.keyBytes / takers)
                    .least(new Amount(TIMES_FREE * free.bytes, TIMES_FREE * free.keyBytes))
                    .atLeast(spare.floorBytes);
        }
    }

    /** What one partition's cached blocks may take now. */
    public long mostCachedBytes() {
        return budget.room(HeapBudget.Use.READINGS) / CACHE_PARTS;
    }

    /**
     * How much one step of a split may carry through this node and these. All their children may take one at once, in
     * half of what is free. It is never nothing, since a child's own seconds cannot close until its imports are in.
     */
    public long mostImportBytes(Collection<String> hosts) {
        long children = Math.max(
                1,
                control.map().startedStreams().stream()
                        .mapToLong(stream -> childrenOn(hosts, stream))
                        .sum());
        return sparesOf(hosts)
                .mapToLong(spare -> spare.floorBytes + spare.free.bytes / 2 / children)
                .map(bytes -> Math.ceilDiv(bytes, IMPORT_COPIES))
                .min()
                .orElseThrow();
    }

    /** Those that may be importing, to or from one of these nodes. */
    private static long childrenOn(Collection<String> nodes, StreamEntry stream) {
        Map<Integer, Boolean> isThere = stream.partitions().stream()
                .collect(Collectors.toMap(
                        PartitionEntry::number,
                        entry -> !Collections.disjoint(nodes, entry.placement().hosts())));
        return stream.partitions().stream()
                .filter(child -> child.parent() != null
                        && isThere.containsKey(child.parent().number()))
                .filter(child -> isThere.getOrDefault(child.number(), false)
                        || isThere.getOrDefault(
                                Objects.requireNonNull(child.parent()).number(), false))
                .count();
    }

    /** This node's, and those of the hosts that are running short. */
    private Stream<Spare> sparesOf(Collection<String> hosts) {
        return warnings.isEmpty()
                ? Stream.of(spare())
                : Stream.concat(
                        Stream.of(spare()),
                        hosts.stream().flatMap(host -> Stream.ofNullable(heardFrom(host, warnings))));
    }

    private @Nullable Spare heardFrom(String host, Map<String, Heard> news) {
        Heard heard = news.get(host);
        return heard != null && heard.untilMs > nowMs() ? heard.spare : null;
    }

    private Spare spare() {
        return new Spare(
                new Amount(budget.room(HeapBudget.Use.READINGS), Math.max(0, mostKeyBytes() - keyBytes.get())),
                derivedBytes,
                floorBytes());
    }

    private long floorBytes() {
        return (long) (FLOOR_SHARE * budget.limitBytes()) / Math.max(1, accounts.get());
    }

    /** What the keys of all partitions may take, as a {@link Amount} counts them. */
    public long mostKeyBytes() {
        return (long) (KEYS_SHARE * budget.limitBytes());
    }

    private void tick() {
        peakBytes = Math.max(budget.usedBytes(HeapBudget.Use.READINGS), (long) (peakBytes * PEAK_KEPT_A_TICK));
        budget.keepForReadings(peakBytes + peakBytes / 2);
        derivedBytes = budget.roomForDerived(Integer.MAX_VALUE);
        warnIfShort();
        links.platform().mainLoop().schedule(TICK_MS, this::tick);
    }

    private void warnIfShort() {
        Spare spare = spare();
        Amount free = spare.free;
        if (free.bytes < budget.mostForIngest() / 2
                || free.keyBytes < mostKeyBytes() / 2
                || spare.derivedBytes < budget.usedBytes(HeapBudget.Use.DERIVED)) {
            tellNeighbours(WARN, spare);
        }
        if (nowMs() < wantsSpillsUntilMs) {
            tellNeighbours(SPILL, spare);
        }
    }

    private void tellNeighbours(Method<Warning, Boolean> news, Spare spare) {
        Warning warning = new Warning(links.self(), spare);
        control.map().startedStreams().stream()
                .flatMap(stream -> stream.partitions().stream())
                .map(partition -> partition.placement().hosts())
                .filter(hosts -> hosts.contains(links.self()))
                .flatMap(Collection::stream)
                .distinct()
                .filter(node -> !node.equals(links.self()) && links.peers().reachable(node))
                .forEach(node -> links.platform()
                        .mainLoop()
                        .when(links.rpc().call(node, news, warning), _ -> {}, Async::expected));
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
