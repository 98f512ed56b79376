package io.surety.operators.graph;

import io.surety.query.graph.OperatorSpec;

/** Starts the operators that one kind of settings describes. */
public interface OperatorType<S extends OperatorSpec> {
    Operator start(S spec, Start start);
}
