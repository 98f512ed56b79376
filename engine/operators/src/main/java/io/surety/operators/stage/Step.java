package io.surety.operators.stage;

import io.surety.operators.expression.Scalars;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A running stage. */
interface Step {
    /** Returns how the output changes, given how the input changes and the slide's scalars. It may hold some of that back. */
    Changes apply(Changes input, Scalars scalars);

    /** Some of the changes that it has held back, or null once it holds none. */
    default @Nullable Changes release() {
        return null;
    }

    /** Whether it keeps each row of its input as a {@link Row}. */
    default boolean keepsRows() {
        return false;
    }

    /** About how much heap it holds. */
    long heapBytes();

    /**
     * Takes the scalars ahead of {@link #apply}, for so many of the rows that they affect. Tells how the output changes, and
     * returns the rows that it went over: fewer than the limit once it is done. Until then it takes no input.
     */
    default int rebind(Scalars scalars, int maxRows, Consumer<Changes> output) {
        return 0;
    }
}
