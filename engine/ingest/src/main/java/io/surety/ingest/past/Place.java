package io.surety.ingest.past;

import java.util.List;

/**
 * How far a read has come in a partition. It means the same at every replica, and the reader keeps it, so a replica holds
 * nothing between pages.
 *
 * @param after the last slide that is done
 * @param part of the next slide, the first tile, or table's bucket, that is not done
 * @param row the first of that part's rows that is not done
 * @param searchedIds how many key ids were searched for the wanted key, before any slide was read
 * @param tiles those in which it was found
 */
public record Place(long after, int part, int row, int searchedIds, List<Integer> tiles) {
    static final int ALL_IDS = Integer.MAX_VALUE;

    public static Place startOf(Wanted wanted) {
        return new Place(wanted.after(), 0, 0, wanted.key().isEmpty() ? ALL_IDS : 0, List.of());
    }

    Place at(long newAfter, int newPart, int newRow) {
        return new Place(newAfter, newPart, newRow, searchedIds, tiles);
    }
}
