package io.surety.protocol;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** The keys whose {@link Routing#hashOf hash} is at least {@code from} and below {@code to}. */
public record HashRange(long from, long to) {
    public static final HashRange ALL = new HashRange(0, 1L << Integer.SIZE);

    public HashRange {
        if (from < 0 || from >= to || to > 1L << Integer.SIZE) {
            throw new IllegalArgumentException("[" + from + ", " + to + ") is not a range of hashes");
        }
    }

    public static HashRange read(ByteReader in) {
        return new HashRange(in.getVarint(), in.getVarint());
    }

    public ByteWriter write(ByteWriter out) {
        return out.putVarint(from).putVarint(to);
    }

    public long width() {
        return to - from;
    }

    public boolean contains(long hash) {
        return hash >= from && hash < to;
    }

    public boolean contains(HashRange other) {
        return other.from >= from && other.to <= to;
    }

    public boolean overlaps(HashRange other) {
        return other.from < to && other.to > from;
    }

    /** One of so many equal parts of this range. */
    public HashRange part(int index, int parts) {
        return new HashRange(
                from + Math.ceilDiv(width() * index, parts), from + Math.ceilDiv(width() * (index + 1), parts));
    }

    /** This range's share of an amount, by width. The shares of a range's parts sum to exactly its own. */
    public long shareOf(long amount) {
        return shareBelow(to, amount) - shareBelow(from, amount);
    }

    private static long shareBelow(long hash, long amount) {
        return (amount >>> Integer.SIZE) * hash + (((amount & 0xFFFF_FFFFL) * hash) >>> Integer.SIZE);
    }
}
