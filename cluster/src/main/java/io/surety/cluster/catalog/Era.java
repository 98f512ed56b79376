package io.surety.cluster.catalog;

import java.util.SortedMap;

/**
 * The cluster's history from a start of its whole control group. It may have gone back to a backup just before, so the
 * versions, terms and ids of an era can be those of a history that was given up. Only its own id tells them apart.
 *
 * @param id the generation of the controller that began it
 * @param afterVersion the last version of the era before
 * @param afterId the last id that had been given. It skipped those from there up to {@code skippedThrough}.
 * @param safe the safe marks of the counts and rows at that version, by their owner's id
 */
public record Era(long id, long afterVersion, long afterId, long skippedThrough, SortedMap<Long, Long> safe) {}
