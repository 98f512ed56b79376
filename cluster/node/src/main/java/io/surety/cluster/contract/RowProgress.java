package io.surety.cluster.contract;

import static io.surety.cluster.contract.RowCounts.UNKNOWN;

import io.surety.api.NodeAddress;
import io.surety.cluster.services.FailedSlides;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.tree.PartitionPoll;
import io.surety.cluster.tree.Poller;
import io.surety.control.ResultHeader;
import io.surety.control.ResultHeader.Inherited;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.mesh.Async;
import io.surety.mesh.Nudge;
import io.surety.operators.Globals;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far each partition has come with a task's rows, by its quickest replica, and how many rows it has. */
public final class RowProgress {

    private final NodeServices services;
    private final Loop loop;
    private final long taskId;
    private final long streamId;
    private final Runnable onProgress;
    private final NavigableMap<Integer, Followed> partitions = new TreeMap<>();
    private final Poller<PartitionCalls.RowsReached> poller;
    private List<PartitionEntry> entries = List.of();
    private long updatedAt = Long.MIN_VALUE;
    private boolean stopped;

    private record Count(long rows, long readings) {
        static final Count NONE = new Count(0, 0);
    }

    /** A partition whose rows are, or will be, part of an undecided result. */
    private static final class Followed {
        PartitionEntry entry;
        long through;
        final RowCounts counts = new RowCounts();
        final List<FailedSlides> failures = new ArrayList<>();
        long progressedAtMs;

        /** The last result that it had made when it began to be followed, until it has been asked about that. */
        @Nullable
        Long unaskedResult;

        @Nullable
        Inherited inherited;

        Followed(PartitionEntry entry, long through, long nowMs) {
            this.entry = entry;
            this.through = through;
            this.progressedAtMs = nowMs;
        }

        boolean isUncounted() {
            return counts.newest() == UNKNOWN;
        }

        @Nullable
        Inherited legacy() {
            return isUncounted() ? inherited : new Inherited(entry.number(), counts.newest());
        }
    }

    public RowProgress(NodeServices services, Loop loop, TaskEntry task, Runnable onProgress) {
        this.services = services;
        this.loop = loop;
        this.taskId = task.id();
        this.streamId = task.streamId();
        // A branch's answers come together, and are looked at together.
        this.onProgress = new Nudge(loop, onProgress);
        this.poller = pollerUpTo(Long.MAX_VALUE);
    }

