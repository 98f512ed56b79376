package io.surety.cluster.tree;

import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.control.ControlView;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.feed.FeedReader;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Codec;
import io.surety.cluster.net.Links;
import io.surety.cluster.net.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries globals down the tree. At each node, equal reads become one read from the combiner above. */
public final class GlobalsRelay {
    /** What is wanted, by way of at most {@code relays} more nodes. That falls at each hop, so no read waits for itself. */
    private record Read(long taskId, long after, long through, int relays) {}

    /** {@code hash} picks the path. */
    private record Request(Read read, long hash) {}

    private static final Method<Request, Span> RELAY = new Method<>(
            "tree.globals",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> out.putVarint(request.read.taskId)
                            .putSigned(request.read.after)
                            .putSigned(request.read.through)
                            .putVarint(request.read.relays)
                            .putVarint(request.hash),
                    in -> new Request(
                            new Read(in.getVarint(), in.getSigned(), in.getSigned(), in.getCount(Integer.MAX_VALUE)),
                            in.getVarint())),
            Codec.SPAN);

    private final Links links;
    private final ControlView control;
    private final FeedReader reader;
    private final CombiningTree tree;
    private final Loop loop;
    private final SharedCalls<Read, Span> reads;

    public GlobalsRelay(Links links, ControlView control, FeedReader reader, CombiningTree tree) {
        this.links = links;
        this.control = control;
        this.reader = reader;
        this.tree = tree;
        this.loop = links.platform().mainLoop();
        this.reads = new SharedCalls<>(loop);
        links.rpc().serve(RELAY, this::share);
    }

    /** A task's globals in (after, through], at least one slide of them, for the partition of a hash. Any loop may call. */
    public CompletableFuture<Span> read(long taskId, long after, long through, long hash) {
        return Async.call(loop, () -> share(new Request(new Read(taskId, after, through, Integer.MAX_VALUE), hash)));
    }

    private CompletableFuture<Span> share(Request request) {
        return reads.join(request.read, () -> fetch(request.read, request.hash));
    }

    private CompletableFuture<Span> fetch(Read read, long hash) {
        ClusterMap map = control.map();
        var stream = map.task(read.taskId).flatMap(task -> map.stream(task.streamId()));
        List<Branch> path = stream.map(found -> tree.pathTo(found, hash)).orElse(List.of());
        int level = Math.min(read.relays, path.size()) - 1;
        if (level < 0) {
            return reader.read(FeedId.globals(read.taskId), read.after, read.through, FeedReader.PATIENCE_FOR_NEW_MS);
        }
        Request upward = new Request(new Read(read.taskId, read.after, read.through, level), hash);
        List<String> relays =
                map.replicasOf(FeedId.rows(read.taskId, path.get(level).middle()));
        return links.rpc().askAnyOrSelf(relays, FeedReader.PATIENCE_FOR_NEW_MS, RELAY, upward);
    }
}
