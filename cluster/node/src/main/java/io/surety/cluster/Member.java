package io.surety.cluster;

import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import io.surety.api.Refusals;
import io.surety.api.StreamsView;
import io.surety.cluster.gateway.ClientRequests;
import io.surety.cluster.gateway.StatusReport;
import io.surety.cluster.gateway.WebhookProgress;
import io.surety.cluster.hosting.ReplicaHealth;
import io.surety.cluster.hosting.Replicas;
import io.surety.cluster.results.Gathers;
import io.surety.cluster.root.Roots;
import io.surety.cluster.services.FanIn;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionHeap;
import io.surety.cluster.sessions.Inquests;
import io.surety.cluster.tree.CombiningTree;
import io.surety.control.ControlCalls;
import io.surety.control.NodeReport;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.controller.ControlReplica;
import io.surety.control.history.Witness;
import io.surety.control.view.ControlView;
import io.surety.control.view.Upgrades;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.host.CrossCheck;
import io.surety.dataflow.host.Guards;
import io.surety.dataflow.host.Lacks;
import io.surety.dataflow.host.OperatorHeap;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.LoadMeter;
import io.surety.mesh.Async;
import io.surety.mesh.Formation;
import io.surety.mesh.Links;
import io.surety.mesh.Messenger;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.HoldUp;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Replanner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of a node that exist once it knows its cluster. Used on the main loop. */
final class Member {
    /** For about this long after its start, the just-in-time compiler takes one of a node's cores. */
    private static final long COMPILING_MS = 25_000;

    /** One that took long to catch up has yet to compile its live work, and to fill its heap. */
    private static final long SETTLING_MS = 15_000;

    private static final long WARM_UP_POLL_MS = 250;
    private static final long CATCH_UP_POLL_MS = 500;

    private final Formation formation;
    private final NodeAddress address;
    private final Replanner replanner;
    private final NodeServices services;
    private final Replicas replicas;
    private final Gathers gathers;
    private final Witness witness;
    private final ClientRequests requests;
    private final WebhookProgress webhookProgress;
    private final Upgrades upgrades;
    private @Nullable ControlReplica controlReplica;
    private long standbyVersion = -1;
    private boolean sweptDisk;
    private boolean warm;
    private boolean hasCaughtUp;
    private boolean leaving;
    private long settledAtMs;

    Member(Platform platform, Messenger messenger, Formation formation, NodeSettings settings, Refusals refusals) {
        this.formation = formation;
        this.address = messenger.self();
        this.replanner = settings.replanner();
        Links links = Links.open(platform, messenger, formation, settings);
        ControlView control = new ControlView(links, formation);
        BackgroundPace pace =
                new BackgroundPace(platform.clock(), platform.cpu().cores());
        FeedStore feeds = new FeedStore(links, control, settings.fileSizes().feeds(), pace);
        FanIn fanIn = new FanIn(links, control, feeds.reader(), new CombiningTree(settings.fanIn()));
        this.services = new NodeServices(
                links,
                control,
                feeds,
                fanIn,
                pace,
                new LoadMeter(platform, pace),
                new PartitionHeap(links, control),
                new OperatorHeap(platform),
                new Guards(platform),
                new Lacks(),
                new CrossCheck(links, control, pace, after -> control.edit(ControlCalls.DIFFERED, after)));
        this.requests = new ClientRequests(services);
        this.webhookProgress = new WebhookProgress(services);
        this.upgrades = new Upgrades(links, control);
        this.replicas = new Replicas(
                services, new Inquests(services, (stream, batch) -> requests.ingest(stream, 0, batch, null)));
        this.witness = new Witness(links, refusals, () -> formation.identity().nodes());
        links.rpc().serve(NodeReport.ASK, ceilingNear -> {
            pace.setCeilingNear(ceilingNear);
            return NodeReport.make(
                    platform,
                    witness.report(),
                    warm,
                    control.joining()::noted,
                    services.guards().causes(),
                    services.lacks().byOwner(),
                    replicas.health().load(controlReplica),
                    // A child takes over only once its feeds are forced nearly as far as its parent's.
                    () -> feeds.secure(control.map().streams().stream()
                            .flatMap(stream -> stream.partitions().stream())
                            .anyMatch(PartitionEntry::pending)));
        });
        control.onChange(() -> {
            refusals.keepDeleted(control.map().history().deletedNames().keySet());
            refusals.setStreams(
                    control.map().streams().stream().collect(Collectors.toMap(StreamEntry::id, StreamEntry::name)));
        });
        control.onChange(this::followController);
        this.gathers = Gathers.host(services);
        formation.onChange(_ -> placeControlReplica());
        placeControlReplica();
        control.start(this::placeControlReplica);
        links.consensus().setLull(pace::isLull);
        links.consensus().setWarm(false);
        platform.mainLoop().schedule(COMPILING_MS, this::warmUp);
    }

    NodeServices services() {
        return services;
    }

    Upgrades upgrades() {
        return upgrades;
    }

    WebhookProgress webhookProgress() {
        return webhookProgress;
    }

    CompletableFuture<Void> shortenLogs() {
        return replicas.shortenLogs();
    }

    /** Ends its part in its groups, and takes none in any that is made from now on. */
    CompletableFuture<Boolean> leave() {
        leaving = true;
        return links().consensus().leave().thenCombine(control().joining().leave(), (_, _) -> true);
    }

    /** Refuses unless this node may save and serve. */
    ClientRequests requests() {
        services.links().peers().requireMajority();
        return joinedRequests();
    }

