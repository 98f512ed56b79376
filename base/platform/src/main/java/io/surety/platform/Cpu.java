package io.surety.platform;

import java.util.BitSet;

/** How much computing this node does, and could do. Safe on any loop. */
public interface Cpu {
    int cores();

    /** Which of its machine's cores it may run on; none if that is not known. */
    default BitSet affinity() {
        return new BitSet();
    }

    /** The CPU time that the whole process has used. */
    long processNanos();

    /** The time since the last call in which the cores that it may run on were idle, as a share of its own {@link #cores}, and at most 1. Called on the main loop. */
    default double idleShare() {
        return 1;
    }

    /** Puts the runtime's own work, such as compiling, behind the loops for a moment, where the system allows that. */
    default void favourLoopsFor(long durationMs) {}

    /**
     * Runs a task here and now, and returns how long it held its thread.
     *
     * @param heavy whether it is a slice of computing, which a simulation may make slow, or only bookkeeping
     */
    long timeNanos(Runnable task, boolean heavy);
}
