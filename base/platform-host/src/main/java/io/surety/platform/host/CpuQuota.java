package io.surety.platform.host;

import java.nio.file.Files;
import java.nio.file.Path;

/** A container's limit on CPU time. Its host may have idle cores while none of that is left. */
final class CpuQuota {
    private final double cores;
    private long lastUsedNanos;
    private long lastAtNanos;

    /** Takes where the container's own control group is mounted, in either version. */
    CpuQuota(Path controlGroup, long nowNanos) {
        Path unified = controlGroup.resolve("cpu.max");
        Path quota = controlGroup.resolve("cpu/cpu.cfs_quota_us");
        String limit = Files.isReadable(unified)
                ? read(unified)
                : Files.isReadable(quota) ? read(quota) + " " + read(quota.resolveSibling("cpu.cfs_period_us")) : "";
        String[] microseconds = limit.split(" ", -1);
        cores = limit.matches("\\d+ \\d+")
                ? Double.parseDouble(microseconds[0]) / Double.parseDouble(microseconds[1])
                : Double.POSITIVE_INFINITY;
        lastAtNanos = nowNanos;
    }

    /** How many more cores the process could have used since the last call. Infinite if there is no limit. */
    double spareCores(long usedNanos, long nowNanos) {
        double used = (double) (usedNanos - lastUsedNanos) / Math.max(1, nowNanos - lastAtNanos);
        lastUsedNanos = usedNanos;
        lastAtNanos = nowNanos;
        return Math.max(0, cores - used);
    }

    private static String read(Path file) {
        return Io.get("read", file, () -> Files.readString(file)).strip();
    }
}
