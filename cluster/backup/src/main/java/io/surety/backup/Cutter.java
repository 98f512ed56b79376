package io.surety.backup;

import io.surety.control.ControlSnapshot;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.KeptEntry;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.Roster;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.requests.Queries;
import io.surety.control.view.ControlView;
import io.surety.control.view.PartitionSync;
import io.surety.mesh.Async;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes a {@link Cut} without stopping the cluster. Each snapshot follows those of what is made from it: derived
 * streams go first, or they could hold a result that is then decided again. Then comes the control group, and last the
 * readings. Whether they also agree with it, and with each other, is checked afterwards. Used on the main loop.
 */
public record Cutter(Links links, ControlView control, long clusterId) {
    private static final long PATIENCE_MS = 3_000;
    private static final Placement NOWHERE = Placement.on(List.of());

    /** Pins the history too. If it fails as unavailable, another try may succeed. */
    public CompletableFuture<Cut> cut(long backupId) {
        return Async.then(
                loop(),
                Async.then(loop(), control.refresh().thenApply(Queries::without), this::reachPartitions),
                _ -> pinAndCut(backupId));
    }

    /** A new pin stops every manual clock, so none is taken for a cut that would only wait for a node. */
    private CompletableFuture<List<Long>> reachPartitions(ControlState state) {
        if (state.attendance().downSince().isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        PartitionSync partitions = new PartitionSync(links);
        return Async.all(
                loop(),
                state.map().startedStreams().stream()
                        .map(stream -> partitions.sync(state, stream.id()))
                        .toList());
    }

    private CompletableFuture<Cut> pinAndCut(long backupId) {
        return Async.then(
                loop(),
                Async.then(loop(), control.ask(ControlSnapshot.PIN, backupId, PATIENCE_MS), control::reached)
                        .thenApply(Queries::without),
                pinned -> Async.then(
                        loop(),
                        capturePartitions(pinned.map(), true, new Cut.Order(backupId, pinned.version())),
                        derived -> cutAfter(backupId, pinned, derived)));
    }

    private CompletableFuture<Cut> cutAfter(long backupId, ControlState pinned, List<Cut.OfPartition> derived) {
        return Async.then(loop(), control.ask(ControlSnapshot.TAKE, true, PATIENCE_MS), snapshot -> {
            ControlState state = snapshot.state();
            requireSameStreams(state, pinned);
            Backups.Pin pin = state.map()
                    .backups()
                    .pin(backupId)
                    .filter(found ->
                            found.floors().keySet().containsAll(state.marks().keySet()))
                    .orElseThrow(() -> disturbed("the streams, the tasks or the controller changed"));
            Cut.Order order = new Cut.Order(backupId, state.version());
            CompletableFuture<List<Cut.OfKept>> kept = captureKept(state.map(), order);
            CompletableFuture<Cut> cut = Async.then(
                    loop(),
                    capturePartitions(state.map(), false, order)
                            .thenApply(sources -> Stream.concat(derived.stream(), sources.stream())
                                    .toList()),
                    partitions ->
                            kept.thenApply(found -> new Cut(clusterId, pin.sinceMs(), snapshot, partitions, found)));
            return Async.then(
                    loop(),
                    cut,
                    whole -> Async.map(loop(), control.refresh(), later -> {
                        requireSameStreams(state, later);
                        return whole;
                    }));
        });
    }

    private CompletableFuture<List<Cut.OfKept>> captureKept(ClusterMap map, Cut.Order order) {
        return Async.all(
                loop(),
                Optional.ofNullable(map.kept()).stream()
                        .map(kept -> ask(KeptEntry.NAME, kept.placement(), Cut.KEPT, order))
                        .toList());
    }

    /** A stream follows those that are derived from it, or it might still have a slide open that they had taken in. */
    private CompletableFuture<List<Cut.OfPartition>> capturePartitions(
            ClusterMap map, boolean ofDerived, Cut.Order order) {
        NavigableMap<Integer, List<StreamEntry>> byDepth = map.startedStreams().stream()
                .filter(stream -> stream.derived() == ofDerived)
                .collect(Collectors.groupingBy(
                        stream -> new Graph(map).streamsBehind(stream).size(), TreeMap::new, Collectors.toList()));
        List<CompletableFuture<List<Cut.OfPartition>>> captures = new ArrayList<>();
        for (List<StreamEntry> streams : byDepth.descendingMap().values()) {
            CompletableFuture<?> derived = Async.all(loop(), List.copyOf(captures));
            streams.forEach(stream -> captures.add(Async.then(loop(), derived, _ -> capture(stream, order))));
        }
        return Async.all(loop(), captures)
                .thenApply(streams -> streams.stream().flatMap(List::stream).toList());
    }

    /** A parent follows its children, or it might still have a slide open that they had imported. */
    private CompletableFuture<List<Cut.OfPartition>> capture(StreamEntry stream, Cut.Order order) {
        Map<Integer, CompletableFuture<Cut.OfPartition>> byNumber = new TreeMap<>();
        for (PartitionEntry partition : stream.partitions().reversed()) {
            List<CompletableFuture<Cut.OfPartition>> children = stream.childrenOf(partition.number()).stream()
                    .map(child -> Objects.requireNonNull(byNumber.get(child.number())))
                    .toList();
            byNumber.put(
                    partition.number(),
                    Async.then(
                            loop(),
                            Async.all(loop(), children),
                            _ -> ask(stream.groupOf(partition.number()), partition.placement(), Cut.PARTITION, order)));
        }
        return Async.map(loop(), Async.all(loop(), List.copyOf(byNumber.values())), captured -> {
            if (Cut.countsALoanTwice(captured)) {
                throw disturbed("the partitions of " + stream.name() + " shared out its max_rate");
            }
            return captured;
        });
    }

    /** A partition must not have heard of a clock, of terms or of a split that the control group's snapshot lacks. */
    private static void requireSameStreams(ControlState before, ControlState after) {
        for (StreamEntry stream : before.map().startedStreams()) {
            if (!after.map().stream(stream.id()).map(Cutter::unplaced).equals(Optional.of(unplaced(stream)))
                    || !Objects.equals(
                            before.clocks().get(stream.id()), after.clocks().get(stream.id()))) {
                throw disturbed("stream " + stream.name() + " changed");
            }
        }
    }

    /** No snapshot depends on where it is, or on who is enrolled. */
    private static StreamEntry unplaced(StreamEntry stream) {
        return stream.withRoster(Roster.EMPTY)
                .withLayout(
                        stream.partitions().stream()
                                .map(partition -> partition.withPlacement(NOWHERE))
                                .toList(),
                        List.of());
    }

    private <A> CompletableFuture<A> ask(
            String group, Placement placement, Method<Cut.Order, A> method, Cut.Order order) {
        return links.leaders()
                .call(group, placement.replicas(), PATIENCE_MS, method, order)
                .thenApply(Leaders.Reply::value);
    }

    private static SuretyException disturbed(String what) {
        return SuretyException.unavailable(what + " while the snapshots were being taken");
    }

    private Loop loop() {
        return links.platform().mainLoop();
    }
}
