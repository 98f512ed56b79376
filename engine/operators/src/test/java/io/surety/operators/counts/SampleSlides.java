package io.surety.operators.counts;

import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Slides of readings for benchmarks: a generator profile, or "distinct" for random 64-bit values. */
final class SampleSlides {
    static final int PLUGS = 400_000;
    private static final long START_SECOND = 1_800_000_000;

    private final @Nullable Trace trace;
    private final int[] loads;

    SampleSlides(String profile) {
        this(profile, PLUGS);
    }

    SampleSlides(String profile, int plugs) {
        loads = new int[plugs];
        trace = profile.equals("distinct")
                ? null
                : Trace.of(new TraceSpec(
                        77, Profile.valueOf(profile.toUpperCase(Locale.ROOT)), plugs / 20 * 3, plugs, START_SECOND));
    }

    /** Each partition's sorted values. */
    long[][] partitions(int slide, int count) {
        SplittableRandom random = new SplittableRandom(slide);
        if (trace != null) {
            trace.loads(START_SECOND + slide, 0, loads.length, loads);
        }
        long[][] partitions = new long[count][];
        for (int i = 0; i < count; i++) {
            partitions[i] = trace == null
                    ? random.longs(loads.length / count).toArray()
                    : Arrays.stream(loads, loads.length / count * i, loads.length / count * (i + 1))
                            .filter(load -> load != Trace.SILENT)
                            .asLongStream()
                            .toArray();
            Arrays.sort(partitions[i]);
        }
        return partitions;
    }

    byte[] merged(int slide) {
        long[] values = partitions(slide, 1)[0];
        return SlideCounts.ofSorted(values, values.length, 0);
    }

    static long pairs(byte[] counts) {
        return new CountsReader(counts).header().pairs();
    }

    static long heapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
