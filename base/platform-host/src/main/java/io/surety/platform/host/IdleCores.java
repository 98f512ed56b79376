package io.surety.platform.host;

import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How many of the cores that a process may run on have been idle, by the kernel's counts in /proc/stat. */
final class IdleCores {
    private static final String CORE = "cpu";

    private final BitSet allowed;
    private long allTicks;
    private long idleTicks;

    /** @param allowed none stands for all */
    IdleCores(BitSet allowed) {
        this.allowed = allowed;
    }

    /** The mean since the last call. */
    double read(List<String> stat) {
        long all = 0;
        long idle = 0;
        int cores = 0;
        for (String line : stat) {
            if (line.startsWith(CORE) && Character.isDigit(line.charAt(CORE.length()))) {
                String[] fields = line.split(" +", -1);
                if (allowed.isEmpty() || allowed.get(Integer.parseInt(fields[0].substring(CORE.length())))) {
                    // User, nice, system, idle, waiting for a disk, interrupts of two kinds, and stolen.
                    long[] ticks = Stream.of(fields)
                            .skip(1)
                            .limit(8)
                            .mapToLong(Long::parseLong)
                            .toArray();
                    all += LongStream.of(ticks).sum();
                    idle += ticks[3] + ticks[4];
                    cores++;
                }
            }
        }
        double share = all <= allTicks ? 1 : (double) (idle - idleTicks) / (double) (all - allTicks);
        allTicks = all;
        idleTicks = idle;
        // A container's own view of that file may number its cores otherwise, and then shows nothing of them.
        return cores == 0 ? Double.POSITIVE_INFINITY : cores * Math.max(0, share);
    }
}
