package io.surety.operators.counts;

import java.util.List;

/** Sums encoded counts, a bucket at a time, so that the working set stays in the processor's cache. */
final class CountsMerger {
    private final CountsReader[] readers;
    private final CountsWriter writer;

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
        PairCombiner combiner = new PairCombiner();
        Pairs combined = new Pairs();
        for (int bucket = least(buckets); bucket < Buckets.COUNT; bucket = least(buckets)) {
            int found = 0;
            for (int i = 0; i < buckets.length; i++) {
                sources[found] = i;
                found += (buckets[i] - bucket - 1) >>> 31;
            }
            for (int i = 0; i < found; i++) {
                CountsReader reader = readers[sources[i]];
                if (found == 1) {
                    writer.copy(reader);
                } else {
                    combiner.add(reader);
                }
                reader.advance();
                buckets[sources[i]] = reader.bucket();
            }
            if (found > 1) {
                combiner.drainTo(combined);
                writer.drain(bucket, combined);
            }
        }
        return writer.toBytes();
    }

    private static int least(int[] buckets) {
        int least = Buckets.COUNT;
        for (int bucket : buckets) {
            least = Math.min(least, bucket);
        }
        return least;
    }
}
