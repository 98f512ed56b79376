package io.surety.stages.root;

import static io.surety.stages.root.RowCounts.UNKNOWN;

import io.surety.api.NodeAddress;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.FailedSlides;
import io.surety.dataflow.Quality;
import io.surety.mesh.Async;
import io.surety.mesh.Nudge;
import io.surety.operators.Globals;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.PartitionCalls;
import io.surety.stages.tree.PartitionPoll;
import io.surety.stages.tree.Poller;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far each partition has come with a task's rows, by its quickest replica, and how many rows it has. */
final class RowProgress implements ContractKeeper.Rows {
    private static final long COUNT_PATIENCE_MS = 50;
    /** A partition is asked as its globals go out, so its first replica normally answers within this. */
    private static final long FIRST_REPLICA_PATIENCE_MS = 10;

    private final NodeServices services;
    private final Loop loop;
    private final long taskId;
    private final Runnable onProgress;
    private final NavigableMap<Integer, Followed> partitions = new TreeMap<>();
    private final Poller<PartitionCalls.RowsReached> poller;
    private List<PartitionEntry> entries = List.of();
    private long wanted = Long.MIN_VALUE;
    private boolean stopped;

    private record Count(long rows, long readings) {
        static final Count NONE = new Count(0, 0);
    }

    /** A partition whose rows are, or will be, part of an undecided result. */
    private static final class Followed {
        PartitionEntry entry;
        Quality quality;
        boolean asked;
        /** A report that waits for this root to choose its slide's globals. */
        PartitionCalls.@Nullable RowsReached provisional;

        final RowCounts counts = new RowCounts();
        long progressedAtMs;

        Followed(PartitionEntry entry, long through, long nowMs) {
            this.entry = entry;
            this.quality = Quality.exact(through);
            this.progressedAtMs = nowMs;
        }

        long through() {
            return quality.through();
        }

        /** As an input to a result. A partition that was split says nothing of its children's slides. */
        Quality share(long windowEnd) {
            return Quality.exact(
                    entry.owns(windowEnd) ? through() : Long.MAX_VALUE,
                    quality.failures().stream()
                            .map(run -> new FailedSlides(
                                    run.after(), Math.min(run.through(), entry.through()), run.cause()))
                            .toList());
        }
    }

    RowProgress(NodeServices services, Loop loop, long taskId, Runnable onProgress) {
        this.services = services;
        this.loop = loop;
        this.taskId = taskId;
        // A branch's answers come together, and are looked at together.
        this.onProgress = new Nudge(loop, onProgress);
        this.poller = pollerUpTo(Long.MAX_VALUE);
    }

    /** Follows the partitions that hold slides past the decided one. */
    void update(StreamEntry stream, TaskEntry task, long decided) {

        if (task.plan().keyed() != null && !stream.partitions().equals(entries)) {
            entries = stream.partitions();
            partitions.keySet().removeIf(number -> stream.partition(number).isEmpty());
            for (PartitionEntry entry : entries) {
                Followed known = partitions.get(entry.number());
                if (known != null) {
                    known.entry = entry;
                } else if (!entry.pending() && entry.through() > decided) {
                    long from = Math.max(Math.max(decided, entry.after()), entry.rowsStart(task));
                    Followed followed =
                            new Followed(entry, from, services.links().clock().nowMs());
                    // A partition that takes over later starts with rows of its parent.
                    followed.counts.note(from, from == task.start() ? 0 : UNKNOWN);
                    partitions.put(entry.number(), followed);
                }
            }
        }
        partitions.values().removeIf(followed -> followed.entry.through() <= decided);
        for (Followed followed : partitions.values()) {
            followed.counts.forgetBefore(decided);
            // One that was withheld is still behind.
            followed.quality = followed.quality.after(Math.min(decided, followed.through()));
        }
        poller.follow(followedEntries());
    }

    /** Asks the partitions that have yet to reach a slide whose globals they can have. */
    void awaitRows(long slide) {
        wanted = slide;
        partitions.values().forEach(this::follow);
    }

    /** Counts the rows that were made from exact globals where those were proposed, and asks again where others were decided. */
    void judgeProvisional(Span proposedExact, long decidedGlobals) {
        for (Followed followed : partitions.values()) {
            PartitionCalls.RowsReached report = followed.provisional;
            long slide = report == null ? Long.MAX_VALUE : report.quality().through();
            if (report != null && slide > proposedExact.after() && slide <= proposedExact.through()) {
                followed.provisional = null;
                take(followed, report);
            } else if (slide <= decidedGlobals) {
                followed.provisional = null;
                loop.schedule(Timings.RETRY_MS, () -> askAgain(followed));
            }
        }
    }

    /** Takes the row counts of the last decided result. */
    void recall(long decided, List<Long> counts) {
        for (Followed followed : partitions.headMap(counts.size()).values()) {
            if (followed.entry.owns(decided)) {
                followed.counts.note(followed.through(), counts.get(followed.entry.number()));
            }
        }
    }

