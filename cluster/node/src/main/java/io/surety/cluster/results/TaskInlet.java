package io.surety.cluster.results;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.Inlet;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Grant;
import io.surety.operators.graph.Parcel;
import io.surety.operators.keyed.OutOfRoomException;
import io.surety.operators.stage.Row;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of an edge from a task: its decided results, as parcels of {@link FlatRows}. One that failed has no rows,
 * and its reader's root knows why. If the rows cannot be shared out, the part with the first keys gets them all.
 */
public final class TaskInlet implements Inlet {
    private static final long RETRY_MS = 100;

    /** A column's value and its flag, and the value again in the buffers that encode it. */
    private static final int BYTES_PER_CELL = (2 + Parcel.COPIES) * Long.BYTES;

    private final NodeServices services;
    private final Loop loop;

    /** Null if it has been deleted, as its reader then has too. */
    private final @Nullable TaskEntry task;

    private final Grant grant;
    private final Runnable onInput;
    private @Nullable ResultAssembler assembler;
    private @Nullable Delivery made;
    private boolean retrying;

    public TaskInlet(NodeServices services, Loop loop, String name, HashRange keys, Grant grant, Runnable onInput) {
        this.grant = grant;
        this.services = services;
        this.loop = loop;
        this.task = services.control()
                .map()
                .task(name)
                .filter(named -> named.first() != null)
                .orElse(null);
        this.onInput = onInput;
        boolean shared = task != null && task.plan().rowsCanBeShared();
        if (task != null && (shared || keys.from() == 0)) {
            assembler = new ResultAssembler(
                    new TaskFeeds(services, loop, task.id(), onInput),
                    task,
                    shared ? keys : HashRange.ALL,
                    task.plan().keyed() != null);
            assembler.view().growOnlyIf(this::mayGrowBy);
        }
    }

    @Override
    public @Nullable Delivery past(long slide) {
        if (task == null || assembler == null) {
            return task == null ? null : new Delivery(slide, Long.MAX_VALUE, List.of());
        }
        long windowEnd = task.resultAfter(Math.max(slide, task.start()));
        if (windowEnd > slide + 1) {
            return new Delivery(slide, windowEnd - 1, List.of());
        }
        if (made == null || made.through() <= slide) {
            made = gather(task, assembler, windowEnd) ? make(assembler, windowEnd) : null;
        }
        return made == null || made.after() == slide ? made : new Delivery(slide, made.through(), List.of());
    }

    @Override
    public @Nullable Mark mark() {
        return task == null ? null : services.control().mark(FeedId.results(task.id()));
    }

    @Override
    public long heapBytes() {
        return (assembler == null ? 0 : assembler.heapBytes())
                + (made == null
                        ? 0
                        : made.pieces().stream()
                                .mapToLong(piece -> piece.value().length)
                                .sum());
    }

    private boolean mayGrowBy(long bytes) {
        return grant.hold(heapBytes() + bytes);
    }

    @Override
    public void close() {
        assembler = null;
    }

    private boolean gather(TaskEntry task, ResultAssembler from, long windowEnd) {
        List<PartitionEntry> owners = services.control().map().stream(task.streamId())
                .map(stream -> stream.ownersOf(windowEnd))
                .orElse(List.of());
        try {
            return (!owners.isEmpty() || task.plan().keyed() == null) && from.gather(windowEnd, owners);
        } catch (SuretyException outOfReach) {
            // A subscriber would go on at another node. Here the other replicas already do.
            if (!retrying) {
                retrying = true;
                loop.schedule(RETRY_MS, () -> {
                    retrying = false;
                    onInput.run();
                });
            }
            return false;
        }
    }

    private Delivery make(ResultAssembler from, long windowEnd) {
        List<Row> rows = from.publish(windowEnd) == null ? from.view().settledRows() : null;
        if (rows == null || rows.isEmpty()) {
            return new Delivery(
                    windowEnd - 1, rows == null ? windowEnd : Math.max(windowEnd, from.nextChange() - 1), List.of());
        }
        long bytesPerRow = (rows.getFirst().width() + 1L) * BYTES_PER_CELL;
        byte[] parcel = Parcel.encode(rows.size(), (first, end, writtenBytes) -> {
            if (!mayGrowBy((end - first) * bytesPerRow + (long) Parcel.COPIES * writtenBytes)) {
                throw new OutOfRoomException();
            }
            return from.view().asReadings(rows.subList(first, end), windowEnd);
        });
        return new Delivery(windowEnd - 1, windowEnd, List.of(new Delivery.Piece(windowEnd, 0, parcel)));
    }
}
