package io.surety.operators.keyed.aggregate;

/** An accumulator that can start from another's state, without reading the window again. */
public interface Copyable extends Accumulator {
    /** This one must be new, and have grown to the same limit. The other is of the same aggregate, and has digested its slides. */
    void copyFrom(Copyable other);
}
