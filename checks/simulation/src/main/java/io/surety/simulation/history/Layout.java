package io.surety.simulation.history;

import io.surety.api.ClusterStatus;
import io.surety.protocol.HashRange;
import io.surety.protocol.Routing;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which partition has answered for which keys and slides, from all the statuses that nodes have given. */
public final class Layout {
    private final Map<Integer, ClusterStatus.PartitionStatus> partitions = new TreeMap<>();

    /** Takes in a node's view of the first stream, which may be an old one. */
    public void learn(ClusterStatus status) {
        status.streams().stream()
                .limit(1)
                .flatMap(stream -> stream.partitions().stream())
                .filter(seen -> !seen.state().equals("preparing"))
                .forEach(seen -> partitions.merge(
                        seen.partition(), seen, (known, _) -> known.lastSlide() == null ? seen : known));
    }

    /** Every partition's number is below this. */
    public int numberLimit() {
        return Collections.max(partitions.keySet()) + 1;
    }

    public long splits() {
        return partitions.values().stream()
                .filter(partition -> partition.lastSlide() != null)
                .count();
    }

    /** The last slide of its parent, or null if it has none. */
    public @Nullable Long afterSlideOf(int partition) {
        return Objects.requireNonNull(partitions.get(partition)).afterSlide();
    }

    /** The newest partition that took over a home before the slide. */
    public int partitionOf(long home, long slide) {
        return partitionOfHash(Routing.hashOf(home), slide);
    }

    /** The keys of the partitions that answer for a slide, by their numbers. */
    public Map<Integer, HashRange> ownersOf(long slide) {
        Map<Integer, HashRange> owners = new TreeMap<>();
        partitions.values().stream()
                .filter(partition -> partitionOfHash(partition.hashes().from(), slide) == partition.partition())
                .forEach(partition -> owners.put(partition.partition(), partition.hashes()));
        return owners;
    }

    public int partitionOfHash(long hash, long slide) {
        return partitions.values().stream()
                .filter(partition -> partition.hashes().contains(hash)
                        && (partition.afterSlide() == null || partition.afterSlide() < slide))
                .mapToInt(ClusterStatus.PartitionStatus::partition)
                .max()
                .orElseThrow();
    }
}
