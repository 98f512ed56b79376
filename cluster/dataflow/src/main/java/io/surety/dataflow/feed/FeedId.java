package io.surety.dataflow.feed;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Names one edge of the dataflow: a sequence of immutable per-slide values that every replica would compute alike.
 *
 * @param owner the id of the stream, counts, task or vertex
 * @param part the partition or value range; 0 where there is only one
 */
public record FeedId(Kind kind, long owner, int part) {
    private static final Kind[] KINDS = Kind.values();
    private static final List<String> PREFIXES = Stream.of(KINDS)
            .map(kind -> kind.name().toLowerCase(Locale.ROOT) + "-")
            .toList();

    /** What a feed carries. */
    public enum Kind {
        /** A partition's closed slides. */
        BLOCKS,
        /** A value range's per-slide counts: its ring. */
        COUNTS,
        /** A task's decided global aggregates. */
        GLOBALS,
        /** The changes to a task's rows at one partition. */
        ROWS,
        /** A task's decided result headers. */
        RESULTS,
        /** A stored vertex's output at one partition. */
        VERTEX
    }

    public static FeedId blocks(long stream, int partition) {
        return new FeedId(Kind.BLOCKS, stream, partition);
    }

    public static FeedId counts(long counts, int range) {
        return new FeedId(Kind.COUNTS, counts, range);
    }

    public static FeedId globals(long task) {
        return new FeedId(Kind.GLOBALS, task, 0);
    }

    public static FeedId rows(long task, int partition) {
        return new FeedId(Kind.ROWS, task, partition);
    }

    public static FeedId results(long task) {
        return new FeedId(Kind.RESULTS, task, 0);
    }

    public static FeedId vertex(long vertex, int partition) {
        return new FeedId(Kind.VERTEX, vertex, partition);
    }

    /** Whether each replica computes it from other feeds. The rest are written by a replicated log. */
    public boolean isDerived() {
        return kind == Kind.COUNTS || kind == Kind.ROWS || kind == Kind.VERTEX;
    }

    private static String prefixOf(Kind kind) {
        return PREFIXES.get(kind.ordinal());
    }

    /** The name that all parts share, and with it their {@link Mark}. */
    public String family() {
        return prefixOf(kind) + owner;
    }

    public ByteWriter write(ByteWriter out) {
        return out.putByte(kind.ordinal()).putVarint(owner).putVarint(part);
    }

    public static FeedId read(ByteReader in) {
        return new FeedId(KINDS[in.getCount(KINDS.length - 1)], in.getVarint(), in.getCount(Integer.MAX_VALUE));
    }

    @Override
    public String toString() {
        return family() + "-" + part;
    }
}
