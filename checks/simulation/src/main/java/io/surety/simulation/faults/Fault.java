package io.surety.simulation.faults;

import java.util.List;

/** Every kind of fault. */
public enum Fault {
    NOISY_CPU,
    KILL,
    CRASH_LOOP,
    PAUSE,
    STALLED_WORKER,
    POWER_LOSS,
    POWER_LOSS_ON_ALL,
    ISOLATION,
    SPLIT,
    ONE_WAY_CUT,
    BRIDGE,
    PARTIAL_CUT,
    CUT_FROM_CONTROL,
    PARTITION_QUORUM_LOST,
    BAD_NETWORK,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK,
    WRONG_CLOCK,
    EMPTY_DISK,
    OLD_DISK,
    OLD_DISK_WHILE_ANOTHER_IS_DOWN,
    CORRUPTION,
    LOST_FOR_GOOD,
    EMPTY_DISK_BEHIND_LAGGARDS,
    SECOND_PROCESS,
    TWO_DISKS_NOT_MOUNTED;

    /** The kinds that strike at random. The first and the last three take so long that they have schedules of their own. */
    static List<Fault> brief() {
        return List.of(values()).subList(KILL.ordinal(), EMPTY_DISK_BEHIND_LAGGARDS.ordinal());
    }

    /** Whether it destroys a copy of something. */
    boolean destroys() {
        return compareTo(EMPTY_DISK) >= 0;
    }
}
