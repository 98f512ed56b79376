package io.surety.backup;

import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Codec;
import io.surety.storage.Span;

/** What {@link Backup} asks of any node of the cluster. {@code GONE} means that it must begin again. */
public final class BackupSteps {
    /** Part of a captured snapshot, from an offset on. */
    public record Piece(long backupId, Capture capture, int offset) {}

    /** The first few slides of (after, through] in a feed, or the spills with those numbers beside it. */
    public record Slides(long backupId, FeedId feed, long after, long through) {}

    static final Codec<Piece> PIECE_CODEC = new Codec<>(
            (out, piece) -> {
                Capture.CODEC.write(out.putLong(piece.backupId), piece.capture);
                out.putVarint(piece.offset);
            },
            in -> new Piece(in.getLong(), Capture.CODEC.read(in), in.getCount(Integer.MAX_VALUE)));

    private static final Codec<Slides> SLIDES_CODEC = new Codec<>(
            (out, slides) -> slides.feed
                    .write(out.putLong(slides.backupId))
                    .putSigned(slides.after)
                    .putSigned(slides.through),
            in -> new Slides(in.getLong(), FeedId.read(in), in.getSigned(), in.getSigned()));

    // These three take the backup's id.
    public static final Step<Long, Cut> CUT = new Step<>("cut", Codec.LONG, Cut.CODEC);
    public static final Step<Long, Long> RENEW = new Step<>("renew", Codec.LONG, Codec.LONG);
    public static final Step<Long, Long> RELEASE = new Step<>("release", Codec.LONG, Codec.LONG);

    public static final Step<Piece, byte[]> PIECE = new Step<>("piece", PIECE_CODEC, Codec.BYTES);
    public static final Step<Slides, Span> SLIDES = new Step<>("slides", SLIDES_CODEC, Codec.SPAN);
    public static final Step<Slides, Span> SPILLS = new Step<>("spills", SLIDES_CODEC, Codec.SPAN);

    /** The file of a page of kept messages. */
    public static final Step<Long, byte[]> PAGE = new Step<>("page", Codec.LONG, Codec.BYTES);

    private BackupSteps() {}
}
