package io.surety.operators.graph;

/** An operator's share of the heap. Its host charges it after each step, so it asks only before it grows by much at once. */
public interface Grant {
    /** Whether it may take so many bytes in all. If not, it ends its step or throws, and is dropped. */
    boolean hold(long bytes);
}
