package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The prefix-count tree: how often each value occurs, as a total and the {@link BucketCounts} of each bucket. A slide
 * changes the totals at once, and then waits. A question applies the waiting slides to its own bucket alone, and
 * {@link #settle} to the rest, where they share the cost of fetching it from memory.
 */
final class CountTree implements Ranks {
    // Work is counted in changes to a histogram.
    private static final int WORK_PER_SECTION = 40;
    private static final int WORK_PER_SPARSE_PAIR = 40;
    /** With so much waiting, it is time to settle. With twice as much, that is no longer put off. */
    private static final long RIPE_WORK = 1_000_000;

    private static final int RIPE_SLIDES = 32;

    private record Waiting(byte[] counts, int sign) {}

    private final BucketTotals totals = new BucketTotals();
    private final @Nullable BucketCounts[] buckets = new BucketCounts[Buckets.COUNT];
    private final BitSet flat = new BitSet();
    private final Leaves codec = new Leaves();
    private final HistogramDecoder decoder = new HistogramDecoder();
    private final Pairs scratch = new Pairs();
    private long bucketBytes;

    private final List<Waiting> waiting = new ArrayList<>();
    /** By bucket: how many of the waiting slides it has taken. */
    private final byte[] taken = new byte[Buckets.COUNT];

    private long waitingWork;
    private long waitingBytes;
    private boolean damaged;

    /**
     * Adds a slide, or subtracts it if {@code sign} is -1. If that makes a count negative, it throws by the time that
     * the count is used, and the tree must be discarded.
     *
     * @return the work that it will take
     */
    long apply(byte[] counts, int sign) {
        long work = 0;
        for (CountsReader slide = new CountsReader(counts); slide.hasSection(); slide.advance()) {
            totals.add(slide.bucket(), sign * slide.readings());
            work += WORK_PER_SECTION + (long) slide.pairs() * (flat.get(slide.bucket()) ? 1 : WORK_PER_SPARSE_PAIR);
        }
        waiting.add(new Waiting(counts, sign));
        waitingWork += work;
        waitingBytes += HeapSize.of(counts);
        if (waitingWork > 2 * RIPE_WORK || waiting.size() == 2 * RIPE_SLIDES) {
            settle();
        }
        return work;
    }

    boolean isRipe() {
        return waitingWork > RIPE_WORK || waiting.size() >= RIPE_SLIDES;
    }

    /** Applies the waiting slides, a bucket at a time. */
    void settle() {
        List<CountsReader> readers =
                waiting.stream().map(slide -> new CountsReader(slide.counts)).toList();
        for (int bucket = 0; bucket < Buckets.COUNT; ) {
            int next = Buckets.COUNT;
            for (int index = 0; index < readers.size(); index++) {
                CountsReader reader = readers.get(index);
                if (reader.bucket() == bucket) {
                    if (index >= taken[bucket]) {
                        applySection(reader, waiting.get(index).sign);
                    }
                    reader.advance();
                }
                next = Math.min(next, reader.bucket());
            }
            bucket = next;
        }
        waiting.clear();
        Arrays.fill(taken, (byte) 0);
        waitingWork = 0;
        waitingBytes = 0;
        scratch.trim();
    }

    /** A bucket's counts with no slide left waiting. Null if it is empty, or so narrow that its total says all. */
    private @Nullable BucketCounts settled(int bucket) {
        for (; taken[bucket] < waiting.size() && Buckets.widthBits(bucket) > 0; taken[bucket]++) {
            Waiting slide = waiting.get(taken[bucket]);
            CountsReader reader = new CountsReader(slide.counts);
            reader.advanceTo(bucket);
            if (reader.bucket() == bucket) {
                applySection(reader, slide.sign);
            }
        }
        return buckets[bucket];
    }

    private void applySection(CountsReader section, int sign) {
        if (damaged) {
            throw Pairs.negativeCount();
        }
        if (Buckets.widthBits(section.bucket()) > 0) {
            // Stays set if the section is applied only in part.
            damaged = true;
            BucketCounts counts = take(section.bucket());
            counts.apply(section, sign);
            put(section.bucket(), counts);
            damaged = false;
        }
    }

    private BucketCounts take(int bucket) {
        BucketCounts counts = buckets[bucket];
        if (counts == null) {
            return new BucketCounts(bucket, codec, decoder, scratch);
        }
        bucketBytes -= counts.heapBytes();
        return counts;
    }

    private void put(int bucket, BucketCounts counts) {
        buckets[bucket] = counts.total() == 0 ? null : counts;
        flat.set(bucket, counts.isFlat());
        bucketBytes += counts.total() == 0 ? 0 : counts.heapBytes();
    }

    long heapBytes() {
        return bucketBytes
                + waitingBytes
                + scratch.heapBytes()
                + codec.heapBytes()
                + decoder.heapBytes()
                + HeapSize.ofArray(Buckets.COUNT, HeapSize.REFERENCE + Long.BYTES + 1);
    }

    long total() {
        return totals.below(Buckets.COUNT);
    }

    BucketTotals copyOfTotals() {
        return new BucketTotals(totals);
    }

    @Override
    public long valueAtRank(long rank) {
        int bucket = totals.bucketAtRank(rank);
        return Buckets.lowest(bucket)
                + (Buckets.widthBits(bucket) == 0
                        ? 0
                        : Objects.requireNonNull(settled(bucket)).valueAtRank(rank - totals.below(bucket)));
    }

    @Override
    public long countAtMost(long value) {
        int bucket = Buckets.of(value);
        return totals.below(bucket) + countInBucketAtMost(bucket, value - Buckets.lowest(bucket));
    }

    long countInBucketAtMost(int bucket, long offset) {
        if (offset == Buckets.highest(bucket) - Buckets.lowest(bucket)) {
            return totals.in(bucket);
        }
        BucketCounts counts = settled(bucket);
        return counts == null ? 0 : counts.countAtMost(offset);
    }

    void write(ByteWriter out) {
        settle();
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
            BucketCounts counts = buckets[bucket];
            if (counts != null) {
                counts.write(out.putVarint(bucket));
            } else if (totals.in(bucket) > 0) {
                BucketCounts.writeOneValue(out.putVarint(bucket), totals.in(bucket));
            }
        }
        out.putVarint(Buckets.COUNT);
    }

    static CountTree read(ByteReader in) {
        CountTree tree = new CountTree();
        for (int bucket = in.getCount(Buckets.COUNT); bucket < Buckets.COUNT; bucket = in.getCount(Buckets.COUNT)) {
            BucketCounts counts = tree.take(bucket);
            counts.read(in);
            tree.totals.add(bucket, counts.total());
            if (Buckets.widthBits(bucket) > 0) {
                tree.put(bucket, counts);
            }
        }
        return tree;
    }
}
