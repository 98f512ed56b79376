package io.surety.cluster.partition;

import io.surety.mesh.Async;
import io.surety.operators.graph.Parcel;
import io.surety.platform.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fetches what one part of a vertex has for some keys in a large slide, a page at a time. After a failure, begin anew. */
final class SharePages {
    private final VertexSupply vertex;
    private final Loop loop;
    private final int part;
    private final long after;
    private final int pageBytes;

    /** An offset is of one replica's copy. */
    private @Nullable String node;

    private int offset;

    SharePages(VertexSupply vertex, Loop loop, int part, long after, int pageBytes) {
        this.vertex = vertex;
        this.loop = loop;
        this.part = part;
        this.after = after;
        this.pageBytes = pageBytes;
    }

    boolean isOver() {
        return offset == Parcel.Page.END;
    }

    /** Some encoded batches, or none. */
    CompletableFuture<List<byte[]>> next() {
        return Async.map(loop, vertex.page(node, part, after, offset, pageBytes), answer -> {
            node = answer.node();
            offset = answer.value().nextOffset();
            return Parcel.batchesOf(answer.value().parcel());
        });
    }
}
