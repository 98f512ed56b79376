package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.Arrays;

/** What encoded counts start with, so that totals need none of the pairs. */
record CountsHeader(boolean grouped, long count, WideSum sum, long failures, long pairs) {
    static final int MAX_BYTES = 51;
    private static final int BY_BUCKET = 1;
    private static final int BY_GROUP = 2;

    static boolean isGrouped(byte[] counts) {
        return counts[0] == BY_GROUP;
    }

    static CountsHeader read(ByteReader in) {
        int version = in.getByte();
        if (version != BY_BUCKET && version != BY_GROUP) {
            throw new MalformedBytesException("counts have the unknown format " + version);
        }
        long count = in.getVarint();
        WideSum sum = new WideSum();
        sum.addFrom(in);
        return new CountsHeader(version == BY_GROUP, count, sum, in.getVarint(), in.getVarint());
    }

    byte[] followedBy(ByteWriter body) {
        ByteWriter header = new ByteWriter(MAX_BYTES + 10)
                .putByte(grouped ? BY_GROUP : BY_BUCKET)
                .putVarint(count);
        sum.write(header);
        header.putVarint(failures).putVarint(pairs);
        byte[] bytes = Arrays.copyOf(header.reserve(0), Math.addExact(header.size(), body.size()));
        System.arraycopy(body.reserve(0), 0, bytes, header.size(), body.size());
        return bytes;
    }
}
