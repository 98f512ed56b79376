package io.surety.operators.counts;

import java.util.List;

/** Sums encoded counts, a bucket at a time, so that the working set stays in the processor's cache. */
final class CountsMerger {
    private final CountsReader[] readers;
    private final CountsWriter writer;
    private final PairCombiner combiner = new PairCombiner();
    private final Pairs pairs = new Pairs();
    private final Planes sum = new Planes();
    private final Planes term = new Planes();

    CountsMerger(List<byte[]> inputs) {
        readers = new CountsReader[inputs.size()];
        int longest = 0;
        long readings = 0;
        for (int i = 0; i < readers.length; i++) {
            readers[i] = new CountsReader(inputs.get(i));
            longest = Math.max(longest, inputs.get(i).length);
            // No single count can overflow if their total does not.
            readings = Math.addExact(readings, readers[i].header().count());
        }
        writer = new CountsWriter(Math.multiplyExact(longest, Math.min(readers.length, 3)));
    }

    byte[] merge() {
        int[] buckets = new int[readers.length];
        for (int i = 0; i < readers.length; i++) {
            writer.addFailures(readers[i].header().failures());
            buckets[i] = readers[i].bucket();
        }
        int[] sources = new int[readers.length];
        for (int bucket = least(buckets); bucket < Buckets.COUNT; bucket = least(buckets)) {
            int found = 0;
            for (int i = 0; i < buckets.length; i++) {
                sources[found] = i;
                found += (buckets[i] - bucket - 1) >>> 31;
            }
            if (found == 1) {
                writer.copy(readers[sources[0]]);
            } else if (readers[sources[0]].hasPlanes()) {
                addPlanes(bucket, sources, found);
            } else {
                addPairs(bucket, sources, found);
            }
            for (int i = 0; i < found; i++) {
                readers[sources[i]].advance();
                buckets[sources[i]] = readers[sources[i]].bucket();
            }
        }
        return writer.toBytes();
    }

    private void addPlanes(int bucket, int[] sources, int found) {
        readers[sources[0]].readPlanes(sum, pairs);
        for (int i = 1; i < found; i++) {
            readers[sources[i]].readPlanes(term, pairs);
            sum.add(term, 1);
        }
        writer.write(bucket, sum, sum.pairs());
    }

    private void addPairs(int bucket, int[] sources, int found) {
        for (int i = 0; i < found; i++) {
            combiner.add(readers[sources[i]]);
        }
        combiner.drainTo(pairs);
        writer.drain(bucket, pairs);
    }

    private static int least(int[] buckets) {
        int least = Buckets.COUNT;
        for (int bucket : buckets) {
            least = Math.min(least, bucket);
        }
        return least;
    }
}
