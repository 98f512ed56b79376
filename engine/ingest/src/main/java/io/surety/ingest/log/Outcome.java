package io.surety.ingest.log;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/**
 * What one entry left at a replica.
 *
 * @param digest of how many readings the entry saved, and of what key ids then depended on
 */
public record Outcome(long index, long closedThrough, long digest) {
    void write(ByteWriter out) {
        out.putVarint(index).putSigned(closedThrough).putLong(digest);
    }

    static Outcome read(ByteReader in) {
        return new Outcome(in.getVarint(), in.getSigned(), in.getLong());
    }
}
