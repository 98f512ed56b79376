package io.surety.control.controller;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.view.PartitionSync;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Has every partition of a stream commit its changed terms, and records from which slide all of them hold to those.
 * Only the partitions can tell: one whose leader heard late may have taken readings by the old terms for any slide.
 * Used on the control replica's loop.
 */
final class Adoptions {
    private static final long RETRY_DELAY_MS = 100;

    private final ControlReplica replica;
    private final Loop loop;
    private final Loop mainLoop;
    private final PartitionSync partitions;
    private final Set<Long> underWay = new HashSet<>();
    private boolean stopped;

    Adoptions(Links links, ControlReplica replica) {
        this.replica = replica;
        this.loop = replica.loop();
        this.mainLoop = links.platform().mainLoop();
        this.partitions = new PartitionSync(links);
    }

    void stateChanged() {
        ControlState state = replica.state();
        for (StreamEntry stream : state.map().streams()) {
            if (!stopped
                    && isUnsettled(stream)
                    && clockOf(state, stream).filter(Adoptions::isUnsettled).isEmpty()
                    && underWay.add(stream.id())) {
                Runnable done = () -> {
                    underWay.remove(stream.id());
                    stateChanged();
                };
                Async.when(loop, adopt(state, stream), _ -> done.run(), _ -> loop.schedule(RETRY_DELAY_MS, done));
            }
        }
    }

    void stop() {
        stopped = true;
    }

    private static boolean isUnsettled(StreamEntry stream) {
        return stream.adopted() < stream.changes();
    }

    /** The stream whose lateness a derived one follows. Its change comes first, and says where the other's may begin. */
    private static Optional<StreamEntry> clockOf(ControlState state, StreamEntry stream) {
        return Optional.ofNullable(stream.definition().derivation())
                .flatMap(derivation -> state.map().stream(derivation.clock()));
    }

    private CompletableFuture<Long> adopt(ControlState state, StreamEntry stream) {
        long followsAfter =
                clockOf(state, stream).map(StreamEntry::changedAfter).orElse(Long.MIN_VALUE);
        return Async.then(
                loop,
                Async.call(mainLoop, () -> partitions.sync(state, stream.id())),
                inUse -> replica.edit(draft -> CatalogEdits.recordAdoption(
                        draft, stream.id(), stream.changes(), Math.max(inUse, followsAfter))));
    }
}
