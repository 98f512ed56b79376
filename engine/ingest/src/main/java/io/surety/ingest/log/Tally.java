package io.surety.ingest.log;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.Arrays;

/** A count for each partition. Counts only grow and merge by max, so news of them may be repeated or reordered. */
public final class Tally {
    private static final int[] NO_PARTITIONS = {};
    private static final long[] NO_COUNTS = {};

    /** Ascending. Plain arrays, since a backfill keeps several tallies for each of its seconds. */
    private int[] partitions = NO_PARTITIONS;

    private long[] counts = NO_COUNTS;
    private long sum;

    public interface Visitor {
        void visit(int partition, long count);
    }

    public long get(int partition) {
        int index = Arrays.binarySearch(partitions, partition);
        return index < 0 ? 0 : counts[index];
    }

    public long sum() {
        return sum;
    }

    /** Beyond that of an empty one. */
    public int heapBytes() {
        return counts.length == 0 ? 0 : 40 + (Integer.BYTES + Long.BYTES) * counts.length;
    }

    public void raise(int partition, long count) {
        long growth = count - get(partition);
        if (growth > 0) {
            int index = place(partition);
            counts[index] = count;
            sum = Math.addExact(sum, growth);
        }
    }

    public Tally merge(Tally other) {
        other.forEach(this::raise);
        return this;
    }

    public void forEach(Visitor visitor) {
        for (int index = 0; index < partitions.length; index++) {
            visitor.visit(partitions[index], counts[index]);
        }
    }

    private int place(int partition) {
        int found = Arrays.binarySearch(partitions, partition);
        if (found >= 0) {
            return found;
        }
        int index = -found - 1;
        int moved = partitions.length - index;
        partitions = Arrays.copyOf(partitions, partitions.length + 1);
        counts = Arrays.copyOf(counts, counts.length + 1);
        System.arraycopy(partitions, index, partitions, index + 1, moved);
        System.arraycopy(counts, index, counts, index + 1, moved);
        partitions[index] = partition;
        return index;
    }

    public void write(ByteWriter out) {
        out.putVarint(counts.length);
        forEach((partition, count) -> out.putVarint(partition).putVarint(count));
    }

    public static Tally read(ByteReader in) {
        Tally tally = new Tally();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            int partition = in.getCount(Integer.MAX_VALUE);
            long count = in.getVarint();
            if (count < 0 || count > Long.MAX_VALUE - tally.sum) {
                throw new MalformedBytesException("a tally has the count " + count);
            }
            tally.raise(partition, count);
        }
        return tally;
    }
}
