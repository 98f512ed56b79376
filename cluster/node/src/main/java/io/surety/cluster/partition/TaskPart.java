package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.Duty;
import io.surety.dataflow.host.FeedPart;
import io.surety.dataflow.host.Job;
import io.surety.dataflow.host.PulledInlet;
import io.surety.dataflow.host.Wiring;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Work;
import io.surety.operators.early.Proposal;
import io.surety.operators.graph.KeyedRows;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.platform.Loop;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One task's rows at one replica of a partition, and the answers to those who wait for them. */
final class TaskPart {
    private final TaskEntry task;
    private final long start;
    private final BasePreview preview;
    private final Proposals proposals;
    private final FeedPart part;
    private final RowReports reports;

    TaskPart(
            NodeServices services,
            PartLoop loop,
            LocalPartition local,
            ValueIndexes indexes,
            PartitionEntry entry,
            TaskEntry task,
            Duty duty) {
        this.task = task;
        this.start = entry.rowsStart(task);
        Loop taskLoop = loop.forWork(new Work.Task(task.id()));
        this.preview = new BasePreview(taskLoop);
        FeedId id = FeedId.rows(task.id(), entry.number());
        this.proposals = new Proposals(
                taskLoop,
                local.partition().earlyBlocks(),
                slide -> itemAt(slide, services.control().mark(id)));
        Wiring wiring = new Wiring(
                from -> new KeyedRows(task.plan(), indexes, local.origin(), preview::offer, proposals, from),
                KeyedRows.historyOf(task.plan()),
                (_, _, onInput) -> new PulledInlet(taskLoop, new GlobalsSupply(services, id, entry.keys()), onInput));
        Job job = new Job(task.id(), "the groups of " + task.name(), entry.keys(), start);
        this.part = new FeedPart(services.hosting(), loop, id, job, local, wiring, duty);
        this.reports = new RowReports(part.feed(), local.partition(), task, start);
    }

    FeedPart part() {
        return part;
    }

    @Nullable
    String waitingFor() {
        return part.waitingFor(task.name());
    }

    CompletableFuture<PartitionCalls.RowsReached> reached(long after, long limit) {
        return next(
                after,
                limit,
                changes -> reports.ofChanges(changes, limit),
                () -> part.feed().whenPast(after, held -> reports.ofFeed(after, held, limit)));
    }

    CompletableFuture<Proposal.Outcome> weigh(Proposal proposal) {
        part.wake();
        return proposals.ask(proposal);
    }

    /** See {@link Proposals#itemAt}. */
    private byte @Nullable [] itemAt(long slide, @Nullable Mark mark) {
        SlideLog log = part.feed().log();
        if (log.heldThrough(slide - 1) < slide) {
            return mark != null && slide <= mark.floor() ? new byte[0] : null;
        }
        return Objects.requireNonNullElse(log.get(slide), new byte[0]);
    }

    /** The next rows, for a reader who has all up to a slide. */
    CompletableFuture<Span> follow(long after, long limit) {
        return next(after, limit, Feed::withoutLargeValues, () -> part.feed().read(after, limit));
    }

    private <T> CompletableFuture<T> next(
            long after, long limit, Function<Span, T> fromChanges, Supplier<CompletableFuture<T>> fromFeed) {
        long result = task.resultAfter(after);
        return result <= limit && !part.isOutvoted() && KeyedOperators.baseOf(task.plan(), start + 1, result) == result
                ? preview.answer(after, fromChanges, fromFeed)
                : fromFeed.get();
    }
}
