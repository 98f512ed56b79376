package io.surety.ingest.hold;

import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.Homes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The rule for the homes that a held second stays open for. */
public final class SilentHomes {
    private SilentHomes() {}

    /** Whether keys that owe a second make up most of what it lacks. If not, nothing tells whose readings are missing. */
    public static boolean explain(Roll roll) {
        return roll.keys().owing() > 0
                && 2.0 * (double) roll.keys().owing() >= roll.before().mean() - (double) roll.readings();
    }

    /** Whether a second would be short by its count even if every key that may owe it reported. */
    public static boolean lacksMore(Roll own, Debts debts, double below) {
        long most = own.readings() + own.keys().owing() + debts.undecided().cardinality();
        return own.hasRoom()
                && (own.before().isFarUnder(most, below, 1) || own.before().isSuddenFall(most, below));
    }

    /** Those with a key that never skips, and is missing from a second though it does not owe it. */
    public static LongSet lapsed(BlockStore store, Debts debts) {
        return homesOf(store, debts.lapsed().stream());
    }

    public static LongSet owing(BlockStore store, Debts debts) {
        return homesOf(store, debts.owing().stream());
    }

    /**
     * A home may owe a second if one of its keys does. Where a key is missing and it is unknown whether it owes, the home may if
     * nothing has come from it since. One that was silent stays so until it is in a second, with no such key missing.
     */
    public static LongSet mayOwe(BlockStore store, Rhythms rhythms, Debts debts, LongSet silentBefore) {
        long slide = debts.second().slide();
        HashKeyTable keys = store.keys();
        BitSet here = new Sightings(store).keysIn(slide);
        LongSet unsure = homesOf(
                store,
                IntStream.iterate(here.nextClearBit(0), id -> id < keys.idLimit(), id -> here.nextClearBit(id + 1))
                        .filter(id -> keys.hasReadingPast(id, store.floor()))
                        .filter(id -> debts.undecided().get(id)
                                || !rhythms.isKept(id, debts.second().knownAfter())));
        LongSet absent = new LongOpenHashSet(silentBefore);
        Homes homes = new Homes(store.schema());
        for (int id = 0; id < keys.idLimit(); id++) {
            if (keys.hasReadingPast(id, slide - 1)) {
                long home = homes.of(keys, id);
                if (!silentBefore.contains(home)) {
                    unsure.remove(home);
                } else if (here.get(id)) {
                    absent.remove(home);
                }
            }
        }
        LongSet open = owing(store, debts);
        open.addAll(unsure);
        open.addAll(absent);
        return open;
    }

    /** In order. */
    public static LongList without(LongSet homes, LongSet others) {
        return LongArrayList.toList(
                homes.longStream().filter(home -> !others.contains(home)).sorted());
    }

    private static LongSet homesOf(BlockStore store, IntStream ids) {
        Homes homes = new Homes(store.schema());
        return LongOpenHashSet.toSet(ids.mapToLong(id -> homes.of(store.keys(), id)));
    }
}
