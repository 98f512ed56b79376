package io.surety.cluster.tree;

import io.surety.control.catalog.PartitionEntry;
import io.surety.control.view.ControlView;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/**
 * One question that is put to many partitions: what follows a slide in your rows of a task? A {@link Poller} asks a
 * whole branch in one request. This is the combiner's side, which passes each partition's answer on unchanged.
 */
public final class PartitionPoll<T> {
    /** How long answers wait for the rest of their branch. */
    private static final long STRAGGLER_PATIENCE_MS = 40;

    private static final int FULL_REPLY_BYTES = 2 << 20;

    /** Whose rows are asked about, up to which slide, and how long a replica may be silent before the next is asked. */
    public record Topic(long taskId, long limit, long patienceMs) {}

    /** The question to one partition. */
    public record Ask(int partition, long after) {}

    /** The answer to the ask at an index of the request. */
    record Part<T>(int index, T value) {}

    private record Request(Topic topic, List<Ask> asks) {}

    private record Call(Topic topic, Ask ask) {}

    private static final Codec<List<Ask>> ASKS = new Codec<Ask>(
                    (out, ask) -> out.putVarint(ask.partition).putSigned(ask.after),
                    in -> new Ask(in.getCount(Integer.MAX_VALUE), in.getSigned()))
            .list();
    private static final Codec<Request> REQUEST = new Codec<>(
            (out, request) -> ASKS.write(
                    out.putVarint(request.topic.taskId)
                            .putSigned(request.topic.limit)
                            .putVarint(request.topic.patienceMs),
                    request.asks),
            in -> new Request(new Topic(in.getVarint(), in.getSigned(), in.getVarint()), ASKS.read(in)));

    private final Links links;
    private final ControlView control;
    private final CombiningTree tree;
    private final Loop loop;
    private final Method<Request, List<Part<T>>> method;
    private final ToIntFunction<T> bytesOf;
    private final BiFunction<Topic, Ask, CompletableFuture<T>> askPartition;
    private final SharedCalls<Call, T> calls;

    /** A question's name between nodes, its answers' form and size, and how one partition is asked, from any loop. */
    public record Question<T>(
            String name,
            Codec<T> codec,
            ToIntFunction<T> bytesOf,
            BiFunction<Topic, Ask, CompletableFuture<T>> askPartition) {}

    public PartitionPoll(Links links, ControlView control, CombiningTree tree, Question<T> question) {
        this.links = links;
        this.control = control;
        this.tree = tree;
        this.loop = links.platform().mainLoop();
        this.bytesOf = question.bytesOf;
        this.askPartition = question.askPartition;
        this.calls = new SharedCalls<>(loop);
        Codec<Part<T>> parts = new Codec<>(
                (out, part) -> question.codec.write(out.putVarint(part.index), part.value),
                in -> new Part<>(in.getCount(Integer.MAX_VALUE), question.codec.read(in)));
        this.method = new Method<>(question.name, Network.Lane.URGENT, REQUEST, parts.list());
        links.rpc().serve(method, request -> new Gathering(request).start());
    }

    /** A poller for use on the given loop. */
    public Poller<T> poller(Loop own, Topic topic) {
        return new Poller<>(
                own, tree, ask -> askPartition.apply(topic, ask), (branch, asks) -> askCombiner(topic, branch, asks));
    }

    /** Should a branch's combiners all be lost, this node stands in for them. */
    private CompletableFuture<List<Part<T>>> askCombiner(Topic topic, Branch branch, List<Ask> asks) {
        Request request = new Request(topic, asks);
        List<String> hosts = control.replicas(FeedId.rows(topic.taskId, branch.middle()));
        int first = topic.patienceMs == 0 ? Math.min(CombiningTree.COMBINERS_AT_WORK, hosts.size()) : hosts.size();
        var asked = Async.recover(
                loop,
                links.rpc().askAny(hosts.subList(0, first), topic.patienceMs, method, request),
                _ -> links.rpc().askAny(hosts.subList(first, hosts.size()), 0, method, request));
        return links.rpc().orSelf(asked, hosts, method, request);
    }

    /**
     * One request at a combiner. It replies once those that were furthest behind have all answered, since the asker can
     * then go on. Otherwise it replies soon after the first answer, or at last with none.
     */
    private final class Gathering {
        private final Request request;
        private final long oldest;
        private final List<Part<T>> parts = new ArrayList<>();
        private final CompletableFuture<List<Part<T>>> reply = new CompletableFuture<>();
        private final Poller<T> poller;
        private Loop.Timer deadline = () -> {};
        private long awaited;
        private long bytes;

        Gathering(Request request) {
            this.request = request;
            this.oldest = request.asks.stream().mapToLong(Ask::after).min().orElseThrow();
            this.awaited =
                    request.asks.stream().filter(ask -> ask.after == oldest).count();
            Topic topic = request.topic;
            // A request repeats what an earlier one left unanswered, and those calls are still under way.
            this.poller = new Poller<>(
                    loop,
                    tree,
                    ask -> calls.join(new Call(topic, ask), () -> askPartition.apply(topic, ask)),
                    (branch, asks) -> askCombiner(topic, branch, asks));
        }

        CompletableFuture<List<Part<T>>> start() {
            poller.follow(request.asks.stream()
                    .map(Ask::partition)
                    .distinct()
                    .map(this::entryOf)
                    .toList());
            replyWithin(Feed.WAIT_MS);
            for (int index = 0; index < request.asks.size(); index++) {
                int asked = index;
                Async.insist(
                        loop,
                        () -> !reply.isDone(),
                        () -> poller.ask(request.asks.get(asked)),
                        value -> take(new Part<>(asked, value)));
            }
            return reply;
        }

        private PartitionEntry entryOf(int partition) {
            return control.map()
                    .partitionOf(FeedId.rows(request.topic.taskId, partition))
                    .orElseThrow(() -> SuretyException.unavailable("partition " + partition + " is not known here"));
        }

        private void take(Part<T> part) {
            parts.add(part);
            bytes += bytesOf.applyAsInt(part.value);
            awaited -= request.asks.get(part.index).after == oldest ? 1 : 0;
            if (bytes >= FULL_REPLY_BYTES) {
                finish();
            } else if (awaited == 0) {
                // Answers that have come with this one still go along.
                loop.execute(this::finish);
            } else if (parts.size() == 1) {
                replyWithin(STRAGGLER_PATIENCE_MS);
            }
        }

        private void replyWithin(long delayMs) {
            deadline.cancel();
            deadline = loop.schedule(delayMs, this::finish);
        }

        private void finish() {
            deadline.cancel();
            reply.complete(List.copyOf(parts));
        }
    }
}