    /** Follows the partitions that hold slides past the decided one. */
    public void update(StreamEntry stream, TaskEntry task, long decided) {
        // It is called at each branch's answer, and looks at every partition.
        if (decided == updatedAt && stream.partitions().equals(entries)) {
            passOnCounts();
            return;
        }
        updatedAt = decided;
        List<Followed> added = new ArrayList<>();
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
                    long result = task.resultThrough(from);
                    followed.unaskedResult = result > entry.rowsStart(task) ? result : null;
                    partitions.put(entry.number(), followed);
                    added.add(followed);
                }
            }
        }
        passOnCounts();
        partitions.values().removeIf(followed -> followed.entry.through() <= decided);
        for (Followed followed : partitions.values()) {
            followed.counts.forgetBefore(decided);
            followed.failures.removeIf(run -> run.through() <= decided);
        }
        poller.follow(followedEntries());
        added.forEach(this::follow);
        added.stream().filter(followed -> followed.entry.after() >= decided).forEach(this::askForLastCount);
    }

    /** Takes the row counts of the last decided result. */
    public void recall(TaskEntry task, long decided, ResultHeader.Coverage last) {
        if (!last.silent().partitions().isEmpty()) {
            noteEarly(task, decided, last);
        }
        List<Long> counts = last.rowCounts();
        for (Followed followed : partitions.values()) {
            int number = followed.entry.number();
            if (number < counts.size() && followed.entry.owns(decided)) {
                followed.counts.note(followed.through, counts.get(number));
            }
            PartitionEntry.Parent parent = followed.entry.parent();
            followed.inherited = parent != null && !followed.entry.owns(decided)
                    ? last.legacyOf(parent.number())
                    : last.inherited().get(number);
            // The last root may have withheld its parent without knowing of the split.
            for (ResultHeader.Withheld part : last.withheld()) {
                if (part.partition() != number && part.keys().contains(followed.entry.keys())) {
                    followed.inherited = last.legacyOf(part.partition());
                }
            }
        }
    }

    /** Takes the row counts of a result that goes without its silent homes. */
    public void noteEarly(TaskEntry task, long result, ResultHeader.Coverage coverage) {
        List<Long> counts = coverage.rowCounts();
        // One that has yet to take over is in no tally, and so goes by its parent's.
        partitions.forEach((number, followed) -> followed.counts.noteTally(
                task.resultAfter(result) - 1,
                number < counts.size() && followed.entry.owns(result) ? counts.get(number) : UNKNOWN));
    }

    /** The slide up to which every partition has its rows; Long.MAX_VALUE for a task with no keyed operators. */
    public long through() {
        return partitions.values().stream()
                .filter(followed -> followed.through < followed.entry.through())
                .mapToLong(followed -> followed.through)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The counts to keep with a result that has all its rows. */
    public ResultHeader.Coverage completeAt(TaskEntry task, long slide) {
        List<Long> counts = byNumber(followed -> followed.counts.at(slide, task.plan()), UNKNOWN);
        return ResultHeader.Coverage.of(
                List.of(),
                counts,
                inheritedBy(partitions.values().stream()
                        .filter(followed -> counts.get(followed.entry.number()) == UNKNOWN)));
    }

    /** Where the query fails at the partitions that are not withheld, in the order of their numbers. */
    public List<FailedSlides> failures(Predicate<HashRange> withheld) {
        return partitions.values().stream()
                .filter(followed -> !followed.failures.isEmpty() && !withheld.test(followed.entry.keys()))
                .flatMap(followed -> followed.failures.stream()
                        .map(run -> new FailedSlides(
                                run.after(), Math.min(run.through(), followed.entry.through()), run.cause())))
                .toList();
    }

    /** Whether every partition that a result does not withhold has its rows. */
    public boolean hasAll(long slide, ResultHeader.Coverage coverage) {
        return laggards(slide).allMatch(followed -> coverage.withholds(followed.entry.keys()));
    }

    /** The rows that a partition has last reported, or else its nearest ancestor that has. */
    @Nullable
    public Inherited lastKnown(int partition) {
        Followed followed = partitions.get(partition);
        return followed == null ? null : followed.legacy();
    }

    public String waitingFor(long slide) {
        return "the rows of partition "
                + laggards(slide)
                        .limit(5)
                        .map(followed -> String.valueOf(followed.entry.number()))
                        .collect(Collectors.joining(", "))
                + " on "
                + NodeAddress.named(
                        laggards(slide).flatMap(followed -> followed.entry.placement().computing().stream()));
    }

    /** When the most stubborn of the partitions that lack a slide last moved. */
    public long laggardsProgressedAtMs(long slide) {
        return laggards(slide)
                .mapToLong(followed -> followed.progressedAtMs)
                .min()
                .orElse(0);
    }

    /** What a result would have if it were decided now; empty if some partition cannot say. */
    public CompletableFuture<Optional<Tally>> tallyAt(long slide, boolean countsReadings, long patienceMs) {
        List<ResultHeader.Withheld> withheld = laggards(slide)
                .map(followed -> new ResultHeader.Withheld(followed.entry.number(), followed.entry.keys()))
                .toList();
        List<Followed> uncounted = laggards(slide).filter(Followed::isUncounted).toList();
        SortedMap<Integer, Inherited> inherited = inheritedBy(uncounted.stream());
        uncounted.forEach(this::askForLastCount);
        Poller<PartitionCalls.RowsReached> counts = pollerUpTo(slide);
        counts.follow(followedEntries());
        List<CompletableFuture<Count>> parts = byNumber(
                followed -> countAt(counts, followed, slide, countsReadings, patienceMs),
                CompletableFuture.completedFuture(Count.NONE));
        return Async.all(loop, parts).thenApply(all -> {
            List<Long> rowCounts = all.stream().map(Count::rows).toList();
            long readings =
                    countsReadings ? all.stream().mapToLong(Count::readings).sum() : Globals.UNCOUNTED;
            boolean unknown = countsReadings && all.stream().anyMatch(count -> count.readings == Globals.UNCOUNTED);

            return unknown || Collections.frequency(rowCounts, UNKNOWN) > inherited.size()
                    ? Optional.empty()
                    : Optional.of(new Tally(ResultHeader.Coverage.of(withheld, rowCounts, inherited), readings));
        });
    }

    public void stop() {
        stopped = true;
    }

    private CompletableFuture<Count> countAt(
            Poller<PartitionCalls.RowsReached> counts,
            Followed followed,
            long slide,
            boolean countsReadings,
            long patienceMs) {
        if (!followed.entry.owns(slide)) {
            return CompletableFuture.completedFuture(Count.NONE);
        }
        if (followed.through < slide || (followed.through == slide && !countsReadings)) {
            return CompletableFuture.completedFuture(new Count(followed.counts.newest(), 0));
        }
        CompletableFuture<Count> count = counts.ask(new PartitionPoll.Ask(followed.entry.number(), slide - 1))
                .thenApply(reached -> new Count(reached.rowCount(), reached.slideReadings()));
        return Async.orElse(
                Async.within(loop, patienceMs, "a row count", count), new Count(UNKNOWN, Globals.UNCOUNTED));
    }

    /** Parents have lower numbers, so a count passes down any number of splits. */
    private void passOnCounts() {
        for (Followed child : partitions.values()) {
            PartitionEntry.Parent splitFrom = child.entry.parent();
            Followed parent = splitFrom == null ? null : partitions.get(splitFrom.number());
            if (parent != null) {
                child.inherited = parent.legacy();
            }
        }
    }

    private static SortedMap<Integer, Inherited> inheritedBy(Stream<Followed> uncounted) {
        SortedMap<Integer, Inherited> inherited = new TreeMap<>();
        uncounted.forEach(followed -> {
            if (followed.inherited != null) {
                inherited.put(followed.entry.number(), followed.inherited);
            }
        });
        return inherited;
    }

    /** A partition reports only as it moves on, and one that is held does not. */
    private void askForLastCount(Followed followed) {
        Long result = followed.unaskedResult;
        if (result != null) {
            followed.unaskedResult = null;
            int number = followed.entry.number();
            Poller<PartitionCalls.RowsReached> upToResult = pollerUpTo(result);
            Async.insist(
                    loop,
                    () -> !stopped && partitions.get(number) == followed && followed.isUncounted(),
                    () -> upToResult.ask(new PartitionPoll.Ask(number, result - 1)),
                    reached -> {
                        followed.counts.note(followed.through, reached.rowCount());
                        onProgress.run();
                    });
        }
    }

    private Poller<PartitionCalls.RowsReached> pollerUpTo(long limit) {
        return services.fanIn().progress().poller(loop, new PartitionPoll.Topic(taskId, limit, 0));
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
        return partitions.values().stream().filter(followed -> followed.entry.owns(slide) && followed.through < slide);
    }

    private void follow(Followed followed) {
        int number = followed.entry.number();
        Async.insist(
                loop,
                () -> !stopped && partitions.get(number) == followed,
                () -> poller.ask(new PartitionPoll.Ask(number, followed.through)),
                reached -> {
                    followed.through = reached.through();
                    reached.failures().forEach(run -> run.appendTo(followed.failures));
                    followed.counts.note(reached.through(), reached.rowCount());
                    followed.counts.forgetBefore(updatedAt);
                    followed.progressedAtMs = services.links().clock().nowMs();
                    services.control().inGoodTime(loop, streamId, followed.through + 1, () -> follow(followed));
                    onProgress.run();
                });
    }
}
