package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMaps;
import java.util.BitSet;

/**
 * The keys that have stopped, and the new ones that may have taken their places, as numbers by slide. Partitions add theirs up
 * before they are matched, since a key's successor may be at another. See journal/decisions/replaced-keys.md.
 */
public final class Replacements {
    public static final Replacements NONE =
            new Replacements(Long2IntSortedMaps.EMPTY_MAP, Long2IntSortedMaps.EMPTY_MAP, Long2IntSortedMaps.EMPTY_MAP);

    /** A successor begins so near to the slide that a key misses that, as the same key, it would have owed nothing. */
    private static final int NEAR = Rhythm.LIKE_SECONDS;

    /** How far from a slide the keys lie that bear on its match. */
    private static final int REACH = 2 * NEAR;

    /** Of the keys that stopped in each slide, how many were replaced, and how many new keys of each slide that took. */
    record Match(Long2IntMap stopped, Long2IntMap replaced, Long2IntMap spent) {
        /** How many were replaced, of some of the keys that stopped in a slide. */
        int among(long slide, int keys) {
            return replaced.containsKey(slide) ? (int) ((long) keys * replaced.get(slide) / stopped.get(slide)) : 0;
        }

        long among(Long2IntMap keys) {
            return keys.long2IntEntrySet().stream()
                    .mapToLong(each -> among(each.getLongKey(), each.getIntValue()))
                    .sum();
        }
    }

    /** By their first slide. A key that comes back replaces nobody, or gateways that restart in turn would hide each other. */
    private final Long2IntSortedMap newcomers;

    /** The proven keys that are silent, by the first slide that they have missed. */
    private final Long2IntSortedMap stopped;

    /** Those of them that owe the second in question. */
    private final Long2IntSortedMap owing;

    private Replacements(Long2IntSortedMap newcomers, Long2IntSortedMap stopped, Long2IntSortedMap owing) {
        this.newcomers = newcomers;
        this.stopped = stopped;
        this.owing = owing;
    }

    /** Around one open second, which some keys owe. */
    static Replacements find(BlockStore store, Sightings sightings, Rhythms rhythms, Debts.Second second, BitSet owes) {
        // Deep in a hold, it would take a search of all the open slides before.
        if (second.slide() - rhythms.through() > REACH) {
            return NONE;
        }
        long first = second.slide() - Turnover.SECONDS - RecentCounts.UNPROVEN_SECONDS;
        long last = second.slide() + REACH;
        Long2IntSortedMap newcomers =
                BySlide.sum(rhythms.turnover().newcomers(), newcomersThrough(last, store, sightings, rhythms), 1);
        newcomers.keySet().removeIf((long slide) -> slide < second.newFrom() || slide > last);

        Long2IntOpenHashMap stopped = new Long2IntOpenHashMap();
        Long2IntOpenHashMap owing = new Long2IntOpenHashMap();
        // The newest slide's readings have only begun to come.
        long judged = Math.min(Math.min(last, second.fence()), Math.max(second.slide(), second.horizon() - 1));
        BitSet silent = BitSet.valueOf(store.keysPast(judged - 1));
        silent.flip(0, store.keys().idLimit());
        // While a partition lags all its keys are silent, so each slide takes at once those that were last seen in it.
        for (long slide = Math.max(judged - 1, rhythms.through());
                slide >= rhythms.through() && !silent.isEmpty();
                slide--) {
            boolean open = slide > rhythms.through();
            BitSet some = (BitSet) silent.clone();
            if (open) {
                some.and(sightings.keysIn(slide));
            }
            silent.andNot(some);
            for (int id = some.nextSetBit(0); id >= 0 && id < rhythms.idLimit(); id = some.nextSetBit(id + 1)) {
                long seen = rhythms.lastSlide(id);
                long rhythm = rhythms.of(id);
                long from = open ? slide : seen;
                long missed = from + Rhythm.longest(rhythm);
                if (seen == KeyRhythms.NEVER
                        || !Rhythm.isProven(rhythm)
                        || missed < first
                        || missed > judged
                        || (seen <= store.floor() && sightings.hasReadingPast(id, rhythms.through()))) {
                    continue;
                }
                stopped.addTo(missed, 1);
                if (from < second.slide() && owes.get(id)) {
                    owing.addTo(missed, 1);
                }
            }
        }
        return new Replacements(newcomers, new Long2IntAVLTreeMap(stopped), new Long2IntAVLTreeMap(owing));
    }

