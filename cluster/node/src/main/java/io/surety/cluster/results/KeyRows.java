package io.surety.cluster.results;

import io.surety.cluster.services.NodeServices;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Defects;
import io.surety.mesh.Method;
import io.surety.operators.rows.ItemShare;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.KeyedPlan;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads one key's part of a partition's stored rows. The replica picks it out, so no other row is sent or kept. */
final class KeyRows {
    private static final int READ_BYTES = 256 << 10;
    /** A request holds its worker for about this long. */
    private static final long STEP_MS = 3;

    private static final long PATIENCE_MS = 300;

    private record Request(FeedId rows, HashRange share, long after) {}

    /** The reader must rest for so long, at the pace of the replica's node, and then ask again if it was put off. */
    private record Reply(Span span, long restMs, boolean putOff) {}

    private static final Method<Request, Reply> READ = new Method<>(
            "past.key-rows",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) ->
                            request.share.write(request.rows.write(out)).putSigned(request.after),
                    in -> new Request(FeedId.read(in), HashRange.read(in), in.getSigned())),
            new Codec<>(
                    (out, reply) -> {
                        reply.span.write(out);
                        out.putVarint(reply.restMs).putBoolean(reply.putOff);
                    },
                    in -> new Reply(Span.read(in), in.getCount(Integer.MAX_VALUE), in.getBoolean())));

    private KeyRows() {}

    static void serve(NodeServices services) {
        services.links()
                .rpc()
                .serve(
                        READ,
                        request -> services.feeds()
                                .inHistoryOf(
                                        request.rows,
                                        feed -> feed.whenPast(
                                                request.after, held -> pick(services, feed, request, held))));
    }

    /** At least one slide past {@code after}, which some replica is known to hold; or none, if even this part of it is large. */
    static CompletableFuture<Span> read(NodeServices services, Loop loop, FeedId rows, HashRange share, long after) {
        return Async.then(
                loop,
                services.links()
                        .rpc()
                        .askAny(services.control().replicas(rows), PATIENCE_MS, READ, new Request(rows, share, after)),
                answer -> Async.then(
                        loop,
                        Async.after(loop, answer.value().restMs, answer.value()),
                        reply -> reply.putOff
                                ? read(services, loop, rows, share, after)
                                : CompletableFuture.completedFuture(reply.span)));
    }

    private static Reply pick(NodeServices services, Feed feed, Request request, long held) {
        long putOffMs = services.pace().restBeforeReading(true);
        if (putOffMs > 0) {
            return new Reply(Span.empty(request.after, request.after), putOffMs, true);
        }
        KeyedPlan plan = services.control()
                .map()
                .task(request.rows.owner())
                .filter(task -> task.plan().rowsCanBeShared())
                .map(task -> task.plan().keyed())
                .orElseThrow(() -> SuretyException.unavailable("the task of " + request.rows + " is not known here"));
        Platform platform = services.links().platform();
        Span[] picked = new Span[1];
        long nanos = platform.cpu()
                .timeNanos(
                        () -> picked[0] = Defects.containRead(
                                platform,
                                request.rows,
                                () -> pick(
                                        platform.clock(),
                                        feed,
                                        new ItemShare(plan, request.share),
                                        request.after,
                                        held)),
                        false);
        return new Reply(
                Feed.withoutLargeValues(picked[0]), services.pace().restAfterReading(nanos / 1e6, true), false);
    }

    private static Span pick(Clock clock, Feed feed, ItemShare share, long after, long held) {
        long endMs = clock.monotonicMs() + STEP_MS;
        List<Span.Item> items = new ArrayList<>();
        long through = after;
        long bytes = 0;
        do {
            Span stored = feed.log().read(through, held, READ_BYTES);
            for (Span.Item item : stored.items()) {
                items.add(new Span.Item(item.slide(), share.cut(item.value())));
                bytes += items.getLast().value().length;
            }
            through = stored.through();
        } while (through < held && bytes < READ_BYTES && clock.monotonicMs() < endMs);
        return new Span(after, through, items);
    }
}
