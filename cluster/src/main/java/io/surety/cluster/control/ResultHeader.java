package io.surety.cluster.control;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/**
 * The label of a run of results. In a task's results feed it stands at the run's last slide, so a jump of years has one.
 *
 * @param ceilingMs 0 where ceilings do not apply
 * @param cause why results of the run are delayed, if any are
 */
public record ResultHeader(long decidedAtMs, long ceilingMs, String cause) {
    public boolean delayed(long windowEnd) {
        return ceilingMs > 0 && decidedAtMs > windowEnd * 1000 + ceilingMs;
    }

    public byte[] encode() {
        return new ByteWriter()
                .putSigned(decidedAtMs)
                .putVarint(ceilingMs)
                .putString(cause)
                .toBytes();
    }

    public static ResultHeader decode(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        return new ResultHeader(in.getSigned(), in.getVarint(), in.getString());
    }
}
