package io.surety.operators.stage;

import io.surety.operators.expression.Scalars;

/** A running stage. */
interface Step {
    /** Returns how the output changes, given how the input changes and the slide's scalars. */
    Changes apply(Changes input, Scalars scalars);
}
