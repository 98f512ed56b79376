package io.surety.cluster.hosting;

import io.surety.cluster.combine.Combiners;
import io.surety.cluster.kept.KeptHost;
import io.surety.cluster.partition.PartitionHost;
import io.surety.cluster.range.CatchUpTurns;
import io.surety.cluster.range.RangeHost;
import io.surety.cluster.services.Hosted;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.SideHost;
import io.surety.cluster.sessions.Inquests;
import io.surety.cluster.sessions.SessionsHost;
import io.surety.consensus.GroupSpec;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.SideGroup;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.LoadMeter;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Work;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts and deletes this node's replicas as the controller places them. Used on the main loop. */
public final class Replicas {
    /** A range's first turn opens its files, and no result can overtake that. So those of new tasks start a few at a time. */
    private static final int NEW_RANGES_AT_ONCE = 6;

    private static final long NEW_RANGES_GAP_MS = 25;

    private final NodeServices services;
    private final SortedMap<String, Hosted> hosted = new ConcurrentSkipListMap<>();
    private final Map<String, FeedId> feeds = new HashMap<>();
    /** The replicas that nothing relies on: those that are moving in or out, and those of one-off queries. */
    private final Set<String> inTransit = new HashSet<>();

    private final List<Placement> placements = new ArrayList<>();
    private final Map<String, PartLoop> unstarted = new HashMap<>();
    private final Map<String, AtomicReference<@Nullable ControlState>> untold = new HashMap<>();
    private final Set<String> knownSideGroups = new HashSet<>();
    private final Deque<Runnable> rangesToStart = new ArrayDeque<>();
    private final Inquests inquests;
    private final LoadMeter meter;
    private final Combiners combiners;
    private final ReplicaHealth health;
    private final CloseTimer closes;
    private final CatchUpTurns catchUps;

    private long placedVersion = -1;
    private boolean rangesWait;

    public Replicas(NodeServices services, Inquests inquests) {
        this.inquests = inquests;
        this.services = services;
        this.meter = services.meter();
        this.combiners = new Combiners(services, meter);
        this.health = new ReplicaHealth(services, meter, hosted, inTransit);
        this.catchUps = new CatchUpTurns(services.links().platform(), services.pace());
        this.closes = new CloseTimer(services.links(), services.pace());
        new ReplicaCalls(meter, services.feeds(), hosted).serve(services.links().rpc());
    }

    public void update(ControlState state) {
        if (state.map().version() != placedVersion) {
            placedVersion = state.map().version();
            meter.setPriorities(Ranking.of(state.map()));
            place(state.map());
            combiners.mapChanged();
            closes.follow(state.map());
        }
        Set<String> down = state.attendance().downSince().keySet();
        int computing = state.map().redundancy().computing();
        services.pace().setRestoring(placements.stream().anyMatch(placed -> placed.isRestoring(down, computing)));
        hosted.forEach((name, host) -> tell(name, host, state));
    }

    private void startMoreRanges() {
        rangesWait = false;
        ControlState state = services.control().state();
        if (state.map().version() == placedVersion) {
            startSomeRanges();
            List.copyOf(unstarted.keySet()).stream()
                    .sorted()
                    .forEach(name -> tell(name, Objects.requireNonNull(hosted.get(name)), state));
        }
    }

    private void startSomeRanges() {
        if (rangesWait) {
            return;
        }
        for (int started = 0; started < NEW_RANGES_AT_ONCE && !rangesToStart.isEmpty(); started++) {
            rangesToStart.remove().run();
        }
        if (!rangesToStart.isEmpty()) {
            rangesWait = true;
            services.links()
                    .platform()
                    .mainLoop()
                    .schedule(services.pace().outsideQuiet(NEW_RANGES_GAP_MS), this::startMoreRanges);
        }
    }

    /** A replica takes only the newest state, since clients can have hundreds committed in a second. */
    private void tell(String name, Hosted host, ControlState state) {
        AtomicReference<@Nullable ControlState> newest = untold.computeIfAbsent(name, _ -> new AtomicReference<>());
        if (newest.getAndSet(state) != null) {
            return;
        }
        Runnable update = () -> host.update(Objects.requireNonNull(newest.getAndSet(null)));
        PartLoop fresh = unstarted.remove(name);
        if (fresh != null) {
            // Nothing may touch its files before this, nor before the deletion of its last stay here.
            fresh.executeBeforeAll(update);
        } else {
            host.loop().execute(update);
        }
    }

    /** Spares the next start most of the partitions' replay. */
    public CompletableFuture<Void> shortenLogs() {
        return CompletableFuture.allOf(hosted.values().stream()
                .filter(PartitionHost.class::isInstance)
                .map(host -> ((PartitionHost) host).shortenLog())
                .toArray(CompletableFuture<?>[]::new));
    }

