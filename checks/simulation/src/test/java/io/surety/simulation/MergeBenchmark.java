package io.surety.simulation;

import io.surety.operators.counts.SlideCounts;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Times the merging of one slide's counts from 500 partitions, at once and by way of combiners. Argument: the plugs. */
public final class MergeBenchmark {
    private static final int PARTITIONS = 500;
    private static final int BRANCHES = 21;
    private static final int RUNS = 15;
    private static final long SECOND = 1_800_000_000;

    private MergeBenchmark() {}

    public static void main(String[] args) {
        int plugs = Integer.parseInt(args[0]);
        TraceSpec spec = new TraceSpec(77, Profile.MOVING, plugs / 20 * 3, plugs, SECOND);
        List<byte[]> partitions = IntStream.range(0, PARTITIONS)
                .parallel()
                .mapToObj(partition -> countsOf(Trace.shard(spec, partition, PARTITIONS)))
                .toList();
        List<List<byte[]>> branches = IntStream.range(0, BRANCHES)
                .mapToObj(branch ->
                        partitions.subList(branch * PARTITIONS / BRANCHES, (branch + 1) * PARTITIONS / BRANCHES))
                .toList();
        List<byte[]> combined = branches.stream().map(SlideCounts::merge).toList();
        if (!Arrays.equals(SlideCounts.merge(partitions), SlideCounts.merge(combined))) {
            throw new IllegalStateException("the two routes differ");
        }
        time("all owners, from partitions", partitions);
        time("one combiner", branches.getLast());
        time("all owners, from combiners", combined);
    }

    private static byte[] countsOf(Trace trace) {
        long[] loads = IntStream.range(0, trace.plugCount())
                .mapToLong(plug -> trace.load(plug, SECOND + 1_000))
                .filter(load -> load != Trace.SILENT)
                .sorted()
                .toArray();
        return SlideCounts.ofSorted(loads, loads.length, 0);
    }

    private static void time(String what, List<byte[]> inputs) {
        long[] ns = new long[RUNS];
        int bytesOut = 0;
        for (int run = 0; run < RUNS; run++) {
            long startNs = System.nanoTime();
            bytesOut = SlideCounts.merge(inputs).length;
            ns[run] = System.nanoTime() - startNs;
        }
        Arrays.sort(ns);
        System.out.printf(
                "%s: %d KB in, %d KB out, %.1f ms%n",
                what,
                inputs.stream().mapToLong(input -> input.length).sum() / 1000,
                bytesOut / 1000,
                ns[RUNS / 2] / 1e6);
    }
}
