package io.surety.cluster.ranks;

import io.surety.api.Redundancy;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.RangeCalls;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Peers;
import io.surety.mesh.Rpc;
import io.surety.operators.counts.RankBounds;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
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
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a window's quantiles before all its input is in, each with a proven error. The bound rests on {@code max_rate},
 * which ingest enforces: whatever a slide may still hold beyond the readings seen counts as missing.
 */
final class WindowEstimator {
    private static final long OWNER_PATIENCE_MS = 120;
    private static final long PATIENCE_MS = 250;
    private static final int ATTEMPTS = 2;

    /** A look calls every partition. After one that fails, a starved node rests for so many times its starvation. */
    private static final int REST_FACTOR = 20;

    private final NodeServices services;
    private final Loop loop;
    private final RangeDirectory directory;
    private final Supplier<List<BigDecimal>> quantiles;
    private final long seconds;
    private @Nullable Estimate lastExact;
    private @Nullable Estimate lastSeen;
    private long restUntilMs = Long.MIN_VALUE;

    /**
     * A window as far as it can be seen.
     *
     * @param seen whether the range owners have answered about this slide. If not, no reading is {@code present}.
     * @param failures the further readings whose measure cannot be computed. None ever leaves, so the slide's aggregate fails.
     * @param evidence lacks the quantiles about which nothing is proven
     */
    record Estimate(
            long slide, boolean seen, long present, long failures, SortedMap<BigDecimal, RankEvidence> evidence) {
        static Estimate of(long slide, WindowSummary exact) {
            return new Estimate(slide, true, exact.count(), exact.failures(), exact.quantiles());
        }
    }

    WindowEstimator(
            NodeServices services, RangeDirectory directory, long seconds, Supplier<List<BigDecimal>> quantiles) {
        this.services = services;
        this.loop = directory.loop();
        this.directory = directory;
        this.quantiles = quantiles;
        this.seconds = seconds;
    }

    void noteExact(long slide, WindowSummary summary) {
        lastExact = Estimate.of(slide, summary);
    }

    @Nullable
    RankEvidence lastExact(BigDecimal quantile) {
        return lastExact == null ? null : lastExact.evidence.get(quantile);
    }

    /** Never fails: if a range's owners do not answer, what was last known is carried over, at a wider bound. */
    CompletableFuture<Estimate> estimate(StreamEntry stream, long slide) {
        Clock clock = services.links().platform().clock();
        Peers peers = services.links().peers();
        if (clock.monotonicMs() < restUntilMs && peers.starvationMs() > 0) {
            return CompletableFuture.completedFuture(fromWhatIsKnown(stream, slide));
        }
        CompletableFuture<Optional<Estimate>> seen =
                look(stream, slide, ATTEMPTS).thenApply(Optional::of);
        return Async.map(
                loop,
                Async.orElse(Async.within(loop, PATIENCE_MS, "the range owners", seen), Optional.empty()),
                fresh -> {
                    fresh.ifPresentOrElse(
                            estimate -> lastSeen = estimate,
                            () -> restUntilMs = clock.monotonicMs() + REST_FACTOR * peers.starvationMs());
                    return fromWhatIsKnown(stream, slide);
                });
    }

    private Estimate fromWhatIsKnown(StreamEntry stream, long slide) {
        List<Estimate> known =
                Stream.of(lastExact, lastSeen).filter(Objects::nonNull).toList();
        List<Estimate> ofSlide =
                known.stream().filter(each -> each.slide == slide).toList();
        Estimate best = new Estimate(
                slide,
                !ofSlide.isEmpty(),
                ofSlide.stream().mapToLong(Estimate::present).max().orElse(0),
                ofSlide.stream().mapToLong(Estimate::failures).max().orElse(0),
                new TreeMap<>());
        // Only the owners can say whether a reading that failed an earlier window has left this one.
        if (best.seen || known.stream().noneMatch(each -> each.failures > 0 && each.slide > slide - seconds)) {
            known.forEach(each -> carryOver(stream, each, best));
        }
        return best;
    }

