package io.surety.cluster.ranks;

import io.surety.api.NodeAddress;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.RangeCalls;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.FeedReader;
import io.surety.dataflow.host.Milestone;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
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
public final class WindowSeries {
    private static final int MAX_SUMMARIES_AHEAD = 8_192;
    private static final int KEPT_WHEN_SHORT = 1_024;
    private static final long LEAST_TURN_MS = 1_000;
    private static final long SUMMARY_BYTES = 320;
    private static final long QUANTILE_BYTES = 112;
    private static final long RANK_PATIENCE_MS = 40;
    private static final long LONGEST_REST_MS = 500;
    private static final long LONE_OWNER_PATIENCE_MS = 20_000;

    private final NodeServices services;
    private final Loop loop;
    private final RangeDirectory directory;
    private final long seconds;

    private final Runnable onProgress;
    private final WindowEstimator estimator;
    private final WatchedValues watched = new WatchedValues();

    private final KnownSummaries known = new KnownSummaries();

    private List<CompletableFuture<Answer<RangeCalls.Totals>>> asked = List.of();
    private List<BigDecimal> quantiles = List.of();
    private List<Long> positions = List.of(Long.MIN_VALUE);
    // Whether it is the turn of a task whose summaries were let go, and until when.
    private boolean goingBack;
    private long wentBackAtMs;
    private long backUntilMs;
    private long last = Long.MAX_VALUE;
    private long restMs;
    private long chargedBytes;
    private long progressedAtMs;
    /** Answers to the requests of earlier rounds are ignored. */
    private int round;

    private boolean busy;
    private boolean stopped;

    private record Batch(long after, long through, NavigableMap<Long, WindowSummary> summaries) {}

    public WindowSeries(NodeServices services, RangeDirectory directory, long seconds, Runnable onProgress) {
        this.services = services;
        this.loop = directory.loop();
        this.directory = directory;
        this.seconds = seconds;

        this.onProgress = onProgress;
        this.estimator = new WindowEstimator(services, directory, seconds, () -> quantiles);
        this.progressedAtMs = services.links().clock().nowMs();
    }

    /** The window at an undecided slide, as far as it can be seen. Its owners cannot look back at one that is known. */
    CompletableFuture<WindowEstimator.Estimate> estimate(StreamEntry stream, long slide) {
        if (known.has(slide)) {
            return CompletableFuture.completedFuture(WindowEstimator.Estimate.of(slide, at(slide)));
        }
        return known.endOfGapAt(slide - 1) == null
                ? estimator.estimate(stream, slide)
                : CompletableFuture.completedFuture(new WindowEstimator.Estimate(slide, false, 0, 0, new TreeMap<>()));
    }

    /** From the next slide that it looks up, through the last that some task needs. */
    public void find(List<BigDecimal> wanted, long through) {
        last = through;
        quantiles = wanted;
    }

    /** For a task that joins at a slide. What is known past that may have gaps, or lack the task's quantiles. */
    public void goBackTo(long position) {
        known.forgetAfter(position);
        round++;
        busy = false;
    }

    public WatchedValues watched() {
        return watched;
    }

    public long progressedAtMs() {
        return progressedAtMs;
    }

    long newest() {
        return known.newest();
    }

    /** How far a task can go that has decided a slide. */
    long throughFrom(long decided) {
        return known.throughFrom(decided);
    }

    public WindowSummary at(long slide) {
        return known.at(slide);
    }

    /** The next slide whose summary may differ, or Long.MAX_VALUE. */
    long changeAfter(long slide) {
        return known.changeAfter(slide);
    }

    /**
     * Takes the last slide that each task has decided, in rising order, and looks further if there is room. A task that is
     * stuck on another window has its summaries kept while the others go on, or if heap is short, found again later.
     */
    public void consumedThrough(List<Long> decided) {
        positions = decided;
        known.forgetThrough(positions.getFirst());
        if (known.size() >= MAX_SUMMARIES_AHEAD && !heap().admits(0, Integer.MIN_VALUE)) {
            known.thin(positions, KEPT_WHEN_SHORT);
        }
        charge(stopped ? 0 : Math.max(0, known.size() - MAX_SUMMARIES_AHEAD));
        if (!busy && (hasRoom() || positionAtGap() != null)) {
            busy = true;
            int asking = round;
            long next = Objects.requireNonNullElse(positionAtGap(), Math.max(known.newest(), positions.getFirst())) + 1;
            services.control()
                    .inGoodTime(
                            loop,
                            directory.streamId(),
                            next,
                            () -> Async.insist(
                                    loop, () -> !stopped && round == asking, this::nextBatchOrRest, this::take));
        }
    }

    private void take(Batch batch) {
        long nowMs = services.links().clock().nowMs();
        if (batch.through > known.newest()) {
            Milestone.RANKED.passed(services.links(), seconds, batch.through);
            estimator.noteExact(
                    batch.through,
                    Objects.requireNonNull(batch.summaries.lastEntry()).getValue());
        } else if (backUntilMs == Long.MAX_VALUE) {
            // The owners have one tree, and may have taken long to move it, so a turn lasts at least as long again.
            backUntilMs = nowMs + Math.max(LEAST_TURN_MS, nowMs - wentBackAtMs);
        }
        known.add(batch.after, batch.through, batch.summaries);
        progressedAtMs = nowMs;
        restMs = 0;
        busy = false;
        onProgress.run();
    }

