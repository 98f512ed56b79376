package io.surety.dataflow;

import io.surety.mesh.Async;
import io.surety.storage.Span;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * An operator's end of an edge from one source. It asks only for what follows the slide that its operator has reached,
 * and one question at a time. That gives order, once-only delivery and back-pressure, from any replica.
 */
public final class Input {
    private static final long NONE = Long.MIN_VALUE;

    /** What an edge carries. Slides past the quality's own end may yet be replaced. */
    public record Delivery(Span span, Quality quality) {
        public static Delivery exact(Span span) {
            return new Delivery(span, Quality.exact(span.through()));
        }
    }

    private final Operator.Context context;
    private final LongFunction<CompletableFuture<Delivery>> read;
    private Delivery held = Delivery.exact(Span.empty(NONE, NONE));
    private long askedAfter = NONE;
    private long questions;

    Input(Operator.Context context, LongFunction<CompletableFuture<Delivery>> read) {
        this.context = context;
        this.read = read;
    }

    /** What has come past a slide. If nothing has, it is asked for, in place of whatever was asked before. */
    public Span past(long slide) {
        Span span = held.span;
        if (span.after() <= slide && slide < span.through()) {
            return span.slice(slide, span.through());
        }
        if (askedAfter != slide) {
            close();
            askedAfter = slide;
            long question = questions;
            Async.insist(context, () -> question == questions, () -> read.apply(slide), delivery -> {
                askedAfter = NONE;
                held = delivery;
                context.wake();
            });
        }
        return Span.empty(slide, slide);
    }

    /** Of what {@link #past} last gave. */
    public Quality quality() {
        return held.quality;
    }

    public long heapBytes() {
        return held.span.items().stream().mapToLong(item -> item.value().length).sum();
    }

    /** Lets go of what has come, and gives up the question that is under way. */
    public void close() {
        held = Delivery.exact(Span.empty(NONE, NONE));
        askedAfter = NONE;
        questions++;
    }
}
