package io.surety.stages.shared;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Method;
import io.surety.operators.counts.GroupKey;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.Ranks;
import io.surety.operators.counts.ValueCell;
import io.surety.platform.Network;
import java.util.ArrayList;
import java.util.List;

/** What a root asks of the owners of a value range. Every request names its slides, so any owner answers alike. */
public final class RangeCalls {
    /** A window over one range's ring. */
    public record Window(FeedId ring, long seconds, boolean ranks) {}

    /** Asks what the range holds in the windows that end past a slide, and for the parts of some cells in the first of them. */
    public record TotalsRequest(Window window, long slide, List<ValueCell> likely) {}

    /** Asks what the range can see of the window that ends at a slide. */
    public record OverlayRequest(Window window, long slide) {}

    /** A value, or the part of a cell that starts at it, with the readings below it and up to its end. */
    public record Ranked(long value, long below, long atMost) {}

    /** The last slide that an owner has counted itself, and where the layout that it used starts. */
    public record Collected(long slide, long layout) {}

    /**
     * A range's totals, with proof of the boundaries behind them.
     *
     * @param likely by cell. Empty if the totals change more than once, since the tree would have to move back for the others.
     */
    public record Totals(RangeWindow.Totals windows, List<List<Ranked>> likely, Collected lastCollected) {}

    /** The estimated cost of one bucket. */
    public record BucketCost(int bucket, long ns) {}

    /** The cost of an owner's newest {@link #SLIDES} slides and of the newest alone, and a running total of its CPU time. */
    public record Load(long through, List<BucketCost> buckets, List<BucketCost> newest, long cpuNs) {
        public static final int SLIDES = 2;

        public long estimatedNs() {
            return buckets.stream().mapToLong(BucketCost::ns).sum();
        }
    }

    /**
     * What one owner can see of a window whose input is not all in.
     *
     * @param token names this view, at that owner
     * @param completeThrough the slides up to this one are counted in full
     * @param openCount how many of the counted readings lie in later slides
     * @param layout where the layout of the last slide starts, which also identifies all before it
     */
    public record Overlay(long token, long count, long completeThrough, long openCount, long layout) {}

    /** Puts questions to an overlay. */
    public record OverlayRank(Window window, long token, List<Question> questions) {}

    /** About one group's readings, or all, in the range and the window that ends at a slide. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    public sealed interface Question {
        long slide();

        GroupKey group();

        List<Ranked> answer(Ranks ranks);
    }

    /** Asks for the value at a rank, from 1. */
    public record ValueAt(long slide, GroupKey group, long rank) implements Question {
        @Override
        public List<Ranked> answer(Ranks ranks) {
            long value = ranks.valueAtRank(rank);
            return List.of(new Ranked(value, ranks.countBelow(value), ranks.countAtMost(value)));
        }
    }

    /** Asks for the counts of a cell's parts. */
    public record PartsOf(long slide, GroupKey group, ValueCell cell) implements Question {
        @Override
        public List<Ranked> answer(Ranks ranks) {
            List<Ranked> parts = new ArrayList<>();
            cell.countParts(
                    ranks::countAtMost, (lowest, below, atMost) -> parts.add(new Ranked(lowest, below, atMost)));
            return parts;
        }
    }

    /** Puts questions, which are in slide order. */
    public record RanksRequest(Window window, List<Question> questions) {}

    public static final Method<OverlayRequest, Overlay> OVERLAY = new Method<>("range.overlay", Network.Lane.URGENT) {};

    public static final Method<OverlayRank, List<List<Ranked>>> OVERLAY_RANK =
            new Method<>("range.overlay-rank", Network.Lane.URGENT) {};

    public static final Method<TotalsRequest, Totals> TOTALS = new Method<>("range.totals", Network.Lane.URGENT) {};

    public static final Method<RanksRequest, List<List<Ranked>>> RANKS =
            new Method<>("range.ranks", Network.Lane.URGENT) {};

    public static final Method<FeedId, Load> LOAD = new Method<>("range.load", Network.Lane.URGENT) {};

    private RangeCalls() {}
}
