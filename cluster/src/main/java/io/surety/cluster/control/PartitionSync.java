package io.surety.cluster.control;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.catalog.ControlState;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Codec;
import io.surety.cluster.net.Leaders;
import io.surety.cluster.net.Links;
import io.surety.cluster.net.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Has every partition of a stream judge by a version of the control state. Used on the main loop. */
public final class PartitionSync {
    /** A node itself calls at most this many partitions for each of its children in a tree. */
    private static final int CALLS_PER_FAN_OUT = 4;

    private static final long RELAYING_MS = 2 * ControlView.PATIENCE_MS;
    private static final long ROUND_GAP_MS = 100;
    private static final Codec<List<Integer>> NUMBERS =
            new Codec<Integer>((out, number) -> out.putVarint(number), in -> in.getCount(Integer.MAX_VALUE)).list();

    /** Asked of every node: it syncs the partitions that it is first in line for, and names those that are done. */
    private static final Method<Order, List<Integer>> SYNC_OWN = new Method<>(
            "sync-own",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, order) ->
                            NUMBERS.write(out.putVarint(order.streamId).putVarint(order.version), order.partitions),
                    in -> new Order(in.getVarint(), in.getVarint(), NUMBERS.read(in))),
            NUMBERS);

    private record Order(long streamId, long version, List<Integer> partitions) {}

    private final Links links;
    private final Loop loop;

    public PartitionSync(Links links, ControlView control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        links.rpc()
                .serve(
                        SYNC_OWN,
                        order -> Async.then(loop, control.reached(order.version), state -> syncOwn(state, order)));
    }

    public CompletableFuture<ControlState> sync(ControlState state, long streamId) {
        return state.startedStream(streamId)
                .map(started -> {
                    // One that ended below the floor has nothing left to judge, and may be deleted at any moment.
                    List<PartitionEntry> judging = started.entry().partitions().stream()
                            .filter(partition ->
                                    partition.through() > started.blocks().floor())
                            .toList();
                    return sync(state, started.entry(), judging, nowMs() + RELAYING_MS);
                })
                .orElseGet(() -> CompletableFuture.completedFuture(state));
    }

    private CompletableFuture<ControlState> sync(
            ControlState state, StreamEntry stream, List<PartitionEntry> left, long deadlineMs) {
        int fewEnough = CALLS_PER_FAN_OUT * links.peers().fanOut();
        if (left.size() <= fewEnough || links.peers().size() <= fewEnough) {
            return Async.all(
                            loop,
                            left.stream()
                                    .map(partition -> call(stream, partition, state.version()))
                                    .toList())
                    .thenApply(_ -> state);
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
            Set<Integer> done = replies.values().stream().flatMap(List::stream).collect(Collectors.toSet());
            List<PartitionEntry> rest = left.stream()
                    .filter(partition -> !done.contains(partition.number()))
                    .toList();
            return rest.size() <= fewEnough
                    ? sync(state, stream, rest, deadlineMs)
                    : Async.then(loop, gap, _ -> sync(state, stream, rest, deadlineMs));
        });
    }

    private CompletableFuture<List<Integer>> syncOwn(ControlState state, Order order) {
        Set<Integer> wanted = Set.copyOf(order.partitions);
        List<CompletableFuture<List<Integer>>> own = new ArrayList<>();
        state.map().stream(order.streamId)
                .ifPresent(stream -> stream.partitions().stream()
                        .filter(partition -> wanted.contains(partition.number()) && isFirstInLine(partition))
                        .forEach(partition -> own.add(Async.orElse(
                                call(stream, partition, order.version).thenApply(_ -> List.of(partition.number())),
                                List.of()))));
        return Async.all(loop, own)
                .thenApply(done -> done.stream().flatMap(List::stream).toList());
    }

    private boolean isFirstInLine(PartitionEntry partition) {
        return partition.placement().replicas().stream()
                .filter(links.peers()::reachable)
                .limit(1)
                .anyMatch(links.self()::equals);
    }

    private CompletableFuture<Leaders.Reply<Boolean>> call(StreamEntry stream, PartitionEntry partition, long version) {
        return links.leaders()
                .call(
                        stream.groupOf(partition.number()),
                        partition.placement().replicas(),
                        ControlView.PATIENCE_MS,
                        PartitionOrders.SYNC,
                        version);
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
