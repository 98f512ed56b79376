package io.surety.client;

import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.keys.KnownKeys;
import io.surety.protocol.keys.RunPacker;
import io.surety.protocol.wire.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Keeps one stream's batches moving and its route fresh. Owned by the client's loop. */
final class Dispatcher {
    private static final long ROUTINE_REFRESH_NS = Duration.ofSeconds(1).toNanos();
    private static final long URGENT_REFRESH_NS = Duration.ofMillis(100).toNanos();

    /** A writer's key ids may take this share of the heap. */
    private static final long MAX_KEY_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private final String stream;
    private final long streamId;
    private final Outbox outbox;
    private final Nodes nodes;
    private final ClientOptions options;
    private final RunPacker packer;
    /** By partition number: those of the route, and earlier ones until they have drained. */
    private final Map<Integer, Lane> lanes = new TreeMap<>();

    /** Those with work to do. A sender that keeps to a range of keys uses few of a large stream's lanes. */
    private final Set<Lane> active = new LinkedHashSet<>();

    private List<Integer> routed = List.of();
    private long refreshedNs;

    Dispatcher(String stream, StreamRoute route, Outbox outbox, Nodes nodes, ClientOptions options) {
        this.stream = stream;
        this.streamId = route.id();
        this.outbox = outbox;
        this.nodes = nodes;
        this.options = options;
        packer = new RunPacker(route.schema());
        follow(route);
    }

    void dispatch() {
        boolean busy = false;
        NodeLink slow = null;
        outbox.takeStirred().stream().map(lanes::get).filter(Objects::nonNull).forEach(active::add);
        active.removeIf(Lane::drained);
        for (Lane lane : active) {
            lane.dispatch();
            busy |= lane.busy();
            slow = slow == null ? lane.slowNode() : slow;
        }
        // A node that is cut off from its peers still answers pings. Only the others can tell that it no longer leads.
        if (busy && nodes.nowNs() - refreshedNs >= (slow == null ? ROUTINE_REFRESH_NS : URGENT_REFRESH_NS)) {
            refreshRoute(slow);
        }
    }

    boolean finished() {
        return outbox.finished();
    }

    void abort(SuretyException failure) {
        outbox.close();
        lanes.values().forEach(lane -> lane.failAll(failure));
    }

    private KnownKeys newKeys(StreamRoute route) {
        return new KnownKeys(
                route.schema(),
                packer,
                ThreadLocalRandom.current().nextLong(),
                () -> lanes.values().stream().mapToLong(Lane::keyBytes).sum() < MAX_KEY_BYTES);
    }

    private void refreshRoute(@Nullable NodeLink avoided) {
        refreshedNs = nodes.nowNs();
        NodeLink node = nodes.best(avoided);
        if (node == null) {
            return;
        }
        long sentMs = System.currentTimeMillis();
        node.request(new Message.FindRoute(stream), reply -> {
            // If the stream is gone or replaced, the replies to its batches will say so.
            if (reply instanceof Message.Route(StreamRoute route, long arrivedMs) && route.id() == streamId) {
                nodes.aim().observe(sentMs, arrivedMs);
                follow(route);
            }
        });
    }

    private void follow(StreamRoute route) {
        nodes.learn(route.nodes());
        List<Integer> numbers =
                route.partitions().stream().map(StreamRoute.Target::number).toList();
        if (!numbers.equals(routed)) {
            routed = numbers;
            outbox.reroute(route);
        }
        Set<Integer> current = new HashSet<>(numbers);
        lanes.entrySet()
                .removeIf(lane ->
                        !current.contains(lane.getKey()) && lane.getValue().drained());
        for (StreamRoute.Target target : route.partitions()) {
            lanes.computeIfAbsent(
                            target.number(), _ -> new Lane(streamId, target, outbox, nodes, options, newKeys(route)))
                    .follow(target.leader());
        }
    }
}
