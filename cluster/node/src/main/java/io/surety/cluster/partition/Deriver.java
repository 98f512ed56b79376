package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.PartitionEntry;
import io.surety.dataflow.host.Inlet;
import io.surety.dataflow.host.Lacks;
import io.surety.dataflow.host.PulledInlet;
import io.surety.ingest.Extract;
import io.surety.ingest.replica.Partition;
import io.surety.mesh.Async;
import io.surety.mesh.Nudge;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Parcel;
import io.surety.platform.Loop;
import io.surety.protocol.ReadingBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one partition of a derived stream. Its leader pulls the rows of its keys from the vertex, and logs them, so every
 * replica numbers the keys alike. An entry names the place that it goes on from, and so can never count twice.
 */
final class Deriver {
    private static final long RETRY_MS = 25;
    private static final long ROOM_RETRY_MS = 500;
    private static final int ENTRY_BYTES = 1 << 20;

    private final DerivedRoom room;
    private final Lacks.Note lack;
    private final Loop loop;
    private final Partition partition;
    private final Nudge work;
    private final VertexSupply supply;
    private final Inlet inlet;

    /** No task reads the slides up to this one. A vertex that is older than the stream may have dropped them. */
    private final LongSupplier floor;

    /** The slides up to this one come from the partition that it was split from. */
    private long parentsThrough;

    private @Nullable LargeSlide large;
    private boolean logging;

    Deriver(
            NodeServices services,
            Loop loop,
            Partition partition,
            PartitionEntry entry,
            String vertex,
            LongSupplier floor,
            DerivedRoom room,
            Lacks.Note lack) {
        this.floor = floor;
        this.room = room;
        this.lack = lack;
        this.loop = loop;
        this.partition = partition;
        this.parentsThrough = entry.after();
        this.work = new Nudge(loop, this::logNext);
        this.supply = new VertexSupply(services, vertex, entry.keys());
        this.inlet = new PulledInlet(loop, supply, work);
        partition.group().onLeaderChange(work);
    }

    void update(PartitionEntry entry) {
        parentsThrough = entry.after();
        wake();
    }

    /** Called when a slide has closed. */
    void wake() {
        work.run();
    }

    void stop() {
        work.stop();
        inlet.close();
        lack.set(null);
    }

    private void logNext() {
        long closed = partition.closedThrough();
        if (!partition.group().leads() || closed < parentsThrough || closed >= partition.ownsThrough()) {
            inlet.close();
            large = null;
            lack.set(null);
            return;
        }
        Delivery pulled = logging ? null : slidesPast(closed);
        if (pulled == null) {
            return;
        }
        Extract next = entryFrom(
                Objects.requireNonNull(pulled.upTo(partition.ownsThrough())), partition.readingsIn(closed + 1));
        if (next == null) {
            return;
        }
        logging = true;
        Runnable done = () -> {
            logging = false;
            wake();
        };
        lack.set(room.lackFor(next));
        if (lack.isSet()) {
            if (room.canFreeKeys()) {
                loop.when(partition.sync(), _ -> {}, Async::expected);
            }
            loop.schedule(ROOM_RETRY_MS, done);
            return;
        }
        room.logged(next);
        CompletableFuture<?> logged = Async.call(loop, () -> partition.takeIn(next));
        Async.when(loop, logged, _ -> done.run(), _ -> loop.schedule(RETRY_MS, done));
    }

    private @Nullable Delivery slidesPast(long closed) {
        long unread = floor.getAsLong();
        return closed < unread ? new Delivery(closed, unread, List.of()) : inlet.past(closed);
    }

    /** Null until a large slide's next page has come. */
    private @Nullable Extract entryFrom(Delivery slides, int logged) {
        // A part that leaves its rows out gives no other slide with them.
        if (slides.pieces().stream().noneMatch(VertexSupply::isLeftOut)) {
            large = null;
            return nextEntry(slides, logged);
        }
        if (large == null || !large.continues(slides.after(), logged)) {
            large = new LargeSlide(
                    loop, slides, part -> new SharePages(supply, loop, part, slides.after(), ENTRY_BYTES), work);
        }
        return large.nextEntry(logged, ENTRY_BYTES);
    }

    /** As many batches as fit an entry, but for the first {@code logged} rows, which earlier entries had. */
    static Extract nextEntry(Delivery slides, int logged) {
        List<byte[]> batches = new ArrayList<>();
        int toSkip = logged;
        int bytes = 0;
        for (Delivery.Piece piece : slides.pieces()) {
            for (byte[] batch : Parcel.batchesOf(piece.value())) {
                if (toSkip > 0) {
                    toSkip -= ReadingBatch.rowCount(batch);
                } else if (bytes >= ENTRY_BYTES) {
                    return new Extract(slides.after(), logged, piece.slide() - 1, true, batches);
                } else {
                    batches.add(batch);
                    bytes += batch.length;
                }
            }
        }
        return new Extract(slides.after(), logged, slides.through(), false, batches);
    }
}
