package io.surety.stages.tree;

import io.surety.control.ControlView;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedReader;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.mesh.Patience;
import io.surety.mesh.Rpc;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Timings;
import io.surety.protocol.Routing;
import io.surety.storage.Span;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries globals and headers down the tree. At each node, equal reads become one read from the combiner above. */
public final class DecisionRelay {
    /** What is wanted, by way of at most {@code relays} more nodes. That falls at each hop, so no read waits for itself. */
    private record Read(FeedId feed, long after, long through, boolean eager, int relays) {
        Read by(int fewer) {
            return new Read(feed, after, through, eager, fewer);
        }
    }

    /** {@code hash} picks the path. */
    private record Request(Read read, long hash) {}

    private static final Method<Request, Offer> RELAY = new Method<>("tree.decisions", Network.Lane.URGENT) {};

    /** How long after a slide is due its decision may take, before a second node is asked for it. */
    private static final long USUAL_DELAY_MS = 50;

    private final Links links;
    private final ControlView control;
    private final FeedReader reader;
    private final CombiningTree tree;
    private final Loop loop;
    private final SharedCalls<Read, Offer> reads;

    public DecisionRelay(Links links, ControlView control, FeedReader reader, CombiningTree tree) {
        this.links = links;
        this.control = control;
        this.reader = reader;
        this.tree = tree;
        this.loop = links.platform().mainLoop();
        this.reads = new SharedCalls<>(loop);
        links.rpc().serve(RELAY, this::share);
    }

    /**
     * A task's globals in (after, through], at least one slide of them, for the partition of a hash. If {@code eager}, they
     * may be provisional. Any loop may call.
     */
    public CompletableFuture<Offer> readForPartition(long taskId, long after, long through, boolean eager, long hash) {
        return start(new Read(FeedId.globals(taskId), after, through, eager, Integer.MAX_VALUE), hash);
    }

    /** Whether provisional globals are those that were decided. Any loop may call. */
    public CompletableFuture<Boolean> confirm(long taskId, Span provisional, long hash) {
        return readForPartition(taskId, provisional.after(), provisional.through(), false, hash)
                .thenApply(decided -> Arrays.equals(
                        Offer.ASK.reply().encode(Offer.standing(decided.span())),
                        Offer.ASK.reply().encode(Offer.standing(provisional))));
    }

    /**
     * A task's globals or headers past a slide. Any loop may call. A relay costs a hop, so none is used until the nodes are
     * more than the control group can answer by itself.
     */
    public CompletableFuture<Span> readForSubscriber(FeedId feed, long after) {
        int relays = control.map().nodes().size() > tree.fanIn() * tree.fanIn() / 4 ? Integer.MAX_VALUE : 0;
        return start(new Read(feed, after, Long.MAX_VALUE, false, relays), Routing.hashOf(links.self()))
                .thenApply(Offer::span);
    }

    private CompletableFuture<Offer> start(Read read, long hash) {
        return Async.call(loop, () -> share(new Request(read, hash)));
    }

    private CompletableFuture<Offer> share(Request request) {
        return reads.join(request.read, () -> fetch(request.read, request.hash));
    }

    private CompletableFuture<Offer> fetch(Read read, long hash) {
        ClusterMap map = control.map();
        TaskEntry task = map.task(read.feed.owner()).orElse(null);
        if (task == null) {
            return Async.unavailable("task " + read.feed.owner() + " is not known here");
        }
        StreamEntry stream = map.stream(task.streamId()).orElseThrow();
        List<Branch> path = read.relays == 0 ? List.of() : tree.pathTo(stream, hash);
        int level = Math.min(read.relays, path.size()) - 1;
        Rpc rpc = links.rpc();
        Patience patience = new Patience(untilOverdueMs(stream, task, read.after + 1), Timings.PATIENCE_FOR_KNOWN_MS);
        if (level >= 0) {
            Request upward = new Request(read.by(level), hash);
            List<String> relays =
                    map.replicasOf(FeedId.blocks(stream.id(), path.get(level).middle()));
            return rpc.orSelf(rpc.askAny(relays, patience, RELAY, upward), relays, RELAY, upward);
        }
        return read.feed.kind() == FeedId.Kind.GLOBALS
                ? rpc.askAny(
                                map.replicasOf(read.feed),
                                patience,
                                Offer.ASK,
                                new Offer.Wanted(task.id(), read.after, read.through, read.eager))
                        .thenApply(Answer::value)
                : reader.read(read.feed, read.after, read.through, patience).thenApply(Offer::standing);
    }

    /** The node that is asked may be paused, or cut off from the controller, and still answer pings. */
    private long untilOverdueMs(StreamEntry stream, TaskEntry task, long slide) {
        long nowMs = links.clock().nowMs();
        if (!stream.definition().wallClock() || nowMs == ClusterClock.UNKNOWN) {
            return Timings.PATIENCE_FOR_NEW_MS;
        }
        long dueMs = slide * 1000
                + Math.min(
                        stream.timetable().latenessMs(slide),
                        task.contractAt(slide).contract().ceilingMs() * 3 / 4);
        return USUAL_DELAY_MS + Math.clamp(dueMs - nowMs, 0, Timings.PATIENCE_FOR_NEW_MS);
    }
}
