package io.surety.platform.host;

import com.sun.management.OperatingSystemMXBean;
import io.surety.platform.Cpu;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The JVM's own accounts of CPU time, and the kernel's. */
final class HostCpu implements Cpu {
    private static final Path KERNEL_TIMES = Path.of("/proc/stat");
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String ALLOWED = "Cpus_allowed:";

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final JvmThreads jvmThreads = new JvmThreads();
    private final BitSet affinity = readAffinity();
    private final IdleCores idleCores = new IdleCores(affinity);
    private final CpuQuota quota = new CpuQuota(Path.of("/sys/fs/cgroup"), System.nanoTime());

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public BitSet affinity() {
        return (BitSet) affinity.clone();
    }

    private static BitSet readAffinity() {
        BitSet cores = new BitSet();
        if (Files.isReadable(STATUS)) {
            for (String line : Io.get("read", STATUS, () -> Files.readAllLines(STATUS, StandardCharsets.ISO_8859_1))) {
                if (line.startsWith(ALLOWED)) {
                    BigInteger mask = new BigInteger(
                            line.substring(ALLOWED.length()).strip().replace(",", ""), 16);
                    IntStream.range(0, mask.bitLength()).filter(mask::testBit).forEach(cores::set);
                }
            }
        }
        return cores;
    }

    @Override
    public long processNanos() {
        return system.getProcessCpuTime();
    }

    /** On Linux the JVM's own figure would take the time that the host has stolen for idle. */
    @Override
    public double idleShare() {
        if (!Files.isReadable(KERNEL_TIMES)) {
            return 1 - Math.max(0, system.getCpuLoad());
        }
        double idle = idleCores.read(Io.get("read", KERNEL_TIMES, () -> Files.readAllLines(KERNEL_TIMES)));
        return Math.min(1, Math.min(idle, quota.spareCores(processNanos(), System.nanoTime())) / cores());
    }

    @Override
    public void favourLoopsFor(long durationMs) {
        jvmThreads.holdBackFor(durationMs);
    }

    @Override
    public long timeNanos(Runnable task, boolean heavy) {
        long startNanos = System.nanoTime();
        task.run();
        return System.nanoTime() - startNanos;
    }
}
