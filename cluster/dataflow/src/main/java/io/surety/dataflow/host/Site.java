package io.surety.dataflow.host;

import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Start;
import io.surety.storage.Span;
import io.surety.storage.block.BlockSource;

/** What surrounds a hosted operator: where its edges come from and its output goes. Each has only what its operator uses. */
public interface Site<O extends Operator> {
    O start(Start start);

    default Inlet open(int edge, Start start, Runnable onInput) {
        throw new IllegalArgumentException("edge " + edge + " cannot be pulled");
    }

    default BlockSource blocks() {
        throw new IllegalStateException("the operator runs at no partition");
    }

    default long closedThrough() {
        return Long.MAX_VALUE;
    }

    default void emit(Span slides) {
        throw new IllegalStateException("the operator has no feed");
    }

    /** False if no result would wait while the operator was stopped. */
    default boolean isNeeded() {
        return true;
    }

    /** Asked before each step. It may first have the host start afresh. */
    default boolean mayRun() {
        return true;
    }

    /** The operator has met a hole in what it reads from this node's disk. It waits until the host is woken. */
    default void metHole() {}

    /** The operator was dropped for an exception, or for want of heap. */
    default void stopped() {}
}