    private ClientRequests joinedRequests() {
        String obstacle = services.control().waitingFor();
        if (obstacle != null) {
            throw SuretyException.unavailable("node " + address.id() + " is " + obstacle);
        }
        return requests;
    }

    /** Taken even while this node is cut off, since it may lead, and close seconds, as soon as the others are back. */
    CompletableFuture<Void> senderWaits(long streamId, int partition, List<Long> slides, HoldUp holdUp) {
        return joinedRequests().senderWaits(streamId, partition, slides, holdUp);
    }

    /** Refuses as {@link #requests} does. */
    NodeServices servingWith() {
        var _ = requests();
        return services;
    }

    /** Safe on any thread. */
    StreamsView streams() {
        return requests.streams();
    }

    Links links() {
        return services.links();
    }

    ControlView control() {
        return services.control();
    }

    CompletableFuture<ClusterStatus> status() {
        Set<String> harmless = ConcurrentHashMap.newKeySet();
        if (hasCaughtUp) {
            // Readings need no controller, and a slow one would fail every node at once.
            harmless.add(StatusReport.NO_CONTROLLER);
        }
        return StatusReport.of(services, address, formation.identity(), waitingFor(harmless::add), harmless);
    }

    /** A node that is loading its windows has no core to spare, so it leads, and is asked first, only afterwards. */
    private void warmUp() {
        Loop loop = services.links().platform().mainLoop();
        loop.when(waitingFor(_ -> {}), reasons -> {
            if (reasons.isEmpty() && nowMs() >= settledAtMs) {
                warm = true;
                services.links().consensus().setWarm(true);
            } else {
                loop.schedule(WARM_UP_POLL_MS, this::warmUp);
            }
        });
    }

    /** It asks twice, since a replica that has only just been placed has yet to find what it lacks. */
    private void awaitCatchUp(boolean wasWhole) {
        Loop loop = services.links().platform().mainLoop();
        loop.when(waitingFor(_ -> {}), reasons -> {
            if (reasons.isEmpty() && wasWhole) {
                hasCaughtUp = true;
                services.partitionHeap().caughtUp();
                loop.when(
                        services.feeds().secure(true), _ -> control().joining().caughtUp());
            } else {
                settledAtMs = nowMs() + SETTLING_MS;
                loop.schedule(CATCH_UP_POLL_MS, () -> awaitCatchUp(reasons.isEmpty()));
            }
        });
    }

    private long nowMs() {
        return services.links().platform().clock().monotonicMs();
    }

    private CompletableFuture<List<String>> waitingFor(Consumer<String> onHarmless) {
        Loop loop = services.links().platform().mainLoop();
        List<CompletableFuture<List<String>>> parts = new ArrayList<>();
        parts.add(CompletableFuture.completedFuture(
                Stream.of(services.control().waitingFor(), services.control().votingWaitsFor())
                        .filter(Objects::nonNull)
                        .toList()));
        ControlReplica replica = controlReplica;
        if (replica != null && !services.control().map().control().inTransitAt(address.id())) {
            parts.add(ReplicaHealth.ask(loop, "the control group", replica.loop(), replica::waitingFor));
        }
        parts.addAll(replicas.health().waitingFor(hasCaughtUp, onHarmless));
        List<String> ofGathers = gathers.shortages();
        ofGathers.forEach(onHarmless);
        parts.add(CompletableFuture.completedFuture(ofGathers));
        return Async.all(loop, parts)
                .thenApply(all -> all.stream().flatMap(List::stream).distinct().toList());
    }

    private void followController() {
        ControlState state = services.control().state();
        placeControlReplica();
        if (!leaving) {
            replicas.update(state);
        }
        services.links()
                .consensus()
                .setCold(state.map().nodes().stream()
                        .filter(node -> state.attendance().cold().contains(node.id()))
                        .sorted(Comparator.comparingLong(NodeAddress::generation))
                        .map(NodeAddress::id)
                        .toList());
        if (state.map().version() != standbyVersion) {
            standbyVersion = state.map().version();
            services.links().peers().setStandby(state.map().partnersOf(address.id()));
        }
        if (!sweptDisk && !leaving) {
            sweptDisk = true;
            sweep();
            awaitCatchUp(false);
        }
    }

    /** Deletes what was deleted, or moved away, while this node was down. */
    private void sweep() {
        ControlView control = services.control();
        services.links().consensus().deleteUnopened();
        services.links().platform().controlLoop().execute(() -> {
            ClusterMap map = control.map();
            services.feeds()
                    .deleteAllBut(map.feeds().stream()
                            .filter(feed -> map.hostsOf(feed).contains(address.id()))
                            .toList());
        });
    }

    /**
     * Only the newest list that this node has heard of counts. Were it to open a replica whenever one was asked for, a node
     * that had missed the group's move could raise a second group among its former hosts.
     */
    private void placeControlReplica() {
        boolean wanted = services.control().controllers().contains(address.id());
        if (wanted && controlReplica == null && services.control().mayHostControl()) {
            controlReplica = new ControlReplica(
                    services.links(),
                    // Deciding is brief and on every result's path, so it must not queue behind the operators.
                    services.meter().ordered(services.links().platform().controlLoop()),
                    formation.identity(),
                    services.feeds(),
                    services.pace(),
                    services.control(),
                    replica -> new Roots(services, replica, replanner, witness.absences()));
        } else if (!wanted && controlReplica != null && services.control().joined()) {
            controlReplica.delete();
            controlReplica = null;
        }
    }
}