    public String waitingFor() {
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

    public boolean isStopped() {
        return stopped;
    }

    public void stop() {
        stopped = true;
        charge(0);
    }

    private boolean hasRoom() {
        return Math.max(known.newest(), positions.getFirst()) < last
                && (known.size() < MAX_SUMMARIES_AHEAD || known.sizeFrom(positions.getLast()) < MAX_SUMMARIES_AHEAD);
    }

    /** That of the slowest task whose next summary was let go. */
    private @Nullable Long positionAtGap() {
        return positions.stream()
                .filter(position -> known.endOfGapAt(position) != null)
                .findFirst()
                .orElse(null);
    }

    /** The slide to go on from. Tasks that are at a gap take turns with those that wait for new slides. */
    private long nextStart() {
        Long atGap = positionAtGap();
        boolean othersWait = atGap != null && hasRoom() && directory.safeThrough() > known.newest();
        if (atGap == null
                || (othersWait && (!goingBack || services.links().clock().nowMs() >= backUntilMs))) {
            goingBack = false;
            // Slides that every task has answered by estimate are not looked up again.
            return Math.max(known.newest(), positions.getFirst());
        }
        if (!goingBack) {
            goingBack = true;
            wentBackAtMs = services.links().clock().nowMs();
            backUntilMs = Long.MAX_VALUE;
        }
        return atGap;
    }

    private void charge(int kept) {
        long bytes = kept * (SUMMARY_BYTES + QUANTILE_BYTES * quantiles.size());
        heap().charge(HeapBudget.Use.TASKS, bytes - chargedBytes);
        chargedBytes = bytes;
    }

    private HeapBudget heap() {
        return services.links().platform().heap();
    }

    /** The ranges of hundreds of new tasks take seconds to start, and to ask them all again and again would cost the running ones. */
    private CompletableFuture<Batch> nextBatchOrRest() {
        CompletableFuture<Batch> batch = nextBatch();
        return directory.isSettled()
                ? batch
                : Async.recover(loop, batch, refusal -> {
                    restMs = Math.min(LONGEST_REST_MS, 2 * restMs + 10);
                    return Async.then(loop, Async.delay(loop, restMs), _ -> CompletableFuture.failedFuture(refusal));
                });
    }

    private CompletableFuture<Batch> nextBatch() {
        long after = nextStart();
        long limit = Objects.requireNonNullElse(known.endOfGapAt(after), last);
        List<RangeCalls.Window> ranges = directory.windows(seconds);
        asked = ranges.stream()
                .map(range -> services.links()
                        .rpc()
                        .askAny(ownersToAsk(range), 0, RangeCalls.TOTALS, new RangeCalls.TotalsRequest(range, after)))
                .toList();
        return Async.then(loop, Async.all(loop, asked), answers -> findQuantiles(after, limit, ranges, answers));
    }

    /** A live window has all its owners keep up. For a query one will do, unless it gets nowhere. */
    private List<String> ownersToAsk(RangeCalls.Window range) {
        List<String> owners = services.control().replicas(range.ring());
        List<String> reachable =
                owners.stream().filter(services.links().peers()::reachable).toList();
        boolean stalled = services.links().clock().nowMs() - progressedAtMs > LONE_OWNER_PATIENCE_MS;
        return !ends() || stalled || reachable.isEmpty() ? owners : List.of(reachable.getFirst());
    }

    private boolean ends() {
        return last != Long.MAX_VALUE;
    }

    private CompletableFuture<Batch> findQuantiles(
            long after, long limit, List<RangeCalls.Window> ranges, List<Answer<RangeCalls.Totals>> answers) {
        CountsEntry counts = directory.coveredBy(ranges);
        long end = Math.min(limit, directory.settledThrough());
        for (Answer<RangeCalls.Totals> answer : answers) {
            requireSameBoundaries(counts, answer);
            end = Math.min(end, answer.value().windows().through());
        }
        if (end <= after) {
            throw SuretyException.unavailable("the boundaries of slide " + (after + 1) + " are not settled");
        }
        SortedMap<Long, @Nullable WindowTotal[]> changes = new TreeMap<>();
        for (int range = 0; range < ranges.size(); range++) {
            for (WindowTotal total : answers.get(range).value().windows().changes()) {
                if (total.slide() <= end) {
                    changes.computeIfAbsent(total.slide(), _ -> new WindowTotal[ranges.size()])[range] = total;
                }
            }
        }
        Milestone.TOTALLED.passed(services.links(), seconds, end);
        Batch batch = new Batch(after, end, new TreeMap<>());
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
                .askInTurn(
                        owners,
                        ends() ? FeedReader.PATIENCE_FOR_NEW_MS : RANK_PATIENCE_MS,
                        RangeCalls.RANKS,
                        new RangeCalls.RanksRequest(range, questions))
                .thenApply(Answer::value);
    }
}
