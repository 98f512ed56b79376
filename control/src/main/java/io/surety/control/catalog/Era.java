package io.surety.control.catalog;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cluster's history from a start of its whole control group, or a removal from that. It may have gone back to a backup just before, so the
 * terms of an era, and by a wrong clock its versions, can be those of a history that was given up. Only its own id tells them apart.
 *
 * @param id the generation of the controller that began it, or one from the time of the removal
 * @param afterVersion the last version of the era before
 * @param afterId the last id that had been given. It skipped those from there up to {@code skippedThrough}.
 * @param safe the safe marks of the counts and rows at that version, by their owner's id
 * @param reserved by stream id, the highest number of a partition that a node has brought to it from another history
 */
public record Era(
        long id,
        long afterVersion,
        long afterId,
        long skippedThrough,
        SortedMap<Long, Long> safe,
        SortedMap<Long, Integer> reserved) {
    /** 0 if there is none. */
    public static long lastIdOf(List<Era> eras) {
        return eras.isEmpty() ? 0 : eras.getLast().id;
    }

    Era reserving(long streamId, int number) {
        SortedMap<Long, Integer> more = new TreeMap<>(reserved);
        more.merge(streamId, number, Math::max);
        return new Era(id, afterVersion, afterId, skippedThrough, safe, more);
    }
}
