package io.surety.platform.host;

import io.surety.platform.Clock;
import java.lang.management.ManagementFactory;

/** The operating system's clocks. */
final class HostClock implements Clock {
    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public long monotonicMs() {
        return Math.floorDiv(System.nanoTime(), 1_000_000);
    }

    @Override
    public long threadCpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
