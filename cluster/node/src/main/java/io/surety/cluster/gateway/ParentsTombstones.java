package io.surety.cluster.gateway;

import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.protocol.Outage;
import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A tombstone that a split's child saves may stand, in its topic, between two changes that the parent saves. So the parent is
 * shown it first. It hands the row back, and notes the offset.
 */
final class ParentsTombstones {
    private ParentsTombstones() {}

    static List<ReadingBatch.Part> of(StreamEntry table, ReadingBatch batch, long clockMs) {
        if (!batch.hasRanks()) {
            return List.of();
        }
        long closed = surelyDueThrough(table, clockMs);
        return table.partitions().stream()
                .filter(parent -> parent.through() > closed)
                .map(parent -> pastFence(parent, batch))
                .filter(part -> part.readings().size() > 0)
                .toList();
    }

    /** No parent takes a change for the slides up to this one, even in a hold. */
    static long surelyDueThrough(StreamEntry table, long clockMs) {
        Outage outage = table.definition().outage();
        return outage != null
                ? Math.floorDiv(clockMs - outage.latenessMs(), 1000)
                : table.schema().closedThrough(clockMs);
    }

    private static boolean isTombstone(@Nullable Rank rank) {
        return rank != null && rank.kind() == Rank.Kind.TOMBSTONE;
    }

    private static ReadingBatch.Part pastFence(PartitionEntry parent, ReadingBatch batch) {
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        int[] rows = IntStream.range(0, batch.size())
                .filter(row -> isTombstone(batch.rankOf(row))
                        && StreamSchema.slideOf(timesMs[row]) > parent.through()
                        && parent.keys().contains(batch.hashOf(row)))
                .toArray();
        return new ReadingBatch.Part(parent.number(), batch.select(rows), rows);
    }
}
