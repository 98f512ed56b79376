package io.surety.dataflow.load;

/** One turn's work on a worker. */
interface Step {
    /** Returns for how many nanoseconds it held the worker. */
    long run();
}
