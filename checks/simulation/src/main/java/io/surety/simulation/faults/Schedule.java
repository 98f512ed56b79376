package io.surety.simulation.faults;

import java.util.Map;

/** Decides what goes wrong in a scenario, and when. */
public interface Schedule {
    /** Returns for about how long faults will strike. */
    int start(boolean snapshotsAreFrequent);

    /** Whether the last fault has struck and ended. Recovery may have a long way to go. */
    boolean over();

    /** What it would be waiting for, if it were never over. */
    String obstacle();

    void onStrike(Runnable listener);

    Map<Fault, Long> struck();
}