    /** The keys that the rhythms have yet to meet, by their first slide, or some slide past {@code last}. */
    private static Long2IntMap newcomersThrough(long last, BlockStore store, Sightings sightings, Rhythms rhythms) {
        Long2IntOpenHashMap newcomers = new Long2IntOpenHashMap();
        long[] open = sightings.openKeys();
        for (int word = 0; word < open.length; word++) {
            for (long bits = open[word] & ~rhythms.someSeenPast(store.floor(), word); bits != 0; bits &= bits - 1) {
                int id = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                if ((id >= rhythms.idLimit() || rhythms.lastSlide(id) <= store.floor())
                        && sightings.hasReadingPast(id, rhythms.through())) {
                    newcomers.addTo(sightings.next(id, rhythms.through(), last), 1);
                }
            }
        }
        return newcomers;
    }

    /** For an earlier second, which has closed. */
    Replacements settled() {
        return new Replacements(newcomers, stopped, Long2IntSortedMaps.EMPTY_MAP);
    }

    boolean anyStopped() {
        return !stopped.isEmpty();
    }

    /**
     * New keys replace those of a slide only if nothing else explains them. They must make up for four in five, beyond what was coming on
     * anyway, and leave the fleet at about its size. Otherwise a growing fleet would hide its outages.
     *
     * @param mostSpare how many new keys may be left over
     */
    Match match(double mostSpare) {
        Long2IntAVLTreeMap unspent = new Long2IntAVLTreeMap(newcomers);
        Long2IntAVLTreeMap replaced = new Long2IntAVLTreeMap();
        Long2IntAVLTreeMap spent = new Long2IntAVLTreeMap();
        stopped.forEach((slide, keys) -> {
            Long2IntSortedMap near = unspent.subMap(slide - NEAR, slide + NEAR);
            long beyondGrowth = total(near) - total(unspent.subMap(slide - NEAR - REACH, slide - NEAR));
            if (5 * beyondGrowth >= 4L * keys) {
                for (Long2IntMap.Entry some : near.long2IntEntrySet()) {
                    int taken = Math.min(some.getIntValue(), keys - replaced.get(slide));
                    some.setValue(some.getIntValue() - taken);
                    replaced.addTo(slide, taken);
                    spent.addTo(some.getLongKey(), taken);
                }
            }
        });
        replaced.keySet().removeIf((long slide) -> total(unspent.subMap(slide - NEAR, slide + NEAR)) > mostSpare);
        return new Match(stopped, replaced, spent);
    }

    /** How many of the keys that owe the second were replaced. */
    long owingReplaced(Match match) {
        return match.among(owing);
    }

    /** How many replaced keys have stopped in the slides [first, last], or owe the second. */
    long replacedBetween(Match match, long first, long last) {
        Long2IntSortedMap absent = new Long2IntAVLTreeMap(owing);
        absent.putAll(stopped.subMap(first, last + 1));
        return match.among(absent);
    }

    Replacements plus(Replacements other) {
        return new Replacements(
                BySlide.sum(newcomers, other.newcomers, 1),
                BySlide.sum(stopped, other.stopped, 1),
                BySlide.sum(owing, other.owing, 1));
    }

    void write(ByteWriter out) {
        BySlide.write(out, newcomers);
        BySlide.write(out, stopped);
        BySlide.write(out, owing);
    }

    static Replacements read(ByteReader in) {
        return new Replacements(BySlide.read(in), BySlide.read(in), BySlide.read(in));
    }

    private static long total(Long2IntMap keys) {
        return keys.values().intStream().asLongStream().sum();
    }
}
