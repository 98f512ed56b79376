package io.surety.cluster.dataflow;

import io.surety.cluster.feed.FeedId;
import io.surety.cluster.net.Codec;
import io.surety.cluster.net.Method;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.WindowTotal;
import io.surety.platform.Network;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** What a root asks of the owners of a value range. Every request names its slides, so any owner answers alike. */
public final class RangeCalls {
    /** A window over one range's ring. */
    public record Window(FeedId ring, long seconds) {
        ByteWriter write(ByteWriter out) {
            return ring.write(out).putVarint(seconds);
        }

        static Window read(ByteReader in) {
            return new Window(FeedId.read(in), in.getVarint());
        }
    }

    /** Asks what the range holds: in the windows that end past a slide, or as an overlay, in the one that ends at it. */
    public record TotalsRequest(Window window, long slide) {}

    /** A value, with the range's readings below it and up to it. */
    public record Ranked(long value, long below, long atMost) {
        static Ranked of(long value, LongUnaryOperator countAtMost) {
            return new Ranked(
                    value,
                    value == Long.MIN_VALUE ? 0 : countAtMost.applyAsLong(value - 1),
                    countAtMost.applyAsLong(value));
        }
    }

    /**
     * What one owner can see of a window whose input is not all in.
     *
     * @param token names this view, at that owner
     * @param completeThrough the slides up to this one are counted in full
     * @param openCount how many of the counted readings lie in later slides
     */
    public record Overlay(long token, long count, long completeThrough, long openCount) {}

    /** Asks for the value at a rank of an overlay. */
    public record OverlayRank(Window window, long token, long rank) {}

    /** A rank within the range, from 1, in the window that ends at a slide. */
    public record Rank(long slide, long rank) {}

    /** Asks for the values at ranks, which are in slide order. */
    public record RanksRequest(Window window, List<Rank> ranks) {}

    private static final Codec<List<Rank>> RANK_LIST = new Codec<Rank>(
                    (out, rank) -> out.putSigned(rank.slide).putVarint(rank.rank),
                    in -> new Rank(in.getSigned(), in.getVarint()))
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
                            .putSigned(overlay.completeThrough)
                            .putVarint(overlay.openCount),
                    in -> new Overlay(in.getLong(), in.getVarint(), in.getSigned(), in.getVarint())));

    public static final Method<OverlayRank, Ranked> OVERLAY_RANK = new Method<>(
            "range.overlay-rank",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) ->
                            request.window.write(out).putLong(request.token).putVarint(request.rank),
                    in -> new OverlayRank(Window.read(in), in.getLong(), in.getVarint())),
            RANKED);

    public static final Method<TotalsRequest, RangeWindow.Totals> TOTALS = new Method<>(
            "range.totals",
            Network.Lane.URGENT,
            TOTALS_REQUEST,
            new Codec<>(
                    (out, totals) -> TOTAL_LIST.write(
                            out.putSigned(totals.after()).putSigned(totals.through()), totals.changes()),
                    in -> new RangeWindow.Totals(in.getSigned(), in.getSigned(), TOTAL_LIST.read(in))));

    public static final Method<RanksRequest, List<Ranked>> RANKS = new Method<>(
            "range.ranks",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> RANK_LIST.write(request.window.write(out), request.ranks),
                    in -> new RanksRequest(Window.read(in), RANK_LIST.read(in))),
            RANKED.list());

    private RangeCalls() {}
}
