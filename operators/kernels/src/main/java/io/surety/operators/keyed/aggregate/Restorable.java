package io.surety.operators.keyed.aggregate;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** An accumulator that needs only a few numbers for each group to go on from a checkpoint. */
public interface Restorable extends Accumulator {
    void write(ByteWriter out);

    /** Takes what {@link #write} wrote. This one must be new, and have grown to the same limit. */
    void restore(ByteReader in);
}
