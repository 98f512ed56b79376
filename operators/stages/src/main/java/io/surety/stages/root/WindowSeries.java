package io.surety.stages.root;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Patience;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.protocol.SuretyException;
import io.surety.stages.shared.Milestone;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.RangeCalls;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one window's exact quantiles, slide after slide, for all the tasks that use it. Each run of slides takes the
 * owners' totals, and a {@link SummarySearch}.
 */
final class WindowSeries {
    private static final long MAX_BYTES_AHEAD = 4 << 20;

    private final NodeServices services;
    private final Loop loop;
    private final RangeDirectory directory;
    private final long seconds;
    private final List<BigDecimal> quantiles;
    private final Runnable onProgress;
    private final WindowEstimator estimator;
    private final Map<Long, List<BigDecimal>> extras = new TreeMap<>();

    /** Each holds from its slide until the next one's. */
    private final NavigableMap<Long, WindowSummary> summaries = new TreeMap<>();

    private List<CompletableFuture<Answer<RangeCalls.Totals>>> asked = List.of();
    private @Nullable WindowSummary beforeLast;
    private @Nullable WindowSummary last;
    private long through = Long.MIN_VALUE;
    private long consumed = Long.MIN_VALUE;
    private long chargedBytes;
    private long progressedAtMs;
    private boolean busy;
    private boolean stopped;

    private record Batch(long through, NavigableMap<Long, WindowSummary> summaries) {}

    WindowSeries(
            NodeServices services,
            RangeDirectory directory,
            long seconds,
            List<BigDecimal> quantiles,
            Runnable onProgress) {
        this.services = services;
        this.loop = directory.loop();
        this.directory = directory;
        this.seconds = seconds;
        this.quantiles = quantiles;
        this.onProgress = onProgress;
        this.estimator = new WindowEstimator(services, directory, seconds, quantiles);
        this.progressedAtMs = services.links().clock().nowMs();
    }

    /** The window at an undecided slide, as far as it can be seen. Its owners cannot look back at one that is known. */
    CompletableFuture<WindowEstimator.Estimate> estimate(StreamEntry stream, long slide) {
        WindowSummary known = slide <= through && summaries.floorKey(slide) != null ? at(slide) : null;
        return known == null || known.failures() > 0
                ? estimator.estimate(stream, slide)
                : CompletableFuture.completedFuture(WindowEstimator.Estimate.of(slide, known));
    }

    /** One more quantile, which is found in later slides for a task. Null if it was not in this one. */
    @Nullable
    RankEvidence alsoFind(long taskId, BigDecimal quantile, long slide) {
        extras.computeIfAbsent(taskId, _ -> new ArrayList<>()).add(quantile);
        return at(slide).quantiles().get(quantile);
    }

    void forgetExtras(long taskId) {
        extras.remove(taskId);
    }

    long progressedAtMs() {
        return progressedAtMs;
    }

    long through() {
        return through;
    }

    WindowSummary at(long slide) {
        return Objects.requireNonNull(summaries.floorEntry(slide)).getValue();
    }

    /** The next slide whose summary may differ, or Long.MAX_VALUE. */
    long changeAfter(long slide) {
        return Objects.requireNonNullElse(summaries.higherKey(slide), Long.MAX_VALUE);
    }

    /** Forgets what every task has decided, up to {@code slide}, and looks further ahead if there is room. */
    void consumedThrough(long slide, long byQuickest) {
        Long oldestNeeded = summaries.floorKey(slide + 1);
        if (oldestNeeded != null) {
            summaries.headMap(oldestNeeded).clear();
        }
        consumed = slide;
        charge(stopped ? 0 : Math.max(0, summaries.size() - mostAhead()));
        if (!busy && hasRoom(byQuickest)) {
            busy = true;
            Async.insist(loop, () -> !stopped, this::nextBatch, batch -> {
                summaries.putAll(batch.summaries);
                through = batch.through;
                beforeLast = last;
                last = at(through);
                Milestone.RANKED.passed(services, seconds, through);
                estimator.noteExact(through, at(through));
                progressedAtMs = services.links().clock().nowMs();
                busy = false;
                onProgress.run();
            });
        }
    }

