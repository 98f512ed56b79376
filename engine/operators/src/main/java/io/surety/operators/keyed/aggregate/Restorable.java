package io.surety.operators.keyed.aggregate;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** An accumulator that needs only a few numbers for each group to go on from a checkpoint. */
public interface Restorable extends Copyable {
    void write(ByteWriter out);

    /** Takes what {@link #write} wrote. This one must be new, and have grown to the same limit. */
    void restore(ByteReader in);

    @Override
    default void copyFrom(Copyable other) {
        ByteWriter saved = new ByteWriter();
        ((Restorable) other).write(saved);
        restore(new ByteReader(saved.toBytes()));
    }
}
