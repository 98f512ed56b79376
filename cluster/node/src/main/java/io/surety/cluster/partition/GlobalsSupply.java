package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.Milestone;
import io.surety.dataflow.host.PulledInlet;
import io.surety.protocol.HashRange;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The edge that broadcasts a task's globals, which come down the combining tree to the partition of some keys. */
record GlobalsSupply(NodeServices services, FeedId rows, HashRange keys) implements PulledInlet.Supply {
    private static final PulledInlet.Stretch ONE_PART = new PulledInlet.Stretch(Long.MAX_VALUE, List.of(0));

    @Override
    public PulledInlet.Stretch past(long slide) {
        return ONE_PART;
    }

    @Override
    public CompletableFuture<Span> read(int part, long after) {
        return services.fanIn()
                .decisions()
                .readForPartition(rows.owner(), after, keys.from())
                .thenApply(span -> {
                    Milestone.GLOBALS_RECEIVED.passed(services.links(), rows, span.through());
                    return span;
                });
    }

    @Override
    public @Nullable Mark mark() {
        return services.control().mark(FeedId.globals(rows.owner()));
    }
}
