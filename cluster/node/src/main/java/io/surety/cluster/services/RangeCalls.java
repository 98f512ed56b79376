package io.surety.cluster.services;

import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.ValueCell;
import io.surety.operators.counts.ValueRange;
import io.surety.operators.counts.WindowTotal;
import io.surety.platform.Network;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** What a root asks of the owners of a value range. Every request names its slides, so any owner answers alike. */
public final class RangeCalls {
    /** A window over one range's ring, as in {@link Work.Window}. */
    public record Window(FeedId ring, long seconds, boolean ranks, long apartFor) {
        public Work work() {
            return new Work.Window(ring.owner(), seconds, ranks, apartFor);
        }

        ByteWriter write(ByteWriter out) {
            return ring.write(out).putVarint(seconds).putBoolean(ranks).putVarint(apartFor);
        }

        static Window read(ByteReader in) {
            return new Window(FeedId.read(in), in.getVarint(), in.getBoolean(), in.getVarint());
        }
    }

    /** Asks what the range holds: in the windows that end past a slide, or as an overlay, in the one that ends at it. */
    public record TotalsRequest(Window window, long slide) {}

    /** A value, or the part of a cell that starts at it, with the readings below it and up to its end. */
    public record Ranked(long value, long below, long atMost) {}

    /** The last slide that an owner has counted itself, and where the layout that it used starts. */
    public record Collected(long slide, long layout) {}

    /** A range's totals, with proof of the boundaries behind them. */
    public record Totals(RangeWindow.Totals windows, Collected lastCollected) {}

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
     * @param failures the further readings whose measure cannot be computed
     * @param openCount how many of the counted readings lie in later slides
     * @param layout where the layout of the last slide starts, which also identifies all before it
     */
    public record Overlay(long token, long count, long failures, long completeThrough, long openCount, long layout) {}

    /** Puts questions to an overlay. */
    public record OverlayRank(Window window, long token, List<Question> questions) {}

    /** About the range's readings in the window that ends at a slide. */
    public sealed interface Question {
        long slide();

        List<Ranked> answer(LongUnaryOperator valueAtRank, LongUnaryOperator countAtMost);
    }

    /** Asks for the value at a rank, from 1. */
    public record ValueAt(long slide, long rank) implements Question {
        @Override
        public List<Ranked> answer(LongUnaryOperator valueAtRank, LongUnaryOperator countAtMost) {
            long value = valueAtRank.applyAsLong(rank);
            return List.of(new Ranked(
                    value,
                    value == Long.MIN_VALUE ? 0 : countAtMost.applyAsLong(value - 1),
                    countAtMost.applyAsLong(value)));
        }
    }

    /** Asks for the counts of a cell's parts. */
    public record PartsOf(long slide, ValueCell cell) implements Question {
        @Override
        public List<Ranked> answer(LongUnaryOperator valueAtRank, LongUnaryOperator countAtMost) {
            List<Ranked> parts = new ArrayList<>();
            cell.countParts(countAtMost, (lowest, below, atMost) -> parts.add(new Ranked(lowest, below, atMost)));
            return parts;
        }
    }

    /** Puts questions, which are in slide order. */
    public record RanksRequest(Window window, List<Question> questions) {}

    private static final Codec<List<Question>> QUESTIONS = new Codec<Question>(
                    (out, question) -> {
                        switch (question) {
                            case ValueAt(long slide, long rank) ->
                                out.putBoolean(true).putSigned(slide).putVarint(rank);
                            case PartsOf(long slide, ValueCell cell) ->
                                out.putBoolean(false)
                                        .putSigned(slide)
                                        .putSigned(cell.lowest())
                                        .putSigned(cell.highest());
                        }
                    },
                    in -> in.getBoolean()
                            ? new ValueAt(in.getSigned(), in.getVarint())
                            : new PartsOf(in.getSigned(), new ValueCell(in.getSigned(), in.getSigned())))
            .list();
    private static final Codec<List<BucketCost>> BUCKETS = new Codec<BucketCost>(
                    (out, bucket) -> out.putVarint(bucket.bucket).putVarint(bucket.ns),
                    in -> new BucketCost(in.getCount(ValueRange.BUCKETS - 1), in.getVarint()))
            .list();
    private static final Codec<List<WindowTotal>> TOTAL_LIST =
            new Codec<WindowTotal>((out, total) -> total.write(out), WindowTotal::read).list();

    private static final Codec<Ranked> RANKED = new Codec<>(
            (out, ranked) -> out.putSigned(ranked.value).putVarint(ranked.below).putVarint(ranked.atMost),
            in -> new Ranked(in.getSigned(), in.getVarint(), in.getVarint()));
    private static final Codec<TotalsRequest> TOTALS_REQUEST = new Codec<>(
            (out, request) -> request.window.write(out).putSigned(request.slide),
            in -> new TotalsRequest(Window.read(in), in.getSigned()));

    public static final Method<TotalsRequest, Overlay> OVERLAY = new Method<>(
            "range.overlay",
            Network.Lane.URGENT,
            TOTALS_REQUEST,
            new Codec<>(
                    (out, overlay) -> out.putLong(overlay.token)
                            .putVarint(overlay.count)
                            .putVarint(overlay.failures)
                            .putSigned(overlay.completeThrough)
                            .putVarint(overlay.openCount)
                            .putSigned(overlay.layout),
                    in -> new Overlay(
                            in.getLong(),
                            in.getVarint(),
                            in.getVarint(),
                            in.getSigned(),
                            in.getVarint(),
                            in.getSigned())));

    public static final Method<OverlayRank, List<List<Ranked>>> OVERLAY_RANK = new Method<>(
            "range.overlay-rank",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) ->
                            QUESTIONS.write(request.window.write(out).putLong(request.token), request.questions),
                    in -> new OverlayRank(Window.read(in), in.getLong(), QUESTIONS.read(in))),
            RANKED.list().list());

    public static final Method<TotalsRequest, Totals> TOTALS = new Method<>(
            "range.totals",
            Network.Lane.URGENT,
            TOTALS_REQUEST,
            new Codec<>(
                    (out, totals) -> {
                        TOTAL_LIST.write(
                                out.putSigned(totals.windows.after()).putSigned(totals.windows.through()),
                                totals.windows.changes());
                        out.putSigned(totals.lastCollected.slide).putSigned(totals.lastCollected.layout);
                    },
                    in -> new Totals(
                            new RangeWindow.Totals(in.getSigned(), in.getSigned(), TOTAL_LIST.read(in)),
                            new Collected(in.getSigned(), in.getSigned()))));

    public static final Method<RanksRequest, List<List<Ranked>>> RANKS = new Method<>(
            "range.ranks",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> QUESTIONS.write(request.window.write(out), request.questions),
                    in -> new RanksRequest(Window.read(in), QUESTIONS.read(in))),
            RANKED.list().list());

    public static final Method<FeedId, Load> LOAD = new Method<>(
            "range.load",
            Network.Lane.URGENT,
            new Codec<>((out, ring) -> ring.write(out), FeedId::read),
            new Codec<>(
                    (out, load) -> {
                        BUCKETS.write(out.putSigned(load.through), load.buckets);
                        BUCKETS.write(out, load.newest);
                        out.putVarint(load.cpuNs);
                    },
                    in -> new Load(in.getSigned(), BUCKETS.read(in), BUCKETS.read(in), in.getVarint())));

    private RangeCalls() {}
}
