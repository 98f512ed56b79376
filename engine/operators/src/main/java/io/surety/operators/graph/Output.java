package io.surety.operators.graph;

import io.surety.storage.Span;

/** Where an operator's slides go. */
public interface Output {
    /** Takes the slides that follow those it has. */
    void emit(Span slides);
}