    /** Looks again if the boundaries or a window moved between the rounds. */
    private CompletableFuture<Estimate> look(StreamEntry stream, long slide, int attempts) {
        List<RangeCalls.Window> ranges = directory.windows(seconds);
        List<CompletableFuture<Answer<RangeCalls.Overlay>>> overlays = ranges.stream()
                .map(range -> askForOverlay(range, slide, ranges.size()))
                .toList();
        return Async.then(loop, Async.all(loop, overlays), answers -> {
            CompletableFuture<Estimate> found = Async.call(loop, () -> findRanks(stream, slide, ranges, answers));
            return attempts == 1 ? found : Async.recover(loop, found, _ -> look(stream, slide, attempts - 1));
        });
    }

    /** In a larger cluster, asking this node first would make it build the overlays of all three of its ranges. */
    private CompletableFuture<Answer<RangeCalls.Overlay>> askForOverlay(
            RangeCalls.Window range, long slide, int ranges) {
        Rpc rpc = services.links().rpc();
        List<String> owners = services.control().replicas(range.ring());
        RangeCalls.TotalsRequest request = new RangeCalls.TotalsRequest(range, slide);
        return ranges > Redundancy.OWNERS
                ? rpc.askInTurn(owners, OWNER_PATIENCE_MS, RangeCalls.OVERLAY, request)
                : rpc.askAny(owners, OWNER_PATIENCE_MS, RangeCalls.OVERLAY, request);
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
            StreamEntry stream, long slide, List<RangeCalls.Window> ranges, List<Answer<RangeCalls.Overlay>> answers) {
        List<RangeCalls.Overlay> overlays = answers.stream().map(Answer::value).toList();
        CountsEntry entry = directory.coveredBy(ranges);
        // Open slides are not settled. Any boundaries will do for them, so long as all owners have used the same.
        Optional<Long> layout = entry.layoutAt(slide).map(CountsEntry.Layout::after);
        if (!overlays.stream().allMatch(overlay -> layout.equals(Optional.of(overlay.layout())))) {
            throw SuretyException.unavailable("the boundaries are moving");
        }
        long[] counts = overlays.stream().mapToLong(RangeCalls.Overlay::count).toArray();
        long present = Arrays.stream(counts).sum();
        long completeThrough = overlays.stream()
                .mapToLong(RangeCalls.Overlay::completeThrough)
                .min()
                .orElseThrow();
        OptionalLong room = stream.maxReadings(Math.max(completeThrough, slide - seconds), slide);
        Estimate estimate = new Estimate(
                slide,
                true,
                present,
                overlays.stream().mapToLong(RangeCalls.Overlay::failures).sum(),
                new TreeMap<>());
        List<RankSearch> searches = new ArrayList<>();
        long missing = room.orElse(-1)
                - overlays.stream().mapToLong(RangeCalls.Overlay::openCount).sum();
        // A controller that has been deposed may not know that the limit was raised.
        if (present > 0 && missing >= 0) {
            for (BigDecimal quantile : quantiles.get()) {
                searches.add(new RankSearch(
                        slide,
                        new RankBounds(quantile, present, missing).bestRank(),
                        counts,
                        entry.isOrdered(slide, seconds),
                        lastExact(quantile),
                        found -> estimate.evidence.put(quantile, RankEvidence.of(found, present, missing))));
            }
        }
        RankSearch.Owners owners = (range, questions) -> services.links()
                .rpc()
                .followUp(
                        answers.get(range).node(),
                        RangeCalls.OVERLAY_RANK,
                        new RangeCalls.OverlayRank(
                                ranges.get(range), overlays.get(range).token(), questions));
        return RankSearch.run(loop, searches, owners).thenApply(_ -> estimate);
    }
}
