package io.surety.cluster.services;

import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.Extract;
import io.surety.ingest.Receipt;
import io.surety.ingest.Stamp;
import io.surety.ingest.hold.EarlySlide;
import io.surety.ingest.hold.RollCall;
import io.surety.ingest.log.Command;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.operators.Globals;
import io.surety.operators.counts.ValueRange;
import io.surety.operators.early.Proposal;
import io.surety.operators.graph.Parcel;
import io.surety.platform.Network;
import io.surety.protocol.HashRange;
import io.surety.storage.Span;
import io.surety.storage.block.KeyCensus;
import java.util.List;

/** What is asked of a partition. */
public final class PartitionCalls {
    /** Asks for the counts of one measure and value range in the closed slides past {@code after}. */
    public record CountsRequest(FeedId blocks, long countsId, ValueRange range, long after) {}

    /** Asks what has changed in the slides that follow, open or not, given the version known of each. */
    public record OpenRequest(CountsRequest counts, List<Long> knownVersions) {}

    /**
     * The counts of some of a slide's saved readings, sliced to a range.
     *
     * @param version how many readings were counted, or {@link #CLOSED}
     */
    public record Piece(long slide, long version, byte[] counts) {
        public static final long CLOSED = Long.MAX_VALUE;
    }

    /** Asks how far past {@code after} a task's rows are, up to a limit. */
    public record RowsRequest(FeedId blocks, long taskId, long after, long limit) {}

    /**
     * The slide that a partition's rows have reached, how many it has there, and where the query failed on the way.
     *
     * @param slideReadings in the newest slide of the result there. Counted only for a request with a limit, and only by
     *     a replica that has closed that slide; otherwise {@link Globals#UNCOUNTED}.
     */
    public record RowsReached(long through, long rowCount, long slideReadings, List<FailedSlides> failures) {}

    /**
     * Asks for the readings of some keys in the closed slides past {@code after}, but for the first {@code skipped}.
     *
     * @param withBase whether a table also gives its rows as of {@code after}
     * @param paced whether a backlog is background work, as a split's is
     */
    public record ExtractRequest(
            FeedId blocks,
            HashRange keys,
            long after,
            int skipped,
            int mostBytes,
            boolean withBase,
            boolean paced,
            long through) {
        public ExtractRequest(
                FeedId blocks,
                HashRange keys,
                long after,
                int skipped,
                int mostBytes,
                boolean withBase,
                boolean paced) {
            this(blocks, keys, after, skipped, mostBytes, withBase, paced, Long.MAX_VALUE);
        }
    }

    /** Asks for the rows of some keys in a vertex's slides past {@code after}. */
    public record ShareRequest(FeedId blocks, long vertexId, HashRange keys, long after, int mostBytes) {}

    /** Asks for the next of them in the first of those slides. */
    public record PageRequest(ShareRequest share, int offset) {}

    /** Asks what a partition would show in a task's next result. */
    public record EarlyRequest(FeedId blocks, long taskId, Proposal proposal) {}

    /** Asks for what some keys have in a slide that has closed early. */
    public record EarlySlideRequest(FeedId blocks, HashRange keys, long slide) {}

    /** A client's batch, and whether its receipt should have a lesson. */
    public record Send(Stamp stamp, byte[] batch, boolean teaches) {}

    public static final Method<Send, Receipt> INGEST = new Method<>(
            "ingest",
            Network.Lane.BULK,
            new Codec<>(
                    (out, send) -> send.stamp.write(out).putBytes(send.batch).putBoolean(send.teaches),
                    in -> new Send(Stamp.read(in), in.getBytes(), in.getBoolean())),
            new Codec<>((out, receipt) -> receipt.write(out), Receipt::read));

    public static final Method<ExtractRequest, Extract> EXTRACT = new Method<>(
            "partition.extract",
            Network.Lane.BULK,
            new Codec<>(
                    (out, request) -> request.keys
                            .write(request.blocks.write(out))
                            .putSigned(request.after)
                            .putVarint(request.skipped)
                            .putVarint(request.mostBytes)
                            .putBoolean(request.withBase)
                            .putBoolean(request.paced)
                            .putSigned(request.through),
                    in -> new ExtractRequest(
                            FeedId.read(in),
                            HashRange.read(in),
                            in.getSigned(),
                            in.getCount(Integer.MAX_VALUE),
                            in.getCount(Extract.MAX_BYTES),
                            in.getBoolean(),
                            in.getBoolean(),
                            in.getSigned())),
            new Codec<>((out, extract) -> extract.write(out), Extract::read));

    public static final Method<EarlySlideRequest, EarlySlide> EARLY_SLIDE = new Method<>(
            "partition.early-slide",
            Network.Lane.BULK,
            new Codec<>(
                    (out, request) ->
                            request.keys.write(request.blocks.write(out)).putSigned(request.slide),
                    in -> new EarlySlideRequest(FeedId.read(in), HashRange.read(in), in.getSigned())),
            new Codec<>((out, slide) -> slide.write(out), EarlySlide::read));

    public static final Method<byte[], byte[]> LEND =
            new Method<>("lend", Network.Lane.URGENT, Codec.BYTES, Codec.BYTES);

