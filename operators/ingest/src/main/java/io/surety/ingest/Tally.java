package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;

/** A count for each partition. Counts only grow and merge by max, so news of them may be repeated or reordered. */
final class Tally {
    private final Int2LongMap counts = new Int2LongAVLTreeMap();
    private long sum;

    interface Visitor {
        void visit(int partition, long count);
    }

    long get(int partition) {
        return counts.get(partition);
    }

    long sum() {
        return sum;
    }

    void raise(int partition, long count) {
        long growth = count - get(partition);
        if (growth > 0) {
            counts.put(partition, count);
            sum = Math.addExact(sum, growth);
        }
    }

    Tally merge(Tally other) {
        other.forEach(this::raise);
        return this;
    }

    void forEach(Visitor visitor) {
        counts.int2LongEntrySet().forEach(entry -> visitor.visit(entry.getIntKey(), entry.getLongValue()));
    }

    void write(ByteWriter out) {
        out.putVarint(counts.size());
        forEach((partition, count) -> out.putVarint(partition).putVarint(count));
    }

    static Tally read(ByteReader in) {
        Tally tally = new Tally();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            tally.raise(in.getCount(Integer.MAX_VALUE), in.getVarint());
        }
        return tally;
    }
}
