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

    /** Asks what the range holds in the windows that end past {@code after}. */
    public record TotalsRequest(Window window, long after) {}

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

    public static final Method<TotalsRequest, RangeWindow.Totals> TOTALS = new Method<>(
            "range.totals",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> request.window.write(out).putSigned(request.after),
                    in -> new TotalsRequest(Window.read(in), in.getSigned())),
            new Codec<>(
                    (out, totals) -> TOTAL_LIST.write(
                            out.putSigned(totals.after()).putSigned(totals.through()), totals.changes()),
                    in -> new RangeWindow.Totals(in.getSigned(), in.getSigned(), TOTAL_LIST.read(in))));

    public static final Method<RanksRequest, List<Long>> RANKS = new Method<>(
            "range.ranks",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> RANK_LIST.write(request.window.write(out), request.ranks),
                    in -> new RanksRequest(Window.read(in), RANK_LIST.read(in))),
            Codec.LONG.list());

    private RangeCalls() {}
}
