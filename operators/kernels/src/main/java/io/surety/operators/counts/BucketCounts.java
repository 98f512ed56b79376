package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import org.jspecify.annotations.Nullable;

/**
 * The counts of one bucket's values, by their offsets in it: a flat histogram where many of them occur, and otherwise a
 * {@link ValueTree}.
 */
final class BucketCounts implements Ranks {

    private static final int MAX_FLAT_BITS = 16;

    private static final int OBJECT_BYTES = 48;
    private static final int STRIDE = 64;

    // Checkpoints hold the counts in pieces of these kinds.
    private static final int END = 0;
    private static final int PAIRS = 1;
    private static final int HISTOGRAM = 2;
    private static final int MAX_PIECE = 4096;

    private final int bits;
    private final Leaves codec;
    private final HistogramDecoder decoder;
    private final Pairs scratch;
    private ValueTree tree;
    private int @Nullable [] flat;

    private long total;

    BucketCounts(int bucket, Leaves codec, HistogramDecoder decoder, Pairs scratch) {
        this.decoder = decoder;
        this.bits = Buckets.widthBits(bucket);
        this.codec = codec;
        this.scratch = scratch;
        this.tree = new ValueTree(codec);
    }

    long total() {
        return total;
    }

    long heapBytes() {
        return OBJECT_BYTES + tree.heapBytes() + HeapSize.of(flat);
    }

    boolean isFlat() {
        return flat != null;
    }

    /** Adds the section that a reader is at, or subtracts it if {@code sign} is -1.  */
    void apply(CountsReader section, int sign) {
        long after = total + sign * section.readings();
        // No counter can overflow while their total does not.
        if (flat != null && (after > Integer.MAX_VALUE || after <= flat.length / 32)) {
            turnIntoTree(flat);
        }
        total = after;
        if (flat == null) {
            scratch.size = 0;
            section.appendPairsTo(scratch);
            tree.apply(scratch.times(sign));
            turnFlatIfWorthIt();
        } else if (decoder.add(flat, section.encodedPairs(), section.pairs(), sign) < 0) {
            throw Pairs.negativeCount();
        }
    }

    /** The limits are wider on the way back, so that no bucket changes its form at every slide. */
    private void turnFlatIfWorthIt() {
        if (bits > MAX_FLAT_BITS
                || tree.heapBytes() - ValueTree.LEAST_BYTES <= (1 << bits) / 8
                || total <= (1 << bits) / 16
                || total > Integer.MAX_VALUE / 2) {
            return;
        }
        int[] counts = new int[1 << bits];
        for (int leaf = 0; leaf < tree.leafCount(); leaf++) {
            tree.pairsOf(leaf).addTo(counts);
        }
        flat = counts;
        tree = new ValueTree(codec);
    }

    private void turnIntoTree(int[] counts) {
        scratch.size = 0;
        scratch.takeFrom(counts, counts.length);
        tree.apply(scratch);
        flat = null;
    }

    @Override
    public long valueAtRank(long rank) {
        int[] counts = flat;
        if (counts == null) {
            return tree.valueAtRank(rank);
        }
        int offset = 0;
        long left = rank;
        for (int some;
                offset + STRIDE < counts.length && left > (some = sum(counts, offset, offset + STRIDE));
                offset += STRIDE) {
            left -= some;
        }
        while (left > counts[offset]) {
            left -= counts[offset++];
        }
        return offset;
    }

    @Override
    public long countAtMost(long offset) {
        int[] counts = flat;
        return counts == null ? tree.countAtMost(offset) : sum(counts, 0, (int) offset + 1);
    }

    private static int sum(int[] counts, int from, int to) {
        int sum = 0;
        for (int offset = from; offset < to; offset++) {
            sum += counts[offset];
        }
        return sum;
    }

    void write(ByteWriter out) {
        int[] counts = flat;
        for (int from = 0; counts != null && from < counts.length; from += MAX_PIECE) {
            int length = Math.min(MAX_PIECE, counts.length);
            scratch.size = 0;
            scratch.reserve(length);
            for (int i = 0; i < length; i++) {
                scratch.counts[i] = counts[from + i];
            }
            PackedLongs.writePlain(out.putByte(HISTOGRAM).putVarint(length).putVarint(from), scratch.counts, 0, length);
        }
        for (int leaf = 0; leaf < tree.leafCount(); leaf++) {
            Pairs pairs = tree.pairsOf(leaf);
            pairs.drainTo(out.putByte(PAIRS).putVarint(pairs.size));
        }
        out.putByte(END);
    }

    static void writeOneValue(ByteWriter out, long count) {
        Pairs one = new Pairs();
        one.append(0, count);
        one.drainTo(out.putByte(PAIRS).putVarint(1));
        out.putByte(END);
    }

    /** Adds what {@link #write} wrote, whichever form it was in. */
    void read(ByteReader in) {
        for (int kind = in.getByte(); kind != END; kind = in.getByte()) {
            int length = in.getCount(MAX_PIECE);
            scratch.size = 0;
            switch (kind) {
                case PAIRS -> scratch.appendFrom(in, length);
                case HISTOGRAM -> readHistogram(in, length);
                default -> throw new MalformedBytesException("a checkpoint has a piece of unknown kind " + kind);
            }
            total += scratch.total(0, scratch.size);
            tree.apply(scratch);
        }
        turnFlatIfWorthIt();
    }

    private void readHistogram(ByteReader in, int length) {
        long base = in.getVarint();
        scratch.reserve(length);
        PackedLongs.read(in, scratch.counts, 0, length);
        for (int slot = 0; slot < length; slot++) {
            long count = scratch.counts[slot];
            scratch.offsets[scratch.size] = base + slot;
            scratch.counts[scratch.size] = count;
            scratch.size += Long.signum(count);
        }
    }
}
