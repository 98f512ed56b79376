package io.surety.cluster.contract;

import io.surety.control.ResultHeader;

/** Which partitions' rows a result has, and the readings of its newest slide there, if those were counted. */
public record Tally(ResultHeader.Coverage coverage, long slideReadings) {
    /** As a header with nothing else in it. */
    public byte[] encode() {
        return new ResultHeader(0, 0, 0, "", coverage, null, slideReadings).encode();
    }

    public static Tally decode(byte[] encoded) {
        ResultHeader header = ResultHeader.decode(encoded);
        return new Tally(header.own(), header.countedReadings());
    }
}
