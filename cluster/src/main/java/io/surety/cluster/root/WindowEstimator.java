package io.surety.cluster.root;

import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.dataflow.RangeCalls;
import io.surety.cluster.net.Answer;
import io.surety.cluster.net.Async;
import io.surety.operators.counts.RankBounds;
import io.surety.platform.Loop;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a window's quantiles before all its input is in, each with a proven error. The bound rests on {@code max_rate},
 * which ingest enforces: whatever a slide may still hold beyond the readings seen counts as missing.
 */
final class WindowEstimator {
    private static final long OWNER_PATIENCE_MS = 120;
    private static final long PATIENCE_MS = 250;

    private final NodeServices services;
    private final Loop loop;
    private final List<RangeCalls.Window> ranges;
    private final List<BigDecimal> quantiles;
    private final long seconds;
    private @Nullable Estimate lastExact;
    private @Nullable Estimate lastSeen;

    /**
     * A window as far as it can be seen.
     *
     * @param evidence lacks the quantiles about which nothing is proven
     */
    record Estimate(long slide, long present, SortedMap<BigDecimal, RankEvidence> evidence) {}

    WindowEstimator(NodeServices services, Loop loop, List<RangeCalls.Window> ranges, List<BigDecimal> quantiles) {
        this.services = services;
        this.loop = loop;
        this.ranges = ranges;
        this.quantiles = quantiles;
        this.seconds = ranges.getFirst().seconds();
    }

    void noteExact(long slide, WindowSummary summary) {
        lastExact = new Estimate(slide, summary.count(), summary.quantiles());
    }

    /** Never fails: if a range's owners do not answer, what was last known is carried over, at a wider bound. */
    CompletableFuture<Estimate> estimate(StreamEntry stream, long slide) {
        List<CompletableFuture<Answer<RangeCalls.Overlay>>> overlays = ranges.stream()
                .map(range -> services.links()
                        .rpc()
                        .askAny(
                                services.control().replicas(range.ring()),
                                OWNER_PATIENCE_MS,
                                RangeCalls.OVERLAY,
                                new RangeCalls.TotalsRequest(range, slide)))
                .toList();
        CompletableFuture<Optional<Estimate>> seen = Async.then(
                        loop, Async.all(loop, overlays), answers -> findRanks(stream, slide, answers))
                .thenApply(Optional::of);
        return Async.map(
                loop,
                Async.orElse(Async.within(loop, PATIENCE_MS, "the range owners", seen), Optional.empty()),
                fresh -> {
                    Estimate best =
                            new Estimate(slide, fresh.map(Estimate::present).orElse(0L), new TreeMap<>());
                    fresh.ifPresent(estimate -> lastSeen = estimate);
                    Stream.of(lastExact, lastSeen)
                            .filter(Objects::nonNull)
                            .forEach(known -> carryOver(stream, known, best));
                    return best;
                });
    }

    private void carryOver(StreamEntry stream, Estimate known, Estimate into) {
        if (known.slide > into.slide) {
            return;
        }
        OptionalLong left = stream.maxReadings(known.slide - seconds, into.slide - seconds);
        OptionalLong entered = stream.maxReadings(known.slide, into.slide);
        if (left.isPresent() && entered.isPresent()) {
            known.evidence.forEach((quantile, evidence) -> into.evidence.merge(
                    quantile,
                    evidence.carriedOver(left.getAsLong(), entered.getAsLong()),
                    (one, other) -> one.error(quantile) <= other.error(quantile) ? one : other));
        }
    }

    private CompletableFuture<Estimate> findRanks(
            StreamEntry stream, long slide, List<Answer<RangeCalls.Overlay>> answers) {
        List<RangeCalls.Overlay> overlays = answers.stream().map(Answer::value).toList();
        long[] counts = overlays.stream().mapToLong(RangeCalls.Overlay::count).toArray();
        long present = Arrays.stream(counts).sum();
        long completeThrough = overlays.stream()
                .mapToLong(RangeCalls.Overlay::completeThrough)
                .min()
                .orElseThrow();
        OptionalLong room = stream.maxReadings(Math.max(completeThrough, slide - seconds), slide);
        Estimate estimate = new Estimate(slide, present, new TreeMap<>());
        List<CompletableFuture<Boolean>> found = new ArrayList<>();
        if (present > 0 && room.isPresent()) {
            long missing = room.getAsLong()
                    - overlays.stream().mapToLong(RangeCalls.Overlay::openCount).sum();
            for (BigDecimal quantile : quantiles) {
                RankPlace place = RankPlace.of(new RankBounds(quantile, present, missing).bestRank(), counts);
                RangeCalls.OverlayRank request = new RangeCalls.OverlayRank(
                        ranges.get(place.range()), overlays.get(place.range()).token(), place.rankInRange());
                found.add(Async.map(
                        loop,
                        services.links()
                                .rpc()
                                .call(answers.get(place.range()).node(), RangeCalls.OVERLAY_RANK, request),
                        ranked -> {
                            estimate.evidence.put(quantile, place.evidence(ranked, present, missing));
                            return true;
                        }));
            }
        }
        return Async.all(loop, found).thenApply(_ -> estimate);
    }
}
