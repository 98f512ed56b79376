package io.surety.cluster.root;

import io.surety.cluster.catalog.CountsEntry;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.dataflow.RangeCalls;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.net.Answer;
import io.surety.cluster.net.Async;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.RankBounds;
import io.surety.operators.counts.WindowTotal;
import io.surety.platform.Loop;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one window's exact quantiles, slide after slide, for all the tasks that use it. The owners' totals say which
 * range holds a rank, and that range's owner gives the value.
 */
final class WindowSeries {
    private static final int MAX_SUMMARIES_AHEAD = 8_192;
    private static final long RANK_PATIENCE_MS = 40;

    private final NodeServices services;
    private final Loop loop;
    private final List<RangeCalls.Window> ranges = new ArrayList<>();
    private final List<BigDecimal> quantiles;
    private final Runnable onProgress;
    private final WindowEstimator estimator;

    /** Each holds from its slide until the next one's. */
    private final NavigableMap<Long, WindowSummary> summaries = new TreeMap<>();

    private List<CompletableFuture<Answer<RangeWindow.Totals>>> asked = List.of();
    private long through = Long.MIN_VALUE;
    private long consumed = Long.MIN_VALUE;
    private long progressedAtMs;
    private boolean busy;
    private boolean stopped;

    private record Batch(long through, NavigableMap<Long, WindowSummary> summaries) {}

    /** The ranks wanted from one range, and where their values go. */
    private record Lookups(List<RangeCalls.Rank> ranks, List<Consumer<RangeCalls.Ranked>> sinks) {}

    WindowSeries(
            NodeServices services,
            Loop loop,
            CountsEntry counts,
            long seconds,
            List<BigDecimal> quantiles,
            Runnable onProgress) {
        this.services = services;
        this.loop = loop;
        this.quantiles = quantiles;

        this.onProgress = onProgress;
        for (int range = 0; range < counts.ranges().size(); range++) {
            ranges.add(new RangeCalls.Window(FeedId.counts(counts.id(), range), seconds));
        }
        this.estimator = new WindowEstimator(services, loop, ranges, quantiles);
        this.progressedAtMs = services.links().clock().nowMs();
    }

    static WindowSeries slowest(Collection<WindowSeries> series) {
        return series.stream()
                .min(Comparator.comparingLong(WindowSeries::through))
                .orElseThrow();
    }

    WindowEstimator estimator() {
        return estimator;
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

    /** Forgets what every task has decided, and looks further ahead if there is room. */
    void consumedThrough(long slide) {
        Long oldestNeeded = summaries.floorKey(slide + 1);
        if (oldestNeeded != null) {
            summaries.headMap(oldestNeeded).clear();
        }
        consumed = slide;
        if (!busy && summaries.size() < MAX_SUMMARIES_AHEAD) {
            busy = true;
            Async.insist(loop, () -> !stopped, this::nextBatch, batch -> {
                summaries.putAll(batch.summaries);
                through = batch.through;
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
                return "the counts of slide " + (through + 1) + " at value range " + range;
            }
        }
        return "the ranks of slide " + (through + 1);
    }

    void stop() {
        stopped = true;
    }

    private CompletableFuture<Batch> nextBatch() {
        // Slides that every task has answered by estimate are not looked up again.
        through = Math.max(through, consumed);
        asked = ranges.stream()
                .map(range -> services.links()
                        .rpc()
                        .askAny(
                                services.control().replicas(range.ring()),
                                0,
                                RangeCalls.TOTALS,
                                new RangeCalls.TotalsRequest(range, through)))
                .toList();
        return Async.then(loop, Async.all(loop, asked), this::findQuantiles);
    }

    private CompletableFuture<Batch> findQuantiles(List<Answer<RangeWindow.Totals>> answers) {
        long end = answers.stream()
                .mapToLong(answer -> answer.value().through())
                .min()
                .orElseThrow();
        SortedMap<Long, @Nullable WindowTotal[]> changes = new TreeMap<>();
        for (int range = 0; range < ranges.size(); range++) {
            for (WindowTotal total : answers.get(range).value().changes()) {
                if (total.slide() <= end) {
                    changes.computeIfAbsent(total.slide(), _ -> new WindowTotal[ranges.size()])[range] = total;
                }
            }
        }
        Batch batch = new Batch(end, new TreeMap<>());
        List<Lookups> lookups = ranges.stream()
                .map(_ -> new Lookups(new ArrayList<>(), new ArrayList<>()))
                .toList();
        WindowTotal[] totals = new WindowTotal[ranges.size()];
        changes.forEach((slide, changed) -> {
            Arrays.setAll(totals, range -> Objects.requireNonNullElse(changed[range], totals[range]));
            batch.summaries.put(slide, summarize(slide, totals, lookups));
        });
        List<CompletableFuture<Boolean>> found = new ArrayList<>();
        for (int range = 0; range < ranges.size(); range++) {
            if (!lookups.get(range).ranks.isEmpty()) {
                found.add(lookUp(ranges.get(range), answers.get(range).node(), lookups.get(range)));
            }
        }
        return Async.all(loop, found).thenApply(_ -> batch);
    }

    private WindowSummary summarize(long slide, WindowTotal[] totals, List<Lookups> lookups) {
        long count = 0;
        long failures = 0;
        BigInteger sum = BigInteger.ZERO;
        for (WindowTotal total : totals) {
            count += total.count();
            failures += total.failures();
            sum = sum.add(total.sum());
        }
        WindowSummary summary = new WindowSummary(count, sum, failures, new TreeMap<>());
        for (BigDecimal quantile : count == 0 ? List.<BigDecimal>of() : quantiles) {
            RankPlace place = RankPlace.of(
                    RankBounds.exactRank(quantile, count),
                    Arrays.stream(totals).mapToLong(WindowTotal::count).toArray());
            lookups.get(place.range()).ranks.add(new RangeCalls.Rank(slide, place.rankInRange()));
            lookups.get(place.range())
                    .sinks
                    .add(ranked -> summary.quantiles().put(quantile, place.evidence(ranked, summary.count(), 0)));
        }
        return summary;
    }

    /** Asks the owner that gave the totals first, since it has those slides. */
    private CompletableFuture<Boolean> lookUp(RangeCalls.Window range, String quickest, Lookups lookups) {
        List<String> owners = Stream.concat(Stream.of(quickest), services.control().replicas(range.ring()).stream())
                .distinct()
                .toList();
        return Async.map(
                loop,
                services.links()
                        .rpc()
                        .askInTurn(
                                owners,
                                RANK_PATIENCE_MS,
                                RangeCalls.RANKS,
                                new RangeCalls.RanksRequest(range, lookups.ranks)),
                answer -> {
                    for (int i = 0; i < lookups.sinks.size(); i++) {
                        lookups.sinks.get(i).accept(answer.value().get(i));
                    }
                    return true;
                });
    }
}
