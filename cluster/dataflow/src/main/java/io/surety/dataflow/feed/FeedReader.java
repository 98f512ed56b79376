package io.surety.dataflow.feed;

import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.storage.Span;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Pulls feeds from whichever replica answers. A consumer names the slide that it has reached, so nothing can be taken
 * twice or out of order, and a slow consumer holds nothing up. Any loop may call.
 */
public final class FeedReader {
    /** For slides that may not exist yet: longer than the second between two of them. */
    public static final long PATIENCE_FOR_NEW_MS = 1_300;

    /** For slides that some replica is known to hold. */
    public static final long PATIENCE_FOR_KNOWN_MS = 40;

    /** Asks for (after, through], or as much of it as the replica has. */
    record Request(FeedId feed, long after, long through) {}

    static final Codec<Request> REQUEST = new Codec<>(
            (out, request) -> request.feed.write(out).putSigned(request.after).putSigned(request.through),
            in -> new Request(FeedId.read(in), in.getSigned(), in.getSigned()));
    static final Method<Request, Span> READ = new Method<>("feed.read", Network.Lane.URGENT, REQUEST, Codec.SPAN);
    static final Method<Request, Decisions> DECISIONS =
            new Method<>("feed.decisions", Network.Lane.URGENT, REQUEST, Decisions.CODEC);
    static final Method<Request, Boolean> LOADED =
            new Method<>("feed.loaded", Network.Lane.URGENT, REQUEST, Codec.BOOLEAN);

    private final Links links;
    private final FeedDirectory directory;

    FeedReader(Links links, FeedDirectory directory) {
        this.links = links;
        this.directory = directory;
    }

    /** At least one slide past {@code after}. Fails if no replica has one soon. */
    public CompletableFuture<Span> read(FeedId feed, long after, long through, long patienceMs) {
        return orInPieces(feed, readUnlessLarge(feed, after, through, patienceMs));
    }

    /** The same, but with no slide if the next value is too large for one message. */
    public CompletableFuture<Span> readUnlessLarge(FeedId feed, long after, long through, long patienceMs) {
        return links.rpc()
                .askAny(directory.replicas(feed), patienceMs, READ, new Request(feed, after, through))
                .thenApply(Answer::value);
    }

    /** Like {@link #read}, for globals or headers. A large value comes from the replica that named its origin. */
    public CompletableFuture<Decisions> readDecisions(FeedId feed, long after, long through, long patienceMs) {
        return links.rpc()
                .askAny(directory.replicas(feed), patienceMs, DECISIONS, new Request(feed, after, through))
                .thenCompose(answer -> {
                    Decisions read = answer.value();
                    return read.span().through() > read.span().after()
                            ? CompletableFuture.completedFuture(read)
                            : largeValueAfter(feed, read.span().after(), List.of(answer.node()))
                                    .thenApply(span -> new Decisions(span, read.origin()));
                });
    }

    /** The slides past {@code after}, from one node if they fit a message. */
    public CompletableFuture<Span> readFrom(String node, FeedId feed, long after) {
        return orInPieces(feed, links.rpc().call(node, READ, new Request(feed, after, Long.MAX_VALUE)));
    }

    /** Whether a node has loaded what it needs to make the slides past {@code after}. False if it does not answer. */
    public CompletableFuture<Boolean> isLoadedAt(String node, FeedId feed, long after) {
        return links.peers().reachable(node)
                ? Async.orElse(links.rpc().call(node, LOADED, new Request(feed, after, Long.MAX_VALUE)), false)
                : CompletableFuture.completedFuture(false);
    }

    /** At least one slide of history that no commit or result waits for, when a replica has time to spare. */
    public CompletableFuture<Span> readAtLeisure(FeedId feed, long after, long through) {
        return Copying.fetch(links, directory.hosts(feed), new Copying.First(new Request(feed, after, through), false));
    }

    /** Fetches the large value at which a read has stopped, if it has. */
    public CompletableFuture<Span> orInPieces(FeedId feed, CompletableFuture<Span> read) {
        return read.thenCompose(span ->
                span.through() > span.after() ? read : largeValueAfter(feed, span.after(), directory.replicas(feed)));
    }

    private CompletableFuture<Span> largeValueAfter(FeedId feed, long after, List<String> nodes) {
        return Copying.fetch(links, nodes, new Copying.First(new Request(feed, after, after + 1), true));
    }

    /** History that commits may be waiting for, or a few slides. It comes at once. */
    CompletableFuture<Span> copy(FeedId feed, List<String> otherHosts, long after, long through) {
        return Copying.fetch(
                links, sourcesOf(feed, otherHosts), new Copying.First(new Request(feed, after, through), true));
    }

    /** A piece of a long hole, which its sender paces. Each number begins at another sender. */
    CompletableFuture<Span> copyAtPace(FeedId feed, long after, long through, int number) {
        List<String> sources = links.rpc().nearestFirst(sourcesOf(feed, List.of()));
        Collections.rotate(sources, number);
        sources.sort(Comparator.comparing(node -> !links.peers().reachable(node)));
        return Copying.fetchInTurn(links, sources, new Copying.First(new Request(feed, after, through), false));
    }

    /** During a move, the extra host may have the only copy. */
    private List<String> sourcesOf(FeedId feed, List<String> otherHosts) {
        return Stream.of(directory.replicas(feed).reversed(), directory.hosts(feed), otherHosts)
                .flatMap(List::stream)
                .distinct()
                .filter(node -> !node.equals(links.self()))
                .toList();
    }
}
