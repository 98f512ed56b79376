package io.surety.cluster.root;

import io.surety.api.ClusterStatus;
import io.surety.cluster.services.RangeCalls;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.Boundaries;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.placement.BoundaryMoves;
import io.surety.control.controller.ControlReplica;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.operators.counts.BucketLoad;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Measures the value ranges' load as each slide closes, and moves their boundaries: at once if they are far off, and
 * otherwise when two looks in a row call for it. Its commits also keep the boundaries settled ahead of the clock. Runs on
 * the control group's leader.
 */
final class RangeBalancer {
    private static final long PERIOD_MS = 1_000;
    /** How long after a whole second it looks, so that the owners have the slide that closed then. */
    private static final long PHASE_MS = 250;

    private static final long PATIENCE_MS = 200;

    private final Links links;
    private final ControlReplica control;
    private final Loop loop;
    private Set<Long> dueAtLastLook = Set.of();
    private List<ControlCalls.RangeLoad> loads = List.of();
    private boolean committing;
    private boolean stopped;

    /** For each range, what those of its owners that answered have said. */
    private record Look(StreamEntry stream, CountsEntry counts, List<SortedMap<String, RangeCalls.Load>> ranges) {}

    RangeBalancer(Links links, ControlReplica control) {
        this.links = links;
        this.control = control;
        this.loop = control.loop();
        loop.execute(() -> {
            // Owners may have been waiting since the last leader.
            commit(_ -> {});
            look();
        });
    }

    List<ControlCalls.RangeLoad> loads() {
        return loads;
    }

    void stop() {
        stopped = true;
    }

    private void look() {
        if (stopped) {
            return;
        }
        loop.schedule(untilNextLookMs(), this::look);
        ClusterMap map = control.state().map();
        List<CompletableFuture<Look>> looks = new ArrayList<>();
        for (StreamEntry stream : map.startedStreams()) {
            stream.counts().stream()
                    .filter(counts -> counts.standing() == Standing.SETTLED && Boundaries.canBeSkewed(map, counts))
                    .forEach(counts -> looks.add(lookAt(stream, counts)));
        }
        loop.when(Async.all(loop, looks), this::act);
    }

    /** From half a period to one and a half, so that a timer which fires early does not look twice. */
    private long untilNextLookMs() {
        long nowMs = links.clock().nowMs();
        return nowMs == ClusterClock.UNKNOWN
                ? PERIOD_MS
                : PERIOD_MS / 2 + Math.floorMod(PHASE_MS - PERIOD_MS / 2 - nowMs, PERIOD_MS);
    }

    private CompletableFuture<Look> lookAt(StreamEntry stream, CountsEntry counts) {
        Look look = new Look(stream, counts, new ArrayList<>());
        List<CompletableFuture<Boolean>> answered = new ArrayList<>();
        for (int range = 0; range < counts.ranges().size(); range++) {
            SortedMap<String, RangeCalls.Load> owners = new TreeMap<>();
            look.ranges.add(owners);
            for (String node : counts.ranges().get(range).placement().replicas()) {
                CompletableFuture<RangeCalls.Load> asked = Async.within(
                        loop,
                        PATIENCE_MS,
                        node,
                        links.rpc().call(node, RangeCalls.LOAD, FeedId.counts(counts.id(), range)));
                answered.add(Async.orElse(Async.map(loop, asked, load -> owners.put(node, load) == null), false));
            }
        }
        return Async.all(loop, answered).thenApply(_ -> look);
    }

    private void act(List<Look> looks) {
        ClusterMap map = control.state().map();
        Set<Long> due = new TreeSet<>();
        List<Consumer<Draft>> moves = new ArrayList<>();
        List<ControlCalls.RangeLoad> seen = new ArrayList<>();
        for (Look look : looks) {
            long id = look.counts.id();
            if (Boundaries.canMove(map, look.stream)) {
                Optional<BucketLoad> lasting = loadOf(look, RangeCalls.Load::buckets)
                        .filter(load -> BoundaryMoves.isDue(map, look.counts, load));
                lasting.ifPresent(_ -> due.add(id));
                loadOf(look, RangeCalls.Load::newest)
                        .filter(load -> BoundaryMoves.isUrgent(look.counts, load))
                        .or(() -> lasting.filter(_ -> dueAtLastLook.contains(id)))
                        .ifPresent(load -> moves.add(draft -> BoundaryMoves.move(draft, look.stream.id(), id, load)));
            }
            for (int range = 0; range < look.ranges.size(); range++) {
                seen.add(new ControlCalls.RangeLoad(id, range, statusOf(look.ranges.get(range))));
            }
        }
        dueAtLastLook = due;
        loads = seen;
        commit(draft -> moves.forEach(move -> move.accept(draft)));
    }

    /** Empty unless every range has measured slides with the newest boundaries, which also spaces the moves. */
    private static Optional<BucketLoad> loadOf(
            Look look, Function<RangeCalls.Load, List<RangeCalls.BucketCost>> costs) {
        long[] ns = new long[ValueRange.BUCKETS];
        for (SortedMap<String, RangeCalls.Load> owners : look.ranges) {
            Optional<RangeCalls.Load> load = fullest(owners);
            if (load.isEmpty() || load.get().through() - RangeCalls.Load.SLIDES < look.counts.movedAfter()) {
                return Optional.empty();
            }
            costs.apply(load.get()).forEach(bucket -> ns[bucket.bucket()] += bucket.ns());
        }
        return Optional.of(new BucketLoad(ns));
    }

    /** An owner that has just started, or has copied its slides, has measured less than its peers. */
    private static Optional<RangeCalls.Load> fullest(SortedMap<String, RangeCalls.Load> owners) {
        return owners.values().stream()
                .max(Comparator.comparingLong(RangeCalls.Load::through)
                        .thenComparingLong(RangeCalls.Load::estimatedNs));
    }

    private static ClusterStatus.RangeLoad statusOf(SortedMap<String, RangeCalls.Load> owners) {
        SortedMap<String, Long> cpuUs = new TreeMap<>();
        owners.forEach((node, load) -> cpuUs.put(node, load.cpuNs() / 1000));
        return new ClusterStatus.RangeLoad(
                fullest(owners).map(RangeCalls.Load::estimatedNs).orElse(0L) / RangeCalls.Load.SLIDES, cpuUs);
    }

    private void commit(Consumer<Draft> change) {
        ClusterMap map = control.state().map();
        if (!stopped
                && !committing
                && map.startedStreams().stream().anyMatch(stream -> Boundaries.canMove(map, stream))) {
            committing = true;
            Async.when(loop, control.edit(change), _ -> committing = false, _ -> committing = false);
        }
    }
}
