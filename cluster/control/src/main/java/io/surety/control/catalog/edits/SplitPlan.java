package io.surety.control.catalog.edits;

import io.surety.control.catalog.PartitionEntry;
import io.surety.ingest.replica.Traffic;
import io.surety.query.manifest.StreamDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Which partitions to split, and why. Planning is a pure function.
 *
 * @param pieces by partition number, how many children it gets
 */
public record SplitPlan(SortedMap<Integer, Integer> pieces, String cause) {
    /** Every child scans its parent's blocks, so this bounds the load on the parent. */
    static final int MAX_CHILDREN = 16;
    /** In readings a second. A smaller partition would cost more in upkeep than it carries. */
    private static final long MIN_CHILD_RATE = 2_000;

    private static final long MIN_HOT_RATE = 50_000;
    private static final long HOT_TIMES_MEAN = 2;
    private static final int PARTITIONS_PER_NODE = 2;

    public int children() {
        return pieces.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** Splits the widest ranges, if there are fewer partitions than the manifest asks for. */
    public static Optional<SplitPlan> toReach(List<PartitionEntry> current, int declared) {
        return divide(
                current,
                declared,
                partition -> partition.keys().width(),
                1,
                "the manifest asks for " + declared + " partitions");
    }

    /** Splits for a cluster that has outgrown the stream, or else the partitions that are far hotter than the mean. */
    public static Optional<SplitPlan> forLoad(
            List<PartitionEntry> current, Function<PartitionEntry, Traffic> traffic, int nodes) {
        long total = current.stream().map(traffic).mapToLong(Traffic::readings).sum();
        int wanted = PARTITIONS_PER_NODE * nodes;
        ToLongFunction<PartitionEntry> separable =
                partition -> traffic.apply(partition).separable();
        Optional<SplitPlan> spread = current.size() * 4 < wanted * 3
                ? divide(
                        current,
                        wanted,
                        separable,
                        MIN_CHILD_RATE,
                        current.size() + " partitions carry " + total + " readings/s on " + nodes + " nodes")
                : Optional.empty();
        long mean = total / current.size();
        return spread.or(() -> current.stream()
                .filter(partition -> traffic.apply(partition).readings() > Math.max(MIN_HOT_RATE, HOT_TIMES_MEAN * mean)
                        && separable.applyAsLong(partition) > mean)
                .max(Comparator.comparingLong(separable))
                .flatMap(hot -> {
                    long rate = traffic.apply(hot).readings();
                    int room = StreamDefinition.MAX_PARTITIONS - current.size() + 1;
                    return divide(
                            List.of(hot),
                            (int) Math.min(room, Math.ceilDiv(separable.applyAsLong(hot), Math.max(1, mean))),
                            separable,
                            MIN_CHILD_RATE,
                            "it takes " + rate + " readings/s, and the mean is " + mean);
                }));
    }

    /** Gives one more piece at a time to the partition whose pieces are heaviest, until there are enough. */
    private static Optional<SplitPlan> divide(
            List<PartitionEntry> partitions,
            int wanted,
            ToLongFunction<PartitionEntry> weight,
            long minWeight,
            String cause) {
        SortedMap<Integer, Integer> pieces = new TreeMap<>();
        Function<PartitionEntry, Integer> piecesOf = partition -> pieces.getOrDefault(partition.number(), 1);
        for (int count = partitions.size(); count < Math.min(wanted, StreamDefinition.MAX_PARTITIONS); count++) {
            partitions.stream()
                    .filter(partition -> piecesOf.apply(partition)
                            < Math.min(
                                    MAX_CHILDREN,
                                    Math.min(partition.keys().width(), weight.applyAsLong(partition) / minWeight)))
                    .max(Comparator.comparingLong(
                            partition -> weight.applyAsLong(partition) / piecesOf.apply(partition)))
                    .ifPresent(heaviest -> pieces.put(heaviest.number(), piecesOf.apply(heaviest) + 1));
        }
        return pieces.isEmpty() ? Optional.empty() : Optional.of(new SplitPlan(pieces, cause));
    }
}
