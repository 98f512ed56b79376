package io.surety.operators.counts;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** Compares structures for a window's prefix counts. Arguments: profile, window seconds, timed slides, structures. */
public final class TreeContest {
    private static final int FLAT_VALUES = 1 << 22;

    private TreeContest() {}

    public static void main(String[] args) {
        SampleSlides samples = new SampleSlides(args[0]);
        int seconds = Integer.parseInt(args[1]);
        int timed = Integer.parseInt(args[2]);
        byte[][] slides = new byte[seconds + timed][];
        Arrays.setAll(slides, samples::merged);
        long pairs = SampleSlides.pairs(slides[seconds]);
        System.out.printf("%d pairs, %d bytes%n", pairs, slides[seconds].length);
        // Sweeping this between slides empties the caches, as a second of other work does.
        long[] sweep = new long[8 << 20];
        for (String name : List.of(args).subList(3, args.length)) {
            long heapBefore = SampleSlides.heapBytes();
            Structure structure = create(name);
            long count = 0;
            for (int i = 0; i < seconds; i++) {
                structure.apply(new CountsReader(slides[i]), 1);
                count += SlideCounts.readings(slides[i]);
            }
            long[] updateNanos = new long[timed];
            long[] rankNanos = new long[timed];
            long answers = 0;
            for (int i = 0; i < timed; i++) {
                for (int j = 0; j < sweep.length; j += 8) {
                    sweep[j]++;
                }
                count += SlideCounts.readings(slides[seconds + i]) - SlideCounts.readings(slides[i]);
                long start = System.nanoTime();
                structure.apply(new CountsReader(slides[i]), -1);
                structure.apply(new CountsReader(slides[seconds + i]), 1);
                long updated = System.nanoTime();
                answers += structure.valueAtRank(count / 2) + structure.valueAtRank(count - count / 100);
                updateNanos[i] = updated - start;
                rankNanos[i] = System.nanoTime() - updated;
            }
            Arrays.sort(updateNanos);
            Arrays.sort(rankNanos);
            System.out.printf(
                    "%-9s %7.1f ns a pair, %8.1f us for two ranks, %7.1f MB, answers %d%n",
                    name,
                    updateNanos[timed / 2] / 2.0 / pairs,
                    rankNanos[timed / 2] / 1e3,
                    (SampleSlides.heapBytes() - heapBefore) / 1e6,
                    answers + structure.valueAtRank(1));
        }
    }

    private static Structure create(String name) {
        return switch (name) {
            case "decode" -> new Structure();
            case "fenwick" -> new Fenwick();
            case "flat" -> new Flat();
            case "flat32" -> new Flat32();
            case "hash" -> new HashPerBucket();
            case "sorted" -> new SortedPerBucket();
            case "adaptive" -> new Adaptive();
            default -> throw new IllegalArgumentException(name);
        };
    }

    /** Only decodes, and keeps the buckets' totals: the floor for the others. */
    private static class Structure {
        final Pairs pairs = new Pairs();
        final BucketTotals totals = new BucketTotals();

        void apply(CountsReader slide, int sign) {
            for (; slide.hasSection(); slide.advance()) {
                pairs.size = 0;
                slide.appendPairsTo(pairs);
                totals.add(slide.bucket(), sign * slide.readings());
                update(slide.bucket(), sign);
            }
        }

        void update(int bucket, int sign) {}

        long valueAtRank(long rank) {
            int bucket = totals.bucketAtRank(rank);
            return Buckets.lowest(bucket) + offsetAtRank(bucket, rank - totals.below(bucket));
        }

        long offsetAtRank(int bucket, long rank) {
            return 0;
        }
    }

    private static final class Adaptive extends Structure {
        private final CountTree tree = new CountTree();

        @Override
        void apply(CountsReader slide, int sign) {
            tree.apply(slide, sign);
        }

        @Override
        long valueAtRank(long rank) {
            return tree.valueAtRank(rank);
        }
    }

    private static final class Fenwick extends Structure {
        private final long[] sums = new long[FLAT_VALUES + 1];

        @Override
        void update(int bucket, int sign) {
            long lowest = Buckets.lowest(bucket);
            for (int i = 0; i < pairs.size; i++) {
                for (int at = (int) (lowest + pairs.offsets[i]) + 1; at <= FLAT_VALUES; at += at & -at) {
                    sums[at] += sign * pairs.counts[i];
                }
            }
        }

