package io.surety.cluster.root;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.catalog.CountsEntry;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.dataflow.Milestone;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.dataflow.RangeCalls;
import io.surety.cluster.net.Answer;
import io.surety.cluster.net.Async;
import io.surety.operators.counts.RankBounds;
import io.surety.operators.counts.WindowTotal;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one window's exact quantiles, slide after slide, for all the tasks that use it. The owners' totals give the
 * ranks, and a {@link RankSearch} gives each one's value.
 */
final class WindowSeries {
    private static final int MAX_SUMMARIES_AHEAD = 8_192;
    private static final long SUMMARY_BYTES = 320;
    private static final long QUANTILE_BYTES = 112;
    private static final long RANK_PATIENCE_MS = 40;

    private final NodeServices services;
    private final Loop loop;
    private final RangeDirectory directory;
    private final long seconds;
    private final List<BigDecimal> quantiles;
    private final Runnable onProgress;
    private final WindowEstimator estimator;
    private final WatchedValues watched = new WatchedValues();

    /** Each holds from its slide until the next one's. */
    private final NavigableMap<Long, WindowSummary> summaries = new TreeMap<>();

    private List<CompletableFuture<Answer<RangeCalls.Totals>>> asked = List.of();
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
        return known == null
                ? estimator.estimate(stream, slide)
                : CompletableFuture.completedFuture(WindowEstimator.Estimate.of(slide, known));
    }

    WatchedValues watched() {
        return watched;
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
        charge(stopped ? 0 : Math.max(0, summaries.size() - MAX_SUMMARIES_AHEAD));
        if (!busy && hasRoom(byQuickest)) {
            busy = true;
            Async.insist(loop, () -> !stopped, this::nextBatch, batch -> {
                summaries.putAll(batch.summaries);
                through = batch.through;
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
        return summaries.size() < MAX_SUMMARIES_AHEAD
                || (summaries.tailMap(consumedByQuickest).size() < MAX_SUMMARIES_AHEAD
                        && heap().admits(0, Integer.MIN_VALUE));
    }

    private void charge(int kept) {
        long bytes = kept * (SUMMARY_BYTES + QUANTILE_BYTES * quantiles.size());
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
        asked = ranges.stream()
                .map(range -> services.links()
                        .rpc()
                        .askAny(
                                services.control().replicas(range.ring()),
                                0,
                                RangeCalls.TOTALS,
                                new RangeCalls.TotalsRequest(range, through)))
                .toList();
        return Async.then(loop, Async.all(loop, asked), answers -> findQuantiles(ranges, answers));
    }

    private CompletableFuture<Batch> findQuantiles(
            List<RangeCalls.Window> ranges, List<Answer<RangeCalls.Totals>> answers) {
        CountsEntry counts = directory.coveredBy(ranges);
        long end = directory.settledThrough();
        for (Answer<RangeCalls.Totals> answer : answers) {
            requireSameBoundaries(counts, answer);
            end = Math.min(end, answer.value().windows().through());
        }
        if (end <= through) {
            throw SuretyException.unavailable("the boundaries of slide " + (through + 1) + " are not settled");
        }
        SortedMap<Long, @Nullable WindowTotal[]> changes = new TreeMap<>();
        for (int range = 0; range < ranges.size(); range++) {
            for (WindowTotal total : answers.get(range).value().windows().changes()) {
                if (total.slide() <= end) {
                    changes.computeIfAbsent(total.slide(), _ -> new WindowTotal[ranges.size()])[range] = total;
                }
            }
        }
        Milestone.TOTALLED.passed(services, seconds, end);
        Batch batch = new Batch(end, new TreeMap<>());
        List<RankSearch> searches = new ArrayList<>();
        WindowTotal[] totals = new WindowTotal[ranges.size()];
        changes.forEach((slide, changed) -> {
            Arrays.setAll(totals, range -> Objects.requireNonNullElse(changed[range], totals[range]));
            batch.summaries.put(slide, summarize(slide, totals, counts.isOrdered(slide, seconds), searches));
        });
        RankSearch.Owners owners =
                (range, questions) -> ask(ranges.get(range), answers.get(range).node(), questions);
        return Async.all(
                        loop,
                        List.of(
                                RankSearch.run(loop, searches, owners),
                                watched.rank(loop, batch.summaries, ranges.size(), owners)))
                .thenApply(_ -> batch);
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

    private WindowSummary summarize(long slide, WindowTotal[] totals, boolean ordered, List<RankSearch> searches) {
        long count = 0;
        long failures = 0;
        BigInteger sum = BigInteger.ZERO;
        for (WindowTotal total : totals) {
            count += total.count();
            failures += total.failures();
            sum = sum.add(total.sum());
        }
        WindowSummary summary = new WindowSummary(count, sum, failures, new TreeMap<>(), new TreeMap<>());
        for (BigDecimal quantile : count == 0 ? List.<BigDecimal>of() : quantiles) {
            searches.add(new RankSearch(
                    slide,
                    RankBounds.exactRank(quantile, count),
                    Arrays.stream(totals).mapToLong(WindowTotal::count).toArray(),
                    ordered,
                    estimator.lastExact(quantile),
                    found -> summary.quantiles().put(quantile, RankEvidence.of(found, summary.count(), 0))));
        }
        return summary;
    }

    /** Asks the owner that gave the totals first, since it has those slides. */
    private CompletableFuture<List<List<RangeCalls.Ranked>>> ask(
            RangeCalls.Window range, String quickest, List<RangeCalls.Question> questions) {
        List<String> owners = Stream.concat(Stream.of(quickest), services.control().replicas(range.ring()).stream())
                .distinct()
                .toList();
        return services.links()
                .rpc()
                .askInTurn(owners, RANK_PATIENCE_MS, RangeCalls.RANKS, new RangeCalls.RanksRequest(range, questions))
                .thenApply(Answer::value);
    }
}
