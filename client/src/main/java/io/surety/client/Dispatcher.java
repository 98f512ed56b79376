package io.surety.client;

import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps one stream's batches moving and its route fresh. Owned by the client's loop. */
final class Dispatcher {
    private static final long ROUTINE_REFRESH_NS = Duration.ofSeconds(1).toNanos();
    private static final long URGENT_REFRESH_NS = Duration.ofMillis(100).toNanos();

    private final String stream;
    private final long streamId;
    private final Outbox outbox;
    private final Nodes nodes;
    private final List<Lane> lanes;
    private long refreshedNs;

    Dispatcher(String stream, StreamRoute route, Outbox outbox, Nodes nodes, ClientOptions options) {
        this.stream = stream;
        this.streamId = route.id();
        this.outbox = outbox;
        this.nodes = nodes;
        this.lanes = IntStream.range(0, route.partitionCount())
                .mapToObj(partition -> new Lane(route, partition, outbox, nodes, options))
                .toList();
        nodes.learn(route.nodes());
    }

    void dispatch() {
        boolean busy = false;
        NodeLink slow = null;
        for (Lane lane : lanes) {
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
        lanes.forEach(lane -> lane.failAll(failure));
    }

    private void refreshRoute(@Nullable NodeLink avoided) {
        refreshedNs = nodes.nowNs();
        NodeLink node = nodes.best(avoided);
        if (node == null) {
            return;
        }
        node.request(new Message.FindRoute(stream), reply -> {
            // If the stream is gone or replaced, the replies to its batches will say so.
            if (reply instanceof Message.Route(StreamRoute route)
                    && route.id() == streamId
                    && route.partitionCount() == lanes.size()) {
                nodes.learn(route.nodes());
                for (int partition = 0; partition < lanes.size(); partition++) {
                    lanes.get(partition).follow(route.leaders().get(partition));
                }
            }
        });
    }
}
