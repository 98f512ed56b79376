package io.surety.control.view;

import io.surety.api.NodeAddress;
import io.surety.control.PartitionOrders;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Has every partition of a stream judge by a version of the control state. Used on the main loop. */
public final class PartitionSync {
    /** A node itself calls at most this many partitions for each of its children in a tree. */
    private static final int CALLS_PER_FAN_OUT = 4;

    private static final long RELAYING_MS = 2 * ControlView.PATIENCE_MS;
    private static final long ROUND_GAP_MS = 100;
    private static final Codec<Integer> NUMBER =
            new Codec<>((out, number) -> out.putVarint(number), in -> in.getCount(Integer.MAX_VALUE));
    private static final Codec<List<Integer>> NUMBERS = NUMBER.list();

    /** Asked of every node: it syncs the partitions that it is first in line for, and passes on the replies of those that are done. */
    private static final Method<Order, SortedMap<Integer, Long>> SYNC_OWN = new Method<>(
            "sync-own",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, order) ->
                            NUMBERS.write(out.putVarint(order.streamId).putVarint(order.version), order.partitions),
                    in -> new Order(in.getVarint(), in.getVarint(), NUMBERS.read(in))),
            NUMBER.mapTo(Codec.LONG));

    private record Order(long streamId, long version, List<Integer> partitions) {}

    private final Links links;
    private final Loop loop;

    public PartitionSync(Links links) {
        this.links = links;
        this.loop = links.platform().mainLoop();
    }

    /** Lets other nodes pass their orders through this one. */
    public void serve(ControlView control) {
        links.rpc()
                .serve(
                        SYNC_OWN,
                        order -> Async.then(loop, control.reached(order.version), state -> syncOwn(state, order)));
    }

    /** Completes with the newest slide that any partition may have judged by an earlier version. */
    public CompletableFuture<Long> sync(ControlState state, long streamId) {
        return state.startedStream(streamId)
                .map(started -> {
                    // One that ended below the floor has nothing left to judge, and may be deleted at any moment.
                    List<PartitionEntry> judging = started.entry().partitions().stream()
                            .filter(partition ->
                                    partition.through() > started.blocks().floor())
                            .toList();
                    return sync(
                            state, started.entry(), judging, started.blocks().floor(), nowMs() + RELAYING_MS);
                })
                .orElseGet(() -> CompletableFuture.completedFuture(Long.MIN_VALUE));
    }

    private CompletableFuture<Long> sync(
            ControlState state, StreamEntry stream, List<PartitionEntry> left, long inUse, long deadlineMs) {
        int fewEnough = CALLS_PER_FAN_OUT * links.peers().fanOut();
        if (left.size() <= fewEnough || links.peers().size() <= fewEnough) {
            return Async.all(
                            loop,
                            left.stream()
                                    .map(partition -> call(stream, partition, state.version()))
                                    .toList())
                    .thenApply(slides -> slides.stream().reduce(inUse, Math::max));
        }
        if (nowMs() >= deadlineMs) {
            return Async.unavailable(left.size() + " partitions of " + stream.name() + " do not answer");
        }
        Order order = new Order(
                stream.id(),
                state.version(),
                left.stream().map(PartitionEntry::number).toList());
        List<String> nodes = state.map().nodes().stream().map(NodeAddress::id).toList();
        CompletableFuture<Boolean> gap = Async.delay(loop, ROUND_GAP_MS);
        return Async.then(loop, links.relay().askAll(nodes, ControlView.PATIENCE_MS, SYNC_OWN, order), replies -> {
            Map<Integer, Long> done = merge(replies.values());
            long newest = done.values().stream().reduce(inUse, Math::max);
            List<PartitionEntry> rest = left.stream()
                    .filter(partition -> !done.containsKey(partition.number()))
                    .toList();
            return rest.size() <= fewEnough
                    ? sync(state, stream, rest, newest, deadlineMs)
                    : Async.then(loop, gap, _ -> sync(state, stream, rest, newest, deadlineMs));
        });
    }

    private CompletableFuture<SortedMap<Integer, Long>> syncOwn(ControlState state, Order order) {
        Set<Integer> wanted = Set.copyOf(order.partitions);
        List<CompletableFuture<Map<Integer, Long>>> own = new ArrayList<>();
        state.map().stream(order.streamId)
                .ifPresent(stream -> stream.partitions().stream()
                        .filter(partition -> wanted.contains(partition.number()) && isFirstInLine(partition))
                        .forEach(partition -> own.add(Async.orElse(
                                call(stream, partition, order.version)
                                        .thenApply(slide -> Map.of(partition.number(), slide)),
                                Map.of()))));
        return Async.all(loop, own).thenApply(PartitionSync::merge);
    }

    private static NavigableMap<Integer, Long> merge(Collection<? extends Map<Integer, Long>> parts) {
        NavigableMap<Integer, Long> all = new TreeMap<>();
        parts.forEach(all::putAll);
        return all;
    }

    private boolean isFirstInLine(PartitionEntry partition) {
        return partition.placement().replicas().stream()
                .filter(links.peers()::reachable)
                .limit(1)
                .anyMatch(links.self()::equals);
    }

    private CompletableFuture<Long> call(StreamEntry stream, PartitionEntry partition, long version) {
        return links.leaders()
                .call(
                        stream.groupOf(partition.number()),
                        partition.placement().replicas(),
                        ControlView.PATIENCE_MS,
                        PartitionOrders.SYNC,
                        version)
                .thenApply(Leaders.Reply::value);
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