    public ReplicaHealth health() {
        return health;
    }

    private void place(ClusterMap map) {
        Set<String> unwanted = new TreeSet<>(hosted.keySet());
        inTransit.clear();
        placements.clear();
        rangesToStart.clear();
        for (StreamEntry stream : map.startedStreams()) {
            for (PartitionEntry partition : stream.partitions()) {
                FeedId blocks = FeedId.blocks(stream.id(), partition.number());
                long created = Math.max(
                        partition.version(),
                        Objects.requireNonNull(stream.start()).version());
                // A replica that this run has deleted has forgotten its votes, like one that restarted.
                boolean brandNew = services.control().newToThisRun(created) && !meter.hasHosted(blocks.toString());
                GroupSpec group = new GroupSpec(
                        stream.groupOf(partition.number()),
                        partition.placement().founders(),
                        brandNew,
                        partition.placement().replicas(),
                        // Whatever a derived stream has lost is made again, so an empty log does no harm.
                        () -> stream.derived() || services.control().predates(created));
                if (stream.oneOff()) {
                    inTransit.add(blocks.toString());
                }
                host(
                        new Work.Ingest(stream.id()),
                        blocks,
                        partition.placement(),
                        unwanted,
                        loop -> new PartitionHost(services, loop, stream, partition, group));
            }
            for (CountsEntry counts : stream.counts()) {
                for (int index = 0; index < counts.ranges().size(); index++) {
                    int range = index;
                    FeedId ring = FeedId.counts(counts.id(), range);
                    boolean settled = counts.standing() == Standing.SETTLED;
                    Runnable start = () -> host(
                            settled ? new Work.Ingest(stream.id()) : new Work.Counts(counts.id()),
                            ring,
                            counts.ranges().get(range).placement(),
                            unwanted,
                            loop -> new RangeHost(services, loop, catchUps, stream, counts, range));
                    if (!settled && isNewHere(ring, counts.ranges().get(range))) {
                        rangesToStart.add(start);
                    } else {
                        start.run();
                    }
                }
            }
        }
        startSomeRanges();
        map.sideGroups().forEach(group -> placeSideGroup(map, group, unwanted));
        for (String name : unwanted) {
            Hosted host = Objects.requireNonNull(hosted.remove(name));
            untold.remove(name);
            if (host instanceof PartitionHost partition) {
                partition.leaveGroup();
            } else if (host instanceof SideHost side) {
                side.leaveGroup();
            }
            FeedId feed = feeds.remove(name);
            if (feed != null && map.streamOf(feed).isEmpty()) {
                meter.forget(name);
            }
            host.loop().execute(host::delete);
        }
    }

    private boolean isNewHere(FeedId ring, CountsEntry.Range range) {
        Long made = range.version();
        return made != null
                && services.control().newToThisRun(made)
                && range.placement().hosts().contains(services.links().self())
                && !hosted.containsKey(ring.toString());
    }

    private void placeSideGroup(ClusterMap map, SideGroup group, Set<String> unwanted) {
        String self = services.links().self();
        if (group.placement().inTransitAt(self)) {
            inTransit.add(group.name());
        }
        boolean firstSight = knownSideGroups.add(group.name());
        boolean wanted = group.placement().hosts().contains(self);
        if (wanted && !unwanted.remove(group.name())) {
            boolean brandNew = firstSight && services.control().newToThisRun(group.version());
            hosted.put(
                    group.name(),
                    group.keepsMessages()
                            ? new KeptHost(services, group, brandNew)
                            : new SessionsHost(services, group, map.sessions(), brandNew, inquests));
        } else if (!wanted && firstSight && group.keepsMessages()) {
            KeptHost.deleteLeftovers(services.links().platform());
        }
    }

    private void host(
            Work own, FeedId id, Placement placement, Set<String> unwanted, Function<PartLoop, Hosted> start) {
        String name = id.toString();
        if (placement.inTransitAt(services.links().self())) {
            inTransit.add(name);
        }
        if (!placement.hosts().contains(services.links().self())) {
            return;
        }
        placements.add(placement);
        if (!unwanted.remove(name)) {
            String prefix = id.family() + "-";
            List<String> alike = hosted.tailMap(prefix).keySet().stream()
                    .takeWhile(other -> other.startsWith(prefix))
                    .toList();
            PartLoop loop = meter.loopOf(name, own, alike);
            hosted.put(name, start.apply(loop));
            unstarted.put(name, loop);
            feeds.put(name, id);
        }
    }
}
