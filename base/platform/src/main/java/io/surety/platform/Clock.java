package io.surety.platform;

/** This machine's clocks. */
public interface Clock {
    /** Milliseconds since the epoch. May be wrong, and may jump. */
    long wallMs();

    /** Milliseconds since an arbitrary origin. Never goes back, and runs on while the process is paused. */
    long monotonicMs();

    /** The CPU time that the calling thread has used, in nanoseconds. A simulation takes none. */
    default long threadCpuNs() {
        return 0;
    }
}
