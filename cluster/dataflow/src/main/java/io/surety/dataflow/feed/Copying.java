package io.surety.dataflow.feed;

import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Both ends of copying history from a peer. One slide's value can be larger than any message, so it may come in pieces. */
final class Copying {
    /** Some slides, or if {@code valueBytes} is positive, one slide with only the start of its value. */
    record Start(Span span, int valueBytes) {}

    /** @param awaited whether a commit or a result may be waiting for it, so that it must not be held back */
    record First(FeedReader.Request slides, boolean awaited) {}

    record Rest(FeedId feed, long slide, int offset, boolean awaited) {}

    static final Method<First, Start> FIRST = new Method<>(
            "feed.copy",
            Network.Lane.BULK,
            new Codec<>((out, first) -> FeedReader.REQUEST.write(out.putBoolean(first.awaited), first.slides), in -> {
                boolean awaited = in.getBoolean();
                return new First(FeedReader.REQUEST.read(in), awaited);
            }),
            new Codec<>(
                    (out, start) -> {
                        start.span.write(out);
                        out.putVarint(start.valueBytes);
                    },
                    in -> new Start(Span.read(in), in.getCount(Integer.MAX_VALUE))));
    static final Method<Rest, byte[]> REST =
            new Method<>("feed.copy-rest", Network.Lane.BULK, Codec.json(Rest.class), Codec.BYTES);

    static final int SPAN_BYTES = 1 << 20;
    private static final int PIECE_BYTES = 4 << 20;

    private Copying() {}

    static long bytesIn(Span span) {
        return span.items().stream().mapToLong(item -> item.value().length).sum();
    }

    static Start first(SlideLog log, FeedReader.Request request) {
        Span span = log.read(request.after(), request.through(), SPAN_BYTES);
        // Reading stops at the first value that is over the budget.
        if (span.items().isEmpty() || span.items().getLast().value().length <= PIECE_BYTES) {
            return new Start(span, 0);
        }
        Span.Item large = span.items().getLast();
        if (span.items().size() > 1) {
            return new Start(span.slice(span.after(), large.slide() - 1), 0);
        }
        Span.Item piece = new Span.Item(large.slide(), Arrays.copyOf(large.value(), PIECE_BYTES));
        return new Start(new Span(span.after(), large.slide(), List.of(piece)), large.value().length);
    }

    static byte[] rest(SlideLog log, Rest rest) {
        return log.getPart(rest.slide, rest.offset, PIECE_BYTES);
    }

    /** At least one whole slide, from the first of the nodes that has it. */
    static CompletableFuture<Span> fetch(Links links, List<String> nodes, First request) {
        return fetchInTurn(links, links.rpc().nearestFirst(nodes), request);
    }

    /** The same, in the order given. */
    static CompletableFuture<Span> fetchInTurn(Links links, List<String> nodes, First request) {
        return Async.then(
                links.platform().mainLoop(),
                links.rpc().askInTurn(nodes, FeedReader.PATIENCE_FOR_NEW_MS, FIRST, request),
                answer -> {
                    Start start = answer.value();
                    if (start.valueBytes == 0) {
                        return CompletableFuture.completedFuture(start.span);
                    }
                    Span.Item item = start.span.items().getFirst();
                    byte[] value = Arrays.copyOf(item.value(), start.valueBytes);
                    return fill(
                                    links,
                                    answer.node(),
                                    new Rest(request.slides.feed(), item.slide(), item.value().length, request.awaited),
                                    value)
                            .thenApply(_ -> new Span(
                                    start.span.after(), item.slide(), List.of(new Span.Item(item.slide(), value))));
                });
    }

    private static CompletableFuture<Boolean> fill(Links links, String node, Rest rest, byte[] value) {
        if (rest.offset == value.length) {
            return CompletableFuture.completedFuture(true);
        }
        return Async.then(links.platform().mainLoop(), links.rpc().followUp(node, REST, rest), piece -> {
            if (piece.length != Math.min(PIECE_BYTES, value.length - rest.offset)) {
                return Async.unavailable(node + "'s copy of " + rest.feed + " changed while it was being read");
            }
            System.arraycopy(piece, 0, value, rest.offset, piece.length);
            return fill(links, node, new Rest(rest.feed, rest.slide, rest.offset + piece.length, rest.awaited), value);
        });
    }
}
