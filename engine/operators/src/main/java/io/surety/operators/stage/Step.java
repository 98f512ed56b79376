package io.surety.operators.stage;

import io.surety.operators.expression.Scalars;

/** A running stage. */
interface Step {
    /** Returns how the output changes, given how the input changes and the slide's scalars. */
    Changes apply(Changes input, Scalars scalars);

    /** About how much heap it holds. */
    long heapBytes();

    /**
     * Takes the scalars ahead of {@link #apply}, for so many of the rows that they affect. Adds how the output changes, and
     * returns the rows that it went over: fewer than the limit once it is done. Until then it takes no input.
     */
    default int rebind(Scalars scalars, int maxRows, Changes output) {
        return 0;
    }
}
