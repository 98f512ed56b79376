package io.surety.backup;

import io.surety.control.ControlSnapshot;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.PartitionEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.storage.block.Spills;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Snapshots of all a cluster's groups that agree with each other. All else that a backup needs is immutable.
 *
 * @param kept empty if the cluster has never kept a message
 */
public record Cut(long clusterId, long atMs, ControlSnapshot control, List<OfPartition> partitions, List<OfKept> kept) {
    /** See {@link io.surety.ingest.replica.PartitionImage}. */
    public record OfPartition(
            FeedId blocks, Capture capture, long closedThrough, Spills.Range spills, SortedMap<Long, Long> netLoans) {}

    /** The snapshot of the kept messages, and the pages that it names. */
    public record OfKept(Capture capture, List<Long> pages) {}

    /** Tells a group's leader to capture a snapshot, once it has a version of the control state. */
    public record Order(long backupId, long version) {}

    private static final Codec<SortedMap<Long, Long>> LOANS = Codec.LONG.mapTo(Codec.LONG);

    private static final Codec<OfPartition> OF_PARTITION = new Codec<>(
            (out, part) -> {
                Capture.CODEC.write(part.blocks.write(out), part.capture);
                LOANS.write(part.spills.write(out.putSigned(part.closedThrough)), part.netLoans);
            },
            in -> new OfPartition(
                    FeedId.read(in), Capture.CODEC.read(in), in.getSigned(), Spills.Range.read(in), LOANS.read(in)));

    private static final Codec<OfKept> OF_KEPT = new Codec<>(
            (out, kept) -> {
                Capture.CODEC.write(out, kept.capture);
                Codec.LONG.list().write(out, kept.pages);
            },
            in -> new OfKept(Capture.CODEC.read(in), Codec.LONG.list().read(in)));

    static final Codec<Cut> CODEC = new Codec<>(
            (out, cut) -> {
                ControlSnapshot.CODEC.write(out.putLong(cut.clusterId).putSigned(cut.atMs), cut.control);
                OF_PARTITION.list().write(out, cut.partitions);
                OF_KEPT.list().write(out, cut.kept);
            },
            in -> new Cut(
                    in.getLong(),
                    in.getSigned(),
                    ControlSnapshot.CODEC.read(in),
                    OF_PARTITION.list().read(in),
                    OF_KEPT.list().read(in)));

    public static final Method<Order, OfPartition> PARTITION =
            new Method<>("backup.partition", Network.Lane.URGENT, Codec.json(Order.class), OF_PARTITION);
    public static final Method<Order, OfKept> KEPT =
            new Method<>("backup.kept", Network.Lane.URGENT, Codec.json(Order.class), OF_KEPT);

    /**
     * Whether some slide would have more than its max_rate to go round, since a loan was made after the lender's snapshot
     * and received before the borrower's. A slide that has closed anywhere is due, so a restore closes it everywhere.
     */
    static boolean countsALoanTwice(List<OfPartition> ofOneStream) {
        long due =
                ofOneStream.stream().mapToLong(OfPartition::closedThrough).max().orElseThrow();
        Map<Long, Long> sums = new TreeMap<>();
        ofOneStream.forEach(
                part -> part.netLoans.tailMap(due + 1).forEach((slide, net) -> sums.merge(slide, net, Long::sum)));
        return sums.values().stream().anyMatch(sum -> sum > 0);
    }

    /** By stream id, the slide up to which it has every reading that the cluster will ever save. */
    SortedMap<Long, Long> wholeThrough(ClusterMap map) {
        SortedMap<Long, Long> whole = new TreeMap<>();
        for (OfPartition part : partitions) {
            PartitionEntry entry = map.partitionOf(part.blocks).orElseThrow();
            if (!entry.pending() && part.closedThrough < entry.through()) {
                whole.merge(part.blocks.owner(), Math.max(part.closedThrough, entry.after()), Math::min);
            }
        }
        return whole;
    }
}
