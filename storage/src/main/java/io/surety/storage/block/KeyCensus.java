package io.surety.storage.block;

import java.util.function.LongPredicate;

/**
 * A partition's keys, by which withheld homes count towards a result's coverage if they have no last known rows.
 *
 * @param uncounted the keys of such homes, among {@code all}
 */
public record KeyCensus(long all, long uncounted) {
    /** Takes the homes that are withheld, and those of them whose last rows are known, if only to be none. */
    public static KeyCensus of(BlockStore store, long windowStart, LongPredicate withheld, LongPredicate counted) {
        HashKeyTable keys = store.keys();
        Homes homes = new Homes(store.schema());
        long all = 0;
        long uncounted = 0;
        for (int id = 0; id < keys.idLimit(); id++) {
            if (keys.hasReadingPast(id, store.floor())) {
                long home = homes.of(keys, id);
                boolean lacking = withheld.test(home);
                all += lacking || keys.hasReadingPast(id, windowStart) ? 1 : 0;
                uncounted += lacking && !counted.test(home) ? 1 : 0;
            }
        }
        return new KeyCensus(all, uncounted);
    }
}
