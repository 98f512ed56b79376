package io.surety.cluster.feed;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/**
 * What one node has of a feed.
 *
 * @param durableThrough everything from the safe mark to this slide is forced to its disk
 * @param whole whether it also has all the history that is still needed
 * @param lostAfter the slide before its first hole, if it started with that hole and can only copy it; else {@link #NONE}
 */
public record Holding(FeedId feed, long durableThrough, boolean whole, long lostAfter) {
    public static final long NONE = Long.MIN_VALUE;

    public void write(ByteWriter out) {
        feed.write(out).putSigned(durableThrough).putBoolean(whole);
        if (!whole) {
            out.putSigned(lostAfter);
        }
    }

    public static Holding read(ByteReader in) {
        FeedId feed = FeedId.read(in);
        long durableThrough = in.getSigned();
        boolean whole = in.getBoolean();
        return new Holding(feed, durableThrough, whole, whole ? NONE : in.getSigned());
    }
}