    String waitingFor() {
        for (int range = 0; range < asked.size(); range++) {
            if (asked.get(range).state() != Future.State.SUCCESS) {
                return "the counts of value range " + range + " on "
                        + NodeAddress.named(
                                services
                                        .control()
                                        .replicas(directory
                                                .windows(seconds)
                                                .get(range)
                                                .ring())
                                        .stream());
            }
        }
        return "the value ranges to look up its quantiles";
    }

    void stop() {
        stopped = true;
        charge(0);
    }

    /** A task that is stuck on another window has its summaries kept for it while the others go on, heap permitting. */
    private boolean hasRoom(long consumedByQuickest) {
        return summaries.size() < mostAhead()
                || (summaries.tailMap(consumedByQuickest).size() < mostAhead() && heap().admits(0, Integer.MIN_VALUE));
    }

    private int mostAhead() {
        return (int) Math.max(4, MAX_BYTES_AHEAD / summaryBytes());
    }

    private long summaryBytes() {
        return last == null ? 1 : last.heapBytes();
    }

    private void charge(int kept) {
        long bytes = kept * summaryBytes();
        heap().charge(HeapBudget.Use.TASKS, bytes - chargedBytes);
        chargedBytes = bytes;
    }

    private HeapBudget heap() {
        return services.links().platform().heap();
    }

    private CompletableFuture<Batch> nextBatch() {
        // Slides that every task has answered by estimate are not looked up again.
        through = Math.max(through, consumed);
        List<RangeCalls.Window> ranges = directory.windows(seconds);
        Set<BigDecimal> wanted = new TreeSet<>(quantiles);
        extras.values().forEach(wanted::addAll);
        SummarySearch search = new SummarySearch(List.copyOf(wanted), beforeLast, last);
        Patience patience =
                directory.patience(through + 1, services.links().clock().nowMs());
        asked = ranges.stream()
                .map(range -> services.links()
                        .rpc()
                        .askAny(
                                services.control().replicas(range.ring()),
                                patience,
                                RangeCalls.TOTALS,
                                new RangeCalls.TotalsRequest(range, through, search.likely())))
                .toList();
        return Async.then(loop, Async.all(loop, asked), answers -> findQuantiles(search, ranges, answers));
    }

    private CompletableFuture<Batch> findQuantiles(
            SummarySearch search, List<RangeCalls.Window> ranges, List<Answer<RangeCalls.Totals>> answers) {
        CountsEntry counts = directory.coveredBy(ranges);
        long end = directory.settledThrough();
        for (Answer<RangeCalls.Totals> answer : answers) {
            requireSameBoundaries(counts, answer);
            end = Math.min(end, answer.value().windows().through());
        }
        if (end <= through) {
            throw SuretyException.unavailable("the boundaries of slide " + (through + 1) + " are not settled");
        }
        Milestone.TOTALLED.passed(services, seconds, end);
        long reached = end;
        RankSearch.Owners owners =
                (range, questions) -> ask(ranges.get(range), answers.get(range).node(), questions);
        return search.run(
                        loop,
                        answers.stream().map(Answer::value).toList(),
                        end,
                        slide -> counts.isOrdered(slide, seconds),
                        owners)
                .thenApply(found -> new Batch(reached, found));
    }

    private void requireSameBoundaries(CountsEntry counts, Answer<RangeCalls.Totals> answer) {
        RangeCalls.Collected last = answer.value().lastCollected();
        if (last.slide() <= directory.settledThrough()
                && counts.layoutAt(last.slide())
                        .filter(layout -> layout.after() != last.layout())
                        .isPresent()) {
            throw new IllegalStateException(answer.node() + " counted slide " + last.slide() + " by other boundaries");
        }
    }

    /** Asks the owner that gave the totals first, since it has those slides. */
    private CompletableFuture<List<List<RangeCalls.Ranked>>> ask(
            RangeCalls.Window range, String quickest, List<RangeCalls.Question> questions) {
        List<String> owners = Stream.concat(Stream.of(quickest), services.control().replicas(range.ring()).stream())
                .distinct()
                .toList();
        return services.links()
                .rpc()
                .askInTurn(
                        owners,
                        Timings.PATIENCE_FOR_KNOWN_MS,
                        RangeCalls.RANKS,
                        new RangeCalls.RanksRequest(range, questions))
                .thenApply(Answer::value);
    }
}
