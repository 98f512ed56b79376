package io.surety.cluster.catalog;

import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * The cluster's history from a start of its whole control group. It may have gone back to a backup just before, so the
 * versions, terms and ids of an era can be those of a history that was given up. Only its own id tells them apart.
 *
 * @param id the generation of the controller that began it
 * @param afterVersion the last version of the era before
 * @param afterId the last id that had been given. It skipped those from there up to {@code skippedThrough}.
 * @param witnesses the control nodes that came to it on directories that it follows from
 * @param safe the safe marks of the counts at that version, by their id
 */
public record Era(
        long id,
        long afterVersion,
        long afterId,
        long skippedThrough,
        SortedMap<Long, Long> safe,
        List<String> witnesses) {
    /** If not, the control group may only have booted without its disks, and what those hold has not been given up. */
    public boolean isWitnessed() {
        return witnesses.size() >= NodeEdits.FEWEST_COPIES;
    }

    Era witnessedBy(String node) {
        return new Era(
                id,
                afterVersion,
                afterId,
                skippedThrough,
                safe,
                Stream.concat(witnesses.stream(), Stream.of(node)).distinct().toList());
    }
}
