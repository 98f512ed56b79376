package io.surety.storage.block;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;

/**
 * A partition's keys or homes, by which withheld homes count towards a result's coverage if they have no last known rows.
 *
 * @param uncounted those of such homes, among {@code all}
 */
public record KeyCensus(long all, long uncounted) {
    /** Takes the homes that are withheld, and those of them whose last rows are known, if only to be none. */
    public static KeyCensus of(
            BlockStore store, long windowStart, boolean byHome, LongPredicate withheld, LongPredicate counted) {
        HashKeyTable keys = store.keys();
        Homes homes = new Homes(store.schema());
        LongSet met = new LongOpenHashSet();
        long all = 0;
        long uncounted = 0;
        for (int id = 0; id < keys.idLimit(); id++) {
            if (keys.hasReadingPast(id, store.floor())) {
                long home = homes.of(keys, id);
                boolean lacking = withheld.test(home);
                if ((lacking || keys.hasReadingPast(id, windowStart)) && (!byHome || met.add(home))) {
                    all++;
                    uncounted += lacking && !counted.test(home) ? 1 : 0;
                }
            }
        }
        return new KeyCensus(all, uncounted);
    }
}
