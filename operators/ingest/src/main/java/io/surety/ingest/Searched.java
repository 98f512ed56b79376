package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** The leader has found none of a batch's rows of the slides (after, through] in the spills up to {@code spill}. */
record Searched(long spill, long after, long through) {
    static final Searched NOTHING = new Searched(0, 0, 0);

    static Searched allSlides(long spill) {
        return new Searched(spill, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    boolean includes(long slide) {
        return slide > after && slide <= through;
    }

    /** The newest spill that was searched for a slide, or 0. */
    long lastSpillOf(long slide) {
        return includes(slide) ? spill : 0;
    }

    void write(ByteWriter out) {
        out.putVarint(spill);
        if (spill > 0) {
            out.putSigned(after).putSigned(through);
        }
    }

    static Searched read(ByteReader in) {
        long spill = in.getVarint();
        return spill > 0 ? new Searched(spill, in.getSigned(), in.getSigned()) : NOTHING;
    }
}
