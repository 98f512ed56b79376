package io.surety.platform;

/** This machine's clocks. */
public interface Clock {
    /** Milliseconds since the epoch. May be wrong, and may jump. */
    long wallMs();

    /** Milliseconds since an arbitrary origin. Never goes back, and runs on while the process is paused. */
    long monotonicMs();
}