    /** The slide up to which every partition has its rows; Long.MAX_VALUE for a task with no keyed operators. */
    long through() {
        return partitions.values().stream()
                .filter(followed -> followed.through() < followed.entry.through())
                .mapToLong(followed -> followed.through())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public List<Long> countsAt(TaskEntry task, long slide) {
        return byNumber(followed -> followed.counts.at(slide, task.plan()), UNKNOWN);
    }

    /** The fold of what the partitions have said, in the order of their numbers, but for those that a result goes without. */
    Quality quality(long windowEnd, @Nullable Tally tally) {
        return partitions.values().stream()
                .map(followed -> tally != null && tally.coverage().withholds(followed.entry.keys())
                        ? new Quality(Long.MAX_VALUE, 0, List.of(followed.entry.keys()), List.of())
                        : followed.share(windowEnd))
                .reduce(Quality.PERFECT, Quality::and);
    }

    @Override
    public String waitingFor(long slide) {
        return "the rows of partition "
                + laggards(slide)
                        .limit(5)
                        .map(followed -> String.valueOf(followed.entry.number()))
                        .collect(Collectors.joining(", "))
                + " on "
                + NodeAddress.named(
                        laggards(slide).flatMap(followed -> followed.entry.placement().replicas().stream()));
    }

    @Override
    public long laggardsProgressedAtMs(long slide) {
        return laggards(slide)
                .mapToLong(followed -> followed.progressedAtMs)
                .min()
                .orElse(0);
    }

    @Override
    public CompletableFuture<Optional<Tally>> tallyAt(long slide, boolean countsReadings) {
        List<ResultHeader.Withheld> withheld = laggards(slide)
                .map(followed -> new ResultHeader.Withheld(followed.entry.number(), followed.entry.keys()))
                .toList();
        Poller<PartitionCalls.RowsReached> counts = pollerUpTo(slide);
        counts.follow(followedEntries());
        List<CompletableFuture<Count>> parts = byNumber(
                followed -> countAt(counts, followed, slide, countsReadings),
                CompletableFuture.completedFuture(Count.NONE));
        return Async.all(loop, parts).thenApply(all -> {
            List<Long> rowCounts = all.stream().map(Count::rows).toList();
            long readings =
                    countsReadings ? all.stream().mapToLong(Count::readings).sum() : Globals.UNCOUNTED;
            boolean unknown = countsReadings && all.stream().anyMatch(count -> count.readings == Globals.UNCOUNTED);

            return unknown || rowCounts.contains(UNKNOWN)
                    ? Optional.empty()
                    : Optional.of(new Tally(ResultHeader.Coverage.of(withheld, rowCounts), readings));
        });
    }

    void stop() {
        stopped = true;
    }

    private CompletableFuture<Count> countAt(
            Poller<PartitionCalls.RowsReached> counts, Followed followed, long slide, boolean countsReadings) {
        if (!followed.entry.owns(slide)) {
            return CompletableFuture.completedFuture(Count.NONE);
        }
        if (followed.through() < slide || (followed.through() == slide && !countsReadings)) {
            return CompletableFuture.completedFuture(new Count(followed.counts.newest(), 0));
        }
        CompletableFuture<Count> count = counts.ask(new PartitionPoll.Ask(followed.entry.number(), slide - 1))
                .thenApply(reached -> new Count(reached.rowCount(), reached.slideReadings()));
        return Async.orElse(
                Async.within(loop, COUNT_PATIENCE_MS, "a row count", count), new Count(UNKNOWN, Globals.UNCOUNTED));
    }

    private Poller<PartitionCalls.RowsReached> pollerUpTo(long limit) {
        return services.fanIn()
                .progress()
                .poller(
                        loop,
                        new PartitionPoll.Topic(
                                taskId, limit, limit == Long.MAX_VALUE ? FIRST_REPLICA_PATIENCE_MS : 0));
    }

    private List<PartitionEntry> followedEntries() {
        return partitions.values().stream().map(followed -> followed.entry).toList();
    }

    private <T> List<T> byNumber(Function<Followed, T> valueOf, T absent) {
        List<T> values =
                new ArrayList<>(Collections.nCopies(partitions.isEmpty() ? 0 : partitions.lastKey() + 1, absent));
        partitions.forEach((number, followed) -> values.set(number, valueOf.apply(followed)));
        return values;
    }

    private Stream<Followed> laggards(long slide) {
        return partitions.values().stream()
                .filter(followed -> followed.entry.owns(slide) && followed.through() < slide);
    }

    private void askAgain(Followed followed) {
        followed.asked = false;
        follow(followed);
    }

    private void follow(Followed followed) {
        if (followed.asked || followed.through() >= Math.min(wanted, followed.entry.through())) {
            return;
        }
        followed.asked = true;
        int number = followed.entry.number();
        Async.insist(
                loop,
                () -> !stopped && partitions.get(number) == followed,
                () -> poller.ask(new PartitionPoll.Ask(number, followed.through())),
                reached -> {
                    if (reached.provisional()) {
                        followed.provisional = reached;
                    } else {
                        take(followed, reached);
                    }
                    onProgress.run();
                });
    }

    private void take(Followed followed, PartitionCalls.RowsReached reached) {
        followed.quality = followed.quality.then(reached.quality());
        followed.counts.note(followed.through(), reached.rowCount());
        followed.progressedAtMs = services.links().clock().nowMs();
        askAgain(followed);
    }
}
