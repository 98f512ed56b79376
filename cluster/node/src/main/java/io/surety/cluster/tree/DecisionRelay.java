package io.surety.cluster.tree;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.view.ControlView;
import io.surety.dataflow.feed.Decisions;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedReader;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.protocol.Routing;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries globals and headers down the tree. At each node, equal reads become one read from the combiner above. */
public final class DecisionRelay {
    /** How long after a slide's close its globals have normally come, even in a large cluster. */
    private static final long GLOBALS_DUE_MS = 80;

    /** What is wanted, by way of at most {@code relays} more nodes. That falls at each hop, so no read waits for itself. */
    private record Read(FeedId feed, long after, long through, long patienceMs, int relays) {}

    /** {@code hash} picks the path. */
    private record Request(Read read, long hash) {}

    private static final Method<Request, Decisions> RELAY = new Method<>(
            "tree.decisions",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> request.read
                            .feed
                            .write(out)
                            .putSigned(request.read.after)
                            .putSigned(request.read.through)
                            .putVarint(request.read.patienceMs)
                            .putVarint(request.read.relays)
                            .putVarint(request.hash),
                    in -> new Request(
                            new Read(
                                    FeedId.read(in),
                                    in.getSigned(),
                                    in.getSigned(),
                                    in.getVarint(),
                                    in.getCount(Integer.MAX_VALUE)),
                            in.getVarint())),
            Decisions.CODEC);

    private final Links links;
    private final ControlView control;
    private final FeedReader reader;
    private final CombiningTree tree;
    private final Loop loop;
    private final SharedCalls<Read, Decisions> reads;

    public DecisionRelay(Links links, ControlView control, FeedReader reader, CombiningTree tree) {
        this.links = links;
        this.control = control;
        this.reader = reader;
        this.tree = tree;
        this.loop = links.platform().mainLoop();
        this.reads = new SharedCalls<>(loop);
        links.rpc().serve(RELAY, this::share);
    }

    /** A task's globals past a slide, for the partition of a hash. Any loop may call. */
    public CompletableFuture<Span> readForPartition(long taskId, long after, long hash) {
        return start(
                new Read(
                        FeedId.globals(taskId),
                        after,
                        Long.MAX_VALUE,
                        FeedReader.PATIENCE_FOR_NEW_MS,
                        Integer.MAX_VALUE),
                hash);
    }

    /**
     * A task's globals or headers past a slide. Any loop may call. A relay costs a hop, so none is used until the nodes are
     * more than the control group can answer by itself.
     */
    public CompletableFuture<Span> readForSubscriber(FeedId feed, long after, long patienceMs) {
        int relays = control.map().nodes().size() > tree.fanIn() * tree.fanIn() / 4 ? Integer.MAX_VALUE : 0;
        return start(new Read(feed, after, Long.MAX_VALUE, patienceMs, relays), Routing.hashOf(links.self()));
    }

    private CompletableFuture<Span> start(Read read, long hash) {
        return Async.call(loop, () -> share(new Request(read, hash))).thenApply(Decisions::span);
    }

    private CompletableFuture<Decisions> share(Request request) {
        return reads.join(request.read, () -> {
            CompletableFuture<Decisions> fetched = fetch(request.read, request.hash);
            loop.when(fetched, read -> control.decisionsRead().note(request.read.feed, read), _ -> {});
            return fetched;
        });
    }

    private CompletableFuture<Decisions> fetch(Read read, long hash) {
        ClusterMap map = control.map();
        var stream = map.task(read.feed.owner()).flatMap(task -> map.stream(task.streamId()));
        List<Branch> path = read.relays == 0
                ? List.of()
                : stream.map(found -> tree.pathTo(found, hash)).orElse(List.of());
        int level = Math.min(read.relays, path.size()) - 1;
        long patienceMs = stream.map(found ->
                        Math.min(read.patienceMs, control.patienceMs(found.id(), read.after + 1, GLOBALS_DUE_MS)))
                .orElse(read.patienceMs);
        if (level < 0) {
            return reader.readDecisions(read.feed, read.after, read.through, patienceMs);
        }
        Request upward = new Request(new Read(read.feed, read.after, read.through, read.patienceMs, level), hash);
        List<String> relays = map.replicasOf(
                FeedId.blocks(stream.orElseThrow().id(), path.get(level).middle()));
        return links.rpc().askAnyOrSelf(relays, patienceMs, RELAY, upward);
    }
}
