package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;

/** A whole bucket as {@link Planes}, once some slide has had it in that form. */
final class PlaneLeaf extends CountNode {
    private final Planes held = new Planes();

    PlaneLeaf(int bits) {
        super(0, bits);
        held.clear(bits);
    }

    @Override
    void apply(Pairs pairs, int from, int to, int sign) {
        Planes change = new Planes();
        change.set(bits, pairs, from, to);
        apply(change, change.total(), sign);
    }

    void apply(Planes change, long readings, int sign) {
        held.add(change, sign);
        total += sign * readings;
        // Only a bound, since counting them would take longer than the change did.
        distinct = Math.min(total, 1L << bits);
    }

    @Override
    long heapBytes() {
        return OBJECT_BYTES + held.heapBytes();
    }

    @Override
    long offsetAtRank(long rank) {
        return held.offsetAtRank(rank);
    }

    @Override
    long countAtMost(long offset) {
        return held.countAtMost(offset);
    }

    @Override
    void appendTo(Pairs pairs) {
        held.appendTo(pairs);
    }

    @Override
    void write(ByteWriter out, Pairs scratch) {
        held.write(out.putByte(CountTree.PLANE_LEAF));
    }
}
