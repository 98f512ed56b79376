package io.surety.stages.partition;

import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.Demand;
import io.surety.dataflow.OperatorHost;
import io.surety.dataflow.Output;
import io.surety.dataflow.Standby;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Precedence;
import io.surety.ingest.Partition;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.PartitionCalls;
import io.surety.storage.Span;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One task's rows at one replica of a partition: their feed, and the operator or the peer that fills it. */
final class RowStage {
    /** A restart then replays about a twentieth of what a load would read. */
    private static final int CHECKPOINTS_PER_WINDOW = 24;

    final Partition partition;
    final TaskEntry task;
    final long origin;
    final long start;
    final long windowSeconds;
    final Output rows;
    final OperatorHost<RowOperator> host;

    private final NodeServices services;
    private final RowReports reports;
    private final RowSnapshots snapshots;
    private final Standby standby;
    private PartitionEntry entry;
    private @Nullable Demand demand;

    /** Whether an overload had left it idle. */
    private boolean restoring;

    RowStage(
            NodeServices services,
            PartLoop loop,
            Partition partition,
            StreamEntry stream,
            PartitionEntry entry,
            TaskEntry task) {
        this.services = services;
        this.partition = partition;
        this.task = task;
        this.entry = entry;
        this.origin = stream.originOf(entry);
        this.start = entry.rowsStart(task);
        this.windowSeconds = Objects.requireNonNull(task.plan().keyed()).longestWindowSeconds();
        this.rows =
                new Output(services.feeds(), FeedId.rows(task.id(), entry.number()), loop, start, Output.Readers.NONE);
        this.reports = new RowReports(rows.feed(), partition, task, start);
        this.snapshots = new RowSnapshots(loop.lane(Precedence.SPARE), rows.feed()::log, task.plan(), start);
        var checkpoints =
                new OperatorHost.Checkpoints(rows.feed().sideFile("operators"), windowSeconds / CHECKPOINTS_PER_WINDOW);
        this.host = new OperatorHost<>(
                services.hosting(),
                loop,
                new OperatorHost.Spec("the groups", rows.feed().id().family(), task.id(), checkpoints),
                context -> {
                    skipToSafe();
                    return new RowOperator(context, services, this);
                });
        this.standby =
                new Standby(services.links(), services.feeds().reader(), loop, rows, () -> !isCaughtUp(), this::assign);
        skipToSafe();
    }

    void update(PartitionEntry newer, Demand wanted, boolean lightened) {
        entry = newer;
        rows.endAt(entry.through());
        // A child that is being prepared gives way to all that is running, for the heap too.
        demand = entry.pending() ? new Demand(wanted.tasks(), Precedence.SPARE) : wanted;
        restoring = !lightened && (standby.isCopying() || (restoring && !isCaughtUp()));
        boolean computes = isFirstReplica()
                || services.links()
                        .self()
                        .equals(entry.placement().destination().getFirst());
        standby.follow(
                lightened && !rows.isFinished(),
                computes ? null : entry.placement().replicas().getFirst());
        assign();
        snapshots.catchUp(rows.writtenThrough());
    }

    /** Starts afresh from the slide that peers are known to hold. */
    void restart() {
        host.restart(true);
        assign();
    }

    CompletableFuture<PartitionCalls.RowsReached> reached(long after, long limit) {
        return rows.feed()
                .whenNext(
                        after,
                        limit,
                        changes -> reports.ofChanges(changes, limit, false),
                        () -> limit == Long.MAX_VALUE ? provisionalReport(after) : null,
                        held -> reports.ofFeed(after, held, limit));
    }

    /** As for {@link PartitionCalls#NEXT_ROWS}. */
    CompletableFuture<Span> follow(long after, long limit) {
        Feed feed = rows.feed();
        if (limit == Long.MAX_VALUE) {
            return feed.whenNext(after, limit, Feed::withoutLargeValues, () -> null, _ -> feed.readHeld(after, limit));
        }
        Span shortcut = snapshots.between(after, limit);
        return shortcut == null ? feed.read(after, limit) : CompletableFuture.completedFuture(shortcut);
    }

    @Nullable
    String waitingFor() {
        String loading = host.waitingFor();
        return entry.pending() ? null : loading != null ? loading : rows.feed().waitingFor();
    }

    void delete() {
        standby.follow(false, null);
        snapshots.stop();
        host.delete();
        rows.feed().delete();
    }

    /** No result waits for a child that is being prepared, a replica in transit, or one that an overload had left idle. */
    boolean isSpare(boolean caughtUp) {
        return entry.pending()
                || (!caughtUp
                        && (restoring
                                || entry.placement()
                                        .inTransitAt(services.links().self())));
    }

    boolean isFirstReplica() {
        return entry.placement().replicas().getFirst().equals(services.links().self());
    }

    /** Picks the path through the combining tree. */
    long hash() {
        return entry.keys().from();
    }

    private PartitionCalls.@Nullable RowsReached provisionalReport(long after) {
        RowOperator operator = host.operator();
        Span made = operator == null ? null : operator.unconfirmed();
        return made != null && made.after() == after ? reports.ofChanges(made, Long.MAX_VALUE, true) : null;
    }

    private boolean isCaughtUp() {
        RowOperator operator = host.operator();
        return operator != null && operator.isCaughtUp();
    }

    private void assign() {
        if (standby.isCopying()) {
            host.suspend();
            skipToSafe();
        } else if (demand == null || rows.isFinished()) {
            host.suspend();
        } else {
            host.assign(demand);
        }
    }

    private void skipToSafe() {
        Mark mark = services.control().mark(rows.feed().id());
        rows.skipTo(mark == null ? start : mark.safe());
    }
}
