package io.surety.client;

import io.surety.protocol.HashRange;
import io.surety.protocol.ScopedId;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.wire.Message;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps one stream's batches moving and its route fresh. Owned by the client's loop. */
final class Dispatcher {
    private static final long ROUTINE_REFRESH_NS = Duration.ofSeconds(1).toNanos();
    private static final long URGENT_REFRESH_NS = Duration.ofMillis(100).toNanos();

    /** A small batch costs a node as much as thousands of rows. So where it leads more partitions than this, each is sent fewer. */
    private static final int BATCHES_A_TICK_AND_NODE = 6;

    private static final int MOST_TICKS_A_BATCH = 6;

    private final String stream;
    private final long streamId;
    private final Outbox outbox;
    private final LearnedIds ids;
    private final Horizon horizon;
    private final Nodes nodes;
    private final Notices notices;
    private final ClientOptions options;
    /** By partition number: those of the route, and earlier ones until they have drained. */
    private final Map<Integer, Lane> lanes = new TreeMap<>();

    /** Those with work to do. A sender that keeps to a range of keys uses few of a large stream's lanes. */
    private final Set<Lane> active = new LinkedHashSet<>();

    private Map<Integer, HashRange> routed = Map.of();
    private long refreshedNs;
    /** In real time, as notices lapse in it. */
    private long noticedNs;
    /** The node that was last asked for the route, until it has given one. */
    private @Nullable NodeLink asked;

    Dispatcher(String stream, StreamRoute route, Outbox outbox, Horizon horizon, Nodes nodes, ClientOptions options) {
        this.stream = stream;
        this.streamId = route.id();
        this.outbox = outbox;
        this.ids = new LearnedIds(
                route.schema(),
                Math.min(options.maxPendingBytes(), Runtime.getRuntime().maxMemory() / 16));
        this.horizon = horizon;
        this.nodes = nodes;
        this.notices = new Notices(streamId, outbox, horizon, nodes);
        this.options = options;
        follow(route);
    }

    void dispatch() {
        NodeLink slow = null;
        outbox.takeStirred().stream().map(lanes::get).filter(Objects::nonNull).forEach(lane -> {
            lane.stir();
            active.add(lane);
        });
        active.removeIf(lane -> !lane.onlyAwaitsTick() && lane.drained());
        for (Lane lane : active) {
            lane.dispatch();
            slow = slow == null ? lane.slowNode() : slow;
        }
        sayIfSenderLags();
        notices.tellProgress();
        // A node that is cut off from its peers still answers pings. Only the others can tell that it no longer leads.
        // An idle writer asks too, or it would know none of the nodes once they had all been replaced.
        boolean urgent = slow != null || horizon.awaited();
        if (horizon.unrequested() || nodes.nowNs() - refreshedNs >= (urgent ? URGENT_REFRESH_NS : ROUTINE_REFRESH_NS)) {
            refreshRoute(slow);
        }
    }

    /** One slow partition can fill the room. The program's readings then wait for all, while the other lanes look idle. */
    private void sayIfSenderLags() {
        if (nodes.host().nowNs() - noticedNs >= Notices.INTERVAL_NS && outbox.senderLagNs() >= Notices.HELD_UP_NS) {
            noticedNs = nodes.host().nowNs();
            notices.heldUp(nodes.best(List.of()), Message.Waiting.EVERY_PARTITION, outbox.unansweredSlides());
        }
    }

    boolean finished() {
        return outbox.finished();
    }

    void abort(SuretyException failure) {
        outbox.close();
        failAll(failure);
    }

    void failAll(SuretyException failure) {
        lanes.values().forEach(lane -> lane.failAll(failure));
    }

    private void refreshRoute(@Nullable NodeLink avoided) {
        refreshedNs = nodes.nowNs();
        NodeLink node = avoided == null && asked != null
                ? nodes.after(asked)
                : nodes.best(avoided == null ? List.of() : List.of(avoided));
        if (node == null) {
            return;
        }
        asked = node;
        long request = horizon.beginRequest();
        boolean awaited = horizon.awaited();
        node.request(new Message.FindRoute(stream, awaited), reply -> {
            // If the stream is gone or replaced, the replies to its batches will say so.
            if (reply instanceof Message.Route(StreamRoute route, Sighting clock) && nodes.follow(node, route)) {
                asked = null;
                if (ScopedId.local(route.id()) == ScopedId.local(streamId) && !nodes.lostClusterOf(streamId)) {
                    horizon.answer(request, awaited, clock, route.schema().aheadMs());
                    horizon.noteRemember(route.schema().rememberMs());
                    ids.follow(route.schema());
                    follow(route);
                }
            }
            if (awaited) {
                horizon.fail(request);
                active.forEach(Lane::dispatch);
            }
        });
    }

    private void follow(StreamRoute route) {
        notices.followLateness(route.schema().latenessMs());
        // Partitions never merge, so its node is behind, or the cluster has gone back. Either route gets a row to its
        // partition, but turning back while sends wait would let a later one overtake them.
        if (route.partitionCount() < routed.size()
                && options.batchesInFlight() == 1
                && !lanes.values().stream().allMatch(Lane::drained)) {
            return;
        }
        Map<Integer, HashRange> ranges = route.partitions().stream()
                .collect(Collectors.toMap(StreamRoute.Target::number, StreamRoute.Target::keys));
        if (!ranges.equals(routed)) {
            routed = ranges;
            outbox.reroute(route);
        }
        lanes.entrySet()
                .removeIf(lane -> !lane.getValue().keys().equals(ranges.get(lane.getKey()))
                        && lane.getValue().drained());
        for (StreamRoute.Target target : route.partitions()) {
            if (!lanes.containsKey(target.number())) {
                Lane lane = new Lane(streamId, target, outbox, ids, horizon, nodes, notices, options);
                lane.succeed(lanes.values());
                lanes.put(target.number(), lane);
            }
            Lane current = Objects.requireNonNull(lanes.get(target.number()));
            current.setTicksABatch(Math.min(
                    MOST_TICKS_A_BATCH,
                    Math.ceilDiv(
                            route.partitionCount(),
                            BATCHES_A_TICK_AND_NODE * Math.max(1, route.nodes().size()))));
            current.follow(target.leader());
        }
    }
}
