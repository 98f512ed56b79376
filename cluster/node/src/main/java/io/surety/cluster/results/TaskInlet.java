package io.surety.cluster.results;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Revisions;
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
    private final @Nullable Long taskId;

    private final HashRange keys;
    private final Grant grant;
    private final Runnable onInput;
    private @Nullable ResultAssembler assembler;
    private @Nullable Delivery made;
    private @Nullable Watch watch;
    private boolean closed;
    private boolean retrying;

    /** How far a revision whose rows all go to another part has decided. A later revision may have rows for this one. */
    private record Watch(long revisionId, FeedCursor headers) {}

    public TaskInlet(NodeServices services, Loop loop, String name, HashRange keys, Grant grant, Runnable onInput) {
        this.grant = grant;
        this.services = services;
        this.loop = loop;
        this.keys = keys;
        this.taskId = services.control().map().task(name).map(TaskEntry::taskId).orElse(null);
        this.onInput = onInput;
    }

    @Override
    public @Nullable Delivery past(long slide) {
        Revisions task = taskId == null || closed
                ? null
                : Revisions.of(services.control().map(), taskId).orElse(null);
        Long first = task == null ? null : task.first();
        if (task == null || first == null) {
            return null;
        }
        long windowEnd = task.newest().resultAfter(Math.max(slide, first - 1));
        if (windowEnd > slide + 1) {
            return new Delivery(slide, windowEnd - 1, List.of());
        }
        if (made == null || made.through() <= slide) {
            made = deliver(task.at(windowEnd), windowEnd);
        }
        return made == null || made.after() == slide ? made : new Delivery(slide, made.through(), List.of());
    }

    @Override
    public @Nullable Mark mark() {
        return taskId == null
                ? null
                : Revisions.asOne(services.control().state(), taskId)
                        .map(ControlState.StartedTask::results)
                        .orElse(null);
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
        closed = true;
        assembler = null;
    }

    private @Nullable Delivery deliver(TaskEntry maker, long windowEnd) {
        try {
            if (windowEnd <= maker.shownAfter()) {
                // It has expired with its revision, and the mark will say so.
                return null;
            }
            return maker.plan().rowsCanBeShared() || keys.from() == 0
                    ? rowsOf(maker, windowEnd)
                    : nothingOf(maker, windowEnd);
        } catch (SuretyException outOfReach) {
            // A subscriber would go on at another node. Here the other replicas already do.
            if (!retrying) {
                retrying = true;
                loop.schedule(RETRY_MS, () -> {
                    retrying = false;
                    onInput.run();
                });
            }
            return null;
        }
    }

    private @Nullable Delivery rowsOf(TaskEntry maker, long windowEnd) {
        if (assembler == null) {
            assembler = new ResultAssembler(
                    maker,
                    task -> new ResultAssembler.Reading(
                            task,
                            new TaskFeeds(services, loop, task.id(), onInput),
                            task.plan().rowsCanBeShared() ? keys : HashRange.ALL,
                            task.plan().keyed() != null));
            assembler.view().growOnlyIf(this::mayGrowBy);
        }
        List<PartitionEntry> owners = services.control().map().stream(maker.streamId())
                .map(stream -> stream.ownersOf(windowEnd))
                .orElse(List.of());
        boolean gathered =
                (!owners.isEmpty() || maker.plan().keyed() == null) && assembler.gather(maker, windowEnd, owners);
        return gathered ? make(assembler, windowEnd) : null;
    }

    private @Nullable Delivery nothingOf(TaskEntry maker, long windowEnd) {
        assembler = null;
        FeedCursor headers = watch != null && watch.revisionId == maker.id()
                ? watch.headers.at(windowEnd)
                : new TaskFeeds(services, loop, maker.id(), onInput).cursor(FeedId.results(maker.id()), windowEnd - 1);
        watch = new Watch(maker.id(), headers);
        return headers.reaches(windowEnd, 0) ? new Delivery(windowEnd - 1, headers.through(), List.of()) : null;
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
