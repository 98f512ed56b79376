package io.surety.cluster.catalog;

import io.surety.protocol.HashRange;
import java.util.List;
import java.util.stream.IntStream;

/** How a stream's keys are divided among partitions, as changes to a {@link Draft}. */
public final class Partitioning {
    private Partitioning() {}

    /** The partitions of a new stream: equal ranges, one for each placement. */
    static List<PartitionEntry> initial(Draft draft, List<Placement> placements) {
        return IntStream.range(0, placements.size())
                .mapToObj(number -> new PartitionEntry(
                        number,
                        HashRange.ALL.part(number, placements.size()),
                        placements.get(number),
                        draft.version(),
                        null,
                        Long.MIN_VALUE,
                        PartitionEntry.UNDECIDED))
                .toList();
    }
}
