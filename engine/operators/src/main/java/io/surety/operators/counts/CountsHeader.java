package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;

/** What encoded counts start with, so that totals need none of the pairs. */
record CountsHeader(long count, WideSum sum, long failures, long pairs) {
    static final int MAX_BYTES = 51;

    /** Version 1 is the same, but has no {@link Planes}. */
    private static final int FORMAT_VERSION = 2;

    static CountsHeader read(ByteReader in) {
        int version = in.getByte();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new MalformedBytesException("counts have format " + version + ", not " + FORMAT_VERSION);
        }
        long count = in.getVarint();
        WideSum sum = new WideSum();
        sum.addFrom(in);
        return new CountsHeader(count, sum, in.getVarint(), in.getVarint());
    }

    void write(ByteWriter out) {
        out.putByte(FORMAT_VERSION).putVarint(count);
        sum.write(out);
        out.putVarint(failures).putVarint(pairs);
    }

    /** Whole counts, given their sections at [from, to). */
    byte[] before(byte[] sections, int from, int to) {
        ByteWriter header = new ByteWriter(MAX_BYTES + 10);
        write(header);
        return new ByteWriter(Math.addExact(header.size(), to - from))
                .putRaw(header.reserve(0), 0, header.size())
                .putRaw(sections, from, to - from)
                .finish();
    }
}