    /** A child asks its parent's leader. */
    public static final Method<Command.GrantKeys, Integer> GRANT_KEYS = new Method<>(
            "partition.grant-keys",
            Network.Lane.URGENT,
            new Codec<>((out, request) -> request.writeFields(out), Command.GrantKeys::read),
            new Codec<>((out, lease) -> out.putVarint(lease), in -> in.getCount(Integer.MAX_VALUE)));

    public static final Method<RollCall, RollCall.Answer> ROLL = new Method<>(
            "roll",
            Network.Lane.URGENT,
            new Codec<>((out, call) -> call.write(out), RollCall::read),
            new Codec<>((out, answer) -> answer.write(out), RollCall.Answer::read));

    public static final Method<CountsRequest, Span> COUNTS = new Method<>(
            "partition.counts",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> request.blocks
                            .write(out)
                            .putVarint(request.countsId)
                            .putVarint(request.range.fromBucket())
                            .putVarint(request.range.toBucket())
                            .putSigned(request.after),
                    in -> new CountsRequest(
                            FeedId.read(in),
                            in.getVarint(),
                            new ValueRange(in.getCount(Integer.MAX_VALUE), in.getCount(Integer.MAX_VALUE)),
                            in.getSigned())),
            Codec.SPAN);

    public static final Method<OpenRequest, List<Piece>> OPEN_COUNTS = new Method<>(
            "partition.open-counts",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> {
                        COUNTS.request().write(out, request.counts);
                        Codec.LONG.list().write(out, request.knownVersions);
                    },
                    in -> new OpenRequest(
                            COUNTS.request().read(in), Codec.LONG.list().read(in))),
            new Codec<Piece>(
                            (out, piece) -> out.putSigned(piece.slide)
                                    .putVarint(piece.version)
                                    .putBytes(piece.counts),
                            in -> new Piece(in.getSigned(), in.getVarint(), in.getBytes()))
                    .list());

    public static final Method<RowsRequest, RowsReached> ROWS_REACHED = new Method<>(
            "partition.rows-reached",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> request.blocks
                            .write(out)
                            .putVarint(request.taskId)
                            .putSigned(request.after)
                            .putSigned(request.limit),
                    in -> new RowsRequest(FeedId.read(in), in.getVarint(), in.getSigned(), in.getSigned())),
            new Codec<>(
                    (out, reached) -> FailedSlides.LIST.write(
                            out.putSigned(reached.through)
                                    .putVarint(reached.rowCount)
                                    .putSigned(reached.slideReadings),
                            reached.failures),
                    in -> new RowsReached(in.getSigned(), in.getVarint(), in.getSigned(), FailedSlides.LIST.read(in))));

    public static final Method<EarlyRequest, Proposal.Outcome> EARLY_ROWS = new Method<>(
            "partition.early-rows",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> request.blocks
                            .write(out)
                            .putVarint(request.taskId)
                            .putSigned(request.proposal.windowEnd())
                            .putBytes(request.proposal.globals().encode())
                            .putSigned(request.proposal.asOf()),
                    in -> new EarlyRequest(
                            FeedId.read(in),
                            in.getVarint(),
                            new Proposal(in.getSigned(), Globals.decode(in.getBytes()), in.getSigned()))),
            new Codec<>(
                    (out, outcome) -> out.putVarint(outcome.rows())
                            .putVarint(outcome.silentRows())
                            .putVarint(outcome.keys().all())
                            .putVarint(outcome.keys().uncounted())
                            .putVarint(outcome.slideReadings())
                            .putBoolean(outcome.early())
                            .putBoolean(outcome.closed())
                            .putBoolean(outcome.doubtful()),
                    in -> new Proposal.Outcome(
                            in.getVarint(),
                            in.getVarint(),
                            new KeyCensus(in.getVarint(), in.getVarint()),
                            in.getVarint(),
                            in.getBoolean(),
                            in.getBoolean(),
                            in.getBoolean())));

    /** For a reader who has all earlier rows. Unlike a read of the feed, it may give a base slide's changes alone. */
    public static final Method<RowsRequest, Span> NEXT_ROWS =
            new Method<>("partition.next-rows", Network.Lane.URGENT, ROWS_REACHED.request(), Codec.SPAN);

    /** It gives no slide if the next one's rows are too large for the request or for a message. */
    public static final Method<ShareRequest, Span> SHARE = new Method<>(
            "partition.share",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> request.keys
                            .write(request.blocks.write(out).putVarint(request.vertexId))
                            .putSigned(request.after)
                            .putVarint(request.mostBytes),
                    in -> new ShareRequest(
                            FeedId.read(in),
                            in.getVarint(),
                            HashRange.read(in),
                            in.getSigned(),
                            in.getCount(Integer.MAX_VALUE))),
            Codec.SPAN);

    public static final Method<PageRequest, Parcel.Page> SHARE_PAGE = new Method<>(
            "partition.share-page",
            Network.Lane.BULK,
            new Codec<>(
                    (out, request) -> {
                        SHARE.request().write(out, request.share);
                        out.putVarint(request.offset);
                    },
                    in -> new PageRequest(SHARE.request().read(in), in.getCount(Integer.MAX_VALUE))),
            new Codec<>(
                    (out, page) -> out.putBytes(page.parcel()).putInt(page.nextOffset()),
                    in -> new Parcel.Page(in.getBytes(), in.getInt())));

    private PartitionCalls() {}
}
