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
    private final WideSum ofValues = new WideSum();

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
            } else if (Planes.suit(bucket, pairsOf(sources, found), 2)) {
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

    /** At most. */
    private int pairsOf(int[] sources, int found) {
        long count = 0;
        for (int i = 0; i < found; i++) {
            count += readers[sources[i]].pairs();
        }
        return (int) Math.min(count, Integer.MAX_VALUE);
    }

    private void addPlanes(int bucket, int[] sources, int found) {
        long readings = 0;
        ofValues.clear();
        sum.clear(Buckets.widthBits(bucket));
        for (int i = 0; i < found; i++) {
            CountsReader reader = readers[sources[i]];
            readings += reader.readings();
            reader.addValuesTo(ofValues);
            if (reader.hasPlanes()) {
                reader.readPlanes(term, pairs);
                sum.add(term, 1);
            } else {
                pairs.size = 0;
                reader.appendPairsTo(pairs);
                sum.add(pairs);
            }
        }
        int size = sum.pairs();
        if (Planes.suit(bucket, size, sum.depth())) {
            writer.write(bucket, sum, size, readings, ofValues);
        } else {
            writer.write(bucket, sum, size);
        }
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
