package io.surety.platform.host;

import com.sun.management.OperatingSystemMXBean;
import io.surety.platform.Cpu;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The JVM's own accounts of CPU time. */
final class HostCpu implements Cpu {
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public long processNanos() {
        return system.getProcessCpuTime();
    }

    @Override
    public long timeNanos(Runnable task, boolean heavy) {
        long startNanos = threads.getCurrentThreadCpuTime();
        task.run();
        return threads.getCurrentThreadCpuTime() - startNanos;
    }
}
