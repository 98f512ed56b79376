package io.surety.backup;

import io.surety.mesh.Codec;

/** A group's snapshot, which waits in a file at the node that led the group. */
public record Capture(String node, long token, int bytes, int checksum) {
    static final Codec<Capture> CODEC = new Codec<>(
            (out, capture) -> out.putString(capture.node)
                    .putLong(capture.token)
                    .putVarint(capture.bytes)
                    .putInt(capture.checksum),
            in -> new Capture(in.getString(), in.getLong(), in.getCount(Integer.MAX_VALUE), in.getInt()));
}
