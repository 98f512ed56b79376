package io.surety.ingest.hold;

import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.Homes;
import io.surety.storage.block.Spills;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The rule for the homes that a held second stays open for. It is good until the store changes. */
public final class SilentHomes {
    private final BlockStore store;
    private final Spills spills;
    private final HashKeyTable keys;
    private final Homes homes;
    private final Rhythms rhythms;
    private final double readingsPerKey;
    private final LongSet silentBefore;
    private final LongSet draining;

    /**
     * @param silentBefore the homes for which the newest second that has closed early is open
     * @param draining the homes whose backlog is coming in
     */
    public SilentHomes(BlockStore store, Spills spills, Habits habits, LongSet silentBefore, LongSet draining) {
        this.draining = draining;
        this.silentBefore = silentBefore;
        this.store = store;
        this.spills = spills;
        keys = store.keys();
        homes = new Homes(store.schema());
        rhythms = habits.rhythms();
        readingsPerKey = habits.closed().readingsPerKey();
    }

    /** In order. */
    public static LongList without(LongSet homes, LongSet others) {
        return LongArrayList.toList(
                homes.longStream().filter(home -> !others.contains(home)).sorted());
    }

    /** Whether keys report several times a second, so that one which is in a second may have more for it. */
    public boolean secondsComeInParts() {
        return readingsPerKey > 1;
    }

    public LongSet owing(Debts debts) {
        return homesOf(debts.owing());
    }

    /**
     * The homes that may have more for a second.
     *
     * @param neighbours of the seconds on either side, if a silence in those may reach into this one
     * @param foundShort the rolls by which it is short, if it begins a hold
     */
    public LongSet mayOwe(Debts debts, List<Debts> neighbours, Roll own, List<Roll> foundShort, double below) {
        BitSet here = new Sightings(store).keysIn(debts.second().slide());
        Predicate<BitSet> leavesDoubt = others -> {
            long suspects = union(debts.owing(), debts.stopped(), others).cardinality();
            long unasked = suspects - own.keys().owing();
            return lacksMore(own, suspects + debts.undecided().cardinality(), below)
                    || (!foundShort.isEmpty()
                            && foundShort.stream()
                                    .noneMatch(roll -> explain(roll, roll.keys().owing() + unasked)));
        };
        BitSet cutShort = new BitSet();
        neighbours.forEach(each -> cutShort.or(each.owing()));
        cutShort.and(here);
        // Healthy homes lose a reading now and then, and would be withheld for the rest of the hold.
        boolean lapsesCount = debts.lapsed().cardinality() > here.cardinality() || leavesDoubt.test(cutShort);
        neighbours.forEach(each -> cutShort.or(awaited(each.lapsed(), lapsesCount)));
        cutShort.and(here);
        boolean inDoubt = leavesDoubt.test(union(cutShort, debts.lapsed()));
        LongSet open = homesOf(union(debts.owing(), cutShort));
        open.addAll(absent(debts, here, lapsesCount, inDoubt));
        if (inDoubt && secondsComeInParts()) {
            open.addAll(homesOf(thinned(debts.second().slide(), here)));
        }
        // A backlog may come in parts, which live readings overtake. So no gap of such a home is too short to count.
        homesOf(union(debts.undecided(), debts.lapsed(), debts.skipped()))
                .longStream()
                .filter(draining::contains)
                .forEach(open::add);
        return open;
    }

    /** Whether so many keys make up most of what a second lacks. If not, nothing tells whose readings are missing. */
    private boolean explain(Roll roll, long suspects) {
        return suspects > 0
                && 2 * readingsPerKey * (double) suspects >= roll.before().mean() - (double) roll.readings();
    }

    /** Whether a second would be short by its count even if so many more keys reported. Room can be borrowed. */
    private boolean lacksMore(Roll own, long suspects, double below) {
        long most = own.readings() + Math.round(readingsPerKey * (double) suspects);
        return own.before().isFarUnder(most, below, 1) || own.before().isSuddenFall(most, below);
    }

    /**
     * The homes that lack a key which does not plainly owe the second. Where nothing tells whether that key was due, any reading
     * since clears its home, unless that was silent or all are in doubt. Where it has missed a reading, it takes another key that
     * is in the second or, unless the first never skips and is back, one that was not due.
     */
    private LongSet absent(Debts debts, BitSet here, boolean lapsesCount, boolean inDoubt) {
        BitSet unknown = (BitSet) debts.undecided().clone();
        IntStream.iterate(here.nextClearBit(0), id -> id < keys.idLimit(), id -> here.nextClearBit(id + 1))
                .filter(id -> keys.hasReadingPast(id, store.floor()))
                .filter(id -> !rhythms.isKept(id, debts.second().knownAfter()))
                .forEach(unknown::set);
        BitSet missed = union(debts.stopped(), awaited(debts.lapsed(), lapsesCount), awaited(debts.skipped(), inDoubt));
        LongSet unsure = homesOf(unknown);
        LongSet absent = homesOf(missed);
        LongSet lapsed = homesOf(debts.lapsed());
        BitSet missing = union(unknown, missed, debts.lapsed(), debts.skipped());
        long slide = debts.second().slide();
        for (int id = 0; id < keys.idLimit(); id++) {
            if (!keys.hasReadingPast(id, store.floor())) {
                continue;
            }
            long home = homes.of(keys, id);
            if (!inDoubt && keys.hasReadingPast(id, slide - 1) && !silentBefore.contains(home)) {
                unsure.remove(home);
            }
            if (here.get(id) || (!missing.get(id) && !lapsed.contains(home) && isBetweenReadings(id, slide))) {
                absent.remove(home);
            }
        }
        absent.addAll(unsure);
        return absent;
    }

    /** Of some keys with short gaps, either all or those whose homes were silent already. */
    private BitSet awaited(BitSet ids, boolean all) {
        return ids.stream()
                .filter(id -> all || silentBefore.contains(homes.of(keys, id)))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private boolean isBetweenReadings(int id, long slide) {
        return rhythms.isKept(id, store.floor()) && keys.hasReadingPast(id, slide - Rhythm.longest(rhythms.of(id)));
    }

    /** The keys that have fewer readings in a slide than in the last to close. */
    private BitSet thinned(long slide, BitSet here) {
        int[] lacking = new int[keys.idLimit()];
        try {
            Block block = spills.preview(slide);
            if (block == null || store.nextBlock(store.closedThrough() - 1) != store.closedThrough()) {
                return here;
            }
            Arrays.stream(store.read(store.closedThrough()).keyIds())
                    .filter(here::get)
                    .forEach(id -> lacking[id]++);
            Arrays.stream(block.keyIds()).forEach(id -> lacking[id]--);
        } catch (MissingSlidesException _) {
            return here;
        }
        return here.stream().filter(id -> lacking[id] > 0).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private LongSet homesOf(BitSet ids) {
        return LongOpenHashSet.toSet(ids.stream().mapToLong(id -> homes.of(keys, id)));
    }

    private static BitSet union(BitSet... sets) {
        return Arrays.stream(sets).collect(BitSet::new, BitSet::or, BitSet::or);
    }
}
