package io.surety.ingest.machine;

import io.surety.ingest.PartitionSpec;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** The slides, (after, through], for which a partition takes readings and holds allowance. Replicated. */
public final class Tenure {
    public static final long UNDECIDED = Long.MAX_VALUE;

    private long after;
    private long through = UNDECIDED;

    Tenure(PartitionSpec spec) {
        after = spec.child() ? UNDECIDED : Long.MIN_VALUE;
    }

    /** The parent's fence. Slides up to it close only by import. */
    public long after() {
        return after;
    }

    /** This partition's own fence. */
    public long through() {
        return through;
    }

    public boolean owns(long slide) {
        return slide > after && slide <= through;
    }

    void inherit(long parentFence) {
        after = parentFence;
    }

    /** Only the first fence counts. */
    long fence(long slide) {
        through = through == UNDECIDED ? slide : through;
        return through;
    }

    void write(ByteWriter out) {
        out.putSigned(after).putSigned(through);
    }

    void restore(ByteReader in) {
        after = in.getSigned();
        through = in.getSigned();
    }
}