        @Override
        long valueAtRank(long rank) {
            int at = 0;
            long left = rank;
            for (int step = FLAT_VALUES / 2; step > 0; step /= 2) {
                if (sums[at + step] < left) {
                    at += step;
                    left -= sums[at];
                }
            }
            return at;
        }
    }

    private static final class Flat extends Structure {
        private final long[] counts = new long[FLAT_VALUES];

        @Override
        void update(int bucket, int sign) {
            long lowest = Buckets.lowest(bucket);
            for (int i = 0; i < pairs.size; i++) {
                counts[(int) (lowest + pairs.offsets[i])] += sign * pairs.counts[i];
            }
        }

        @Override
        long offsetAtRank(int bucket, long rank) {
            int lowest = (int) Buckets.lowest(bucket);
            int offset = 0;
            for (long seen = counts[lowest]; seen < rank; seen += counts[lowest + offset]) {
                offset++;
            }
            return offset;
        }
    }

    private static final class Flat32 extends Structure {
        private final int[] counts = new int[FLAT_VALUES];

        @Override
        void update(int bucket, int sign) {
            long lowest = Buckets.lowest(bucket);
            for (int i = 0; i < pairs.size; i++) {
                counts[(int) (lowest + pairs.offsets[i])] += sign * (int) pairs.counts[i];
            }
        }

        @Override
        long offsetAtRank(int bucket, long rank) {
            int lowest = (int) Buckets.lowest(bucket);
            int offset = 0;
            for (long seen = counts[lowest]; seen < rank; seen += counts[lowest + offset]) {
                offset++;
            }
            return offset;
        }
    }

    private static final class HashPerBucket extends Structure {
        private final Long2LongOpenHashMap[] maps = new Long2LongOpenHashMap[Buckets.COUNT];

        @Override
        void update(int bucket, int sign) {
            if (maps[bucket] == null) {
                maps[bucket] = new Long2LongOpenHashMap();
            }
            for (int i = 0; i < pairs.size; i++) {
                long change = sign * pairs.counts[i];
                if (maps[bucket].addTo(pairs.offsets[i], change) + change == 0) {
                    maps[bucket].remove(pairs.offsets[i]);
                }
            }
        }

        @Override
        long offsetAtRank(int bucket, long rank) {
            long[] offsets = maps[bucket].keySet().toLongArray();
            Arrays.sort(offsets);
            int index = 0;
            for (long seen = maps[bucket].get(offsets[0]); seen < rank; seen += maps[bucket].get(offsets[index])) {
                index++;
            }
            return offsets[index];
        }
    }

    /** One sorted array for each bucket, rewritten by a merge with each slide. */
    private static final class SortedPerBucket extends Structure {
        private final Pairs[] held = new Pairs[Buckets.COUNT];
        private final Pairs merged = new Pairs();

        @Override
        void update(int bucket, int sign) {
            if (held[bucket] == null) {
                held[bucket] = new Pairs();
            }
            Pairs old = held[bucket];
            merged.size = 0;
            int next = 0;
            for (int i = 0; i < pairs.size; i++) {
                for (; next < old.size && old.offsets[next] < pairs.offsets[i]; next++) {
                    merged.append(old.offsets[next], old.counts[next]);
                }
                long count = sign * pairs.counts[i];
                if (next < old.size && old.offsets[next] == pairs.offsets[i]) {
                    count += old.counts[next++];
                }
                if (count != 0) {
                    merged.append(pairs.offsets[i], count);
                }
            }
            for (; next < old.size; next++) {
                merged.append(old.offsets[next], old.counts[next]);
            }
            old.size = 0;
            old.reserve(merged.size);
            System.arraycopy(merged.offsets, 0, old.offsets, 0, merged.size);
            System.arraycopy(merged.counts, 0, old.counts, 0, merged.size);
            old.size = merged.size;
        }

        @Override
        long offsetAtRank(int bucket, long rank) {
            int index = 0;
            for (long seen = held[bucket].counts[0]; seen < rank; seen += held[bucket].counts[index]) {
                index++;
            }
            return held[bucket].offsets[index];
        }
    }
}
