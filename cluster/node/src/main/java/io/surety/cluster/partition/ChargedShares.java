package io.surety.cluster.partition;

import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.PulledInlet;
import io.surety.mesh.Async;
import io.surety.operators.graph.Grant;
import io.surety.operators.graph.Parcel;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A vertex's rows for an operator, which needs each slide whole. A large one is put together only while its task has the heap. */
final class ChargedShares implements PulledInlet.Supply {
    private static final int PAGE_BYTES = 256 << 10;

    private static final class Gathered {
        final SharePages pages;
        final List<byte[]> batches = new ArrayList<>();
        long bytes;

        Gathered(SharePages pages) {
            this.pages = pages;
        }
    }

    private final VertexSupply vertex;
    private final Loop loop;
    private final Grant grant;
    private final Map<Integer, Gathered> unfinished = new TreeMap<>();
    private boolean closed;

    ChargedShares(VertexSupply vertex, Loop loop, Grant grant) {
        this.vertex = vertex;
        this.loop = loop;
        this.grant = grant;
    }

    @Override
    public PulledInlet.@Nullable Stretch past(long slide) {
        return vertex.past(slide);
    }

    @Override
    public CompletableFuture<Span> read(int part, long after) {
        unfinished.remove(part);
        return Async.then(loop, vertex.readUnlessLarge(part, after), span -> {
            if (span.through() > after) {
                return CompletableFuture.completedFuture(span);
            }
            Gathered share = new Gathered(new SharePages(vertex, loop, part, after, PAGE_BYTES));
            unfinished.put(part, share);
            return readOn(part, share)
                    .thenApply(parcel -> new Span(after, after + 1, List.of(new Span.Item(after + 1, parcel))));
        });
    }

    @Override
    public @Nullable Mark mark() {
        return vertex.mark();
    }

    @Override
    public long heapBytes() {
        return unfinished.values().stream()
                .mapToLong(share -> share.bytes + PAGE_BYTES)
                .sum();
    }

    @Override
    public void close() {
        closed = true;
        unfinished.clear();
    }

    private CompletableFuture<byte[]> readOn(int part, Gathered share) {
        if (closed || !share.equals(unfinished.get(part))) {
            return Async.unavailable("these rows of " + vertex.name() + " are no longer wanted");
        }
        boolean whole = share.pages.isOver();
        if (!grant.hold(heapBytes() + (whole ? Parcel.COPIES * share.bytes : 0))) {
            unfinished.remove(part);
            return Async.unavailable("there is no heap for the rows of " + vertex.name());
        }
        if (whole) {
            unfinished.remove(part);
            return CompletableFuture.completedFuture(Parcel.of(share.batches));
        }
        return Async.then(loop, share.pages.next(), page -> {
            share.batches.addAll(page);
            share.bytes += page.stream().mapToLong(batch -> batch.length).sum();
            return readOn(part, share);
        });
    }
}
