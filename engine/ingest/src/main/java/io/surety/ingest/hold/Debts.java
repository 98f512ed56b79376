package io.surety.ingest.hold;

import io.surety.kernels.Marks;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;

/** Which of a partition's keys owe one open second. It is found at once, and keeps nothing that later entries change. */
public final class Debts {
    /**
     * A second, and what bears on who owes it.
     *
     * @param since a key that was due before this slide, and has not reported since, has stopped
     * @param knownAfter readings up to this slide say nothing
     * @param horizon the newest slide whose readings have usually begun to come by now
     * @param newFrom a key that was first seen before this slide may have been at the partition's parent
     * @param fence later readings are at the partition's heirs
     * @param full the slides nearby that have refused readings for their rate
     */
    public record Second(
            long slide, long since, long knownAfter, long horizon, long newFrom, long fence, NavigableSet<Long> full) {}

    /** A key's gap, which covers the second and reaches the fence. */
    private record Gap(int id, long home, long from, long rhythm) {}

    private final Second second;
    private final BitSet owing = new BitSet();
    /** The keys that were due, and have not been silent for long enough to tell, or were thought to have left. */
    private final BitSet undecided = new BitSet();
    /** Those that never skip, and have missed a reading in too short a gap to owe it. */
    private final BitSet lapsed = new BitSet();
    /** The same of those that do skip. */
    private final BitSet skipped = new BitSet();
    /** Those that have been silent since a second that has closed, and are not written off. */
    private final BitSet stopped;
    /** Those of them whose rhythms are proven. They owe it if the fleet is down by more than chance explains. */
    private final BitSet inArrears;

    private final List<Gap> pastFence = new ArrayList<>();
    private final long[] soughtAtHeirs;
    private final int reported;
    private final int keysExamined;
    private final Long2IntOpenHashMap owingByHome = new Long2IntOpenHashMap();
    private final Loss loss;
    private Replacements replacements = Replacements.NONE;
    private boolean firm;
    private final Long2IntOpenHashMap provenByHome = new Long2IntOpenHashMap();
    private final LongSet steadyHomes = new LongOpenHashSet();

    /** The rhythms are as of some earlier slide. No key counts as replaced until {@link #findReplacements}. */
    public Debts(BlockStore store, Sightings sightings, Rhythms rhythms, Second second) {
        this.second = second;

        BitSet here = sightings.keysIn(second.slide);
        reported = here.cardinality();
        int ids = Math.min(rhythms.idLimit(), store.keys().idLimit());
        keysExamined = Math.max(0, ids - reported);
        long awaitedFrom = Math.clamp(rhythms.writtenOffThrough() + 1, second.since - Turnover.SECONDS, second.since);
        Search search = new Search(store, sightings, rhythms, awaitedFrom);
        long[] reporting = Arrays.copyOf(here.toLongArray(), Marks.wordsOf(ids));
        for (int word = 0; word < reporting.length; word++) {
            search.examineAll(word, ~reporting[word] & (word < ids / Long.SIZE ? -1 : (1L << ids) - 1));
        }
        stopped = BitSet.valueOf(search.stopped);
        inArrears = BitSet.valueOf(search.inArrears);
        loss = rhythms.turnover().lossBefore(second.since, search.arrearsBySlide());
        soughtAtHeirs = pastFence.stream()
                .mapToLong(gap -> sightings.fingerprint(gap.id))
                .toArray();
    }

    /** Call it before the store changes, with the same rhythms. */
    public void findReplacements(BlockStore store, Sightings sightings, Rhythms rhythms) {
        replacements = Replacements.find(store, sightings, rhythms, second, owing);
    }

    /** How many keys it has looked at one by one, about. */
    public int keysExamined() {
        return keysExamined;
    }

    /** Goes through the keys that the second lacks. Where keys come and go, most have long been silent, and bitmaps tell that. */
    private final class Search {
        private final Sightings sightings;
        private final Rhythms rhythms;
        private final long awaitedFrom;
        /** The keys with a reading that the rhythms have yet to learn. */
        private final long[] unlearnt;
        /** Those with one past the second. */
        private final long[] later;

        private final BitSet inNextSlide;
        private final long[] stopped;
        private final long[] inArrears;
        /** By the first slide that they missed, from {@link #awaitedFrom} on. */
        private final int[] arrears;

        Search(BlockStore store, Sightings sightings, Rhythms rhythms, long awaitedFrom) {
            this.sightings = sightings;
            this.rhythms = rhythms;
            this.awaitedFrom = awaitedFrom;
            unlearnt = store.keysPast(rhythms.through());
            later = store.keysPast(second.slide);
            inNextSlide = sightings.keysIn(second.slide + 1);
            stopped = new long[later.length];
            inArrears = new long[later.length];
            arrears = new int[(int) (second.since - awaitedFrom)];
        }

        void examineAll(int word, long keys) {
            for (long bits = keys; bits != 0; bits &= bits - 1) {
                examine(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        }

        private void examine(int id) {
            long last = rhythms.lastSlide(id);
            long rhythm = rhythms.of(id);
            if (last <= second.knownAfter || !Rhythm.isKept(rhythm) || last + Rhythm.shortest(rhythm) > second.slide) {
                return;
            }
            boolean hadLeft = last + Rhythm.longest(rhythm) < awaitedFrom;
            long from = last;
            if ((unlearnt[id >>> 6] & 1L << id) != 0) {
                long oldest = Math.max(rhythms.through() + 1, second.slide - Rhythm.tolerated(rhythm));
                from = Math.max(last, sightings.last(id, oldest, second.slide - 1));
            } else if (hadLeft) {
                return;
            }
            if (from + Rhythm.longest(rhythm) >= second.since) {
                follow(id, from, rhythm);
            } else if (hadLeft) {
                // It has come on again in an open second, which the rhythms have yet to learn.
                undecided.set(id);
            } else {
                noteIfStopped(id, from, rhythm);
            }
        }

        private void noteIfStopped(int id, long from, long rhythm) {
            long lastTolerated = from + Rhythm.tolerated(rhythm);
            long dueAgain = Math.max(lastTolerated, second.slide + Rhythm.longest(rhythm) - 1);
            if (lastTolerated <= second.fence
                    && !mayHaveBeenRefused(from, second.slide)
                    && next(id, dueAgain) > dueAgain) {
                stopped[id >>> 6] |= 1L << id;
                if (Rhythm.isProven(rhythm)) {
                    inArrears[id >>> 6] |= 1L << id;
                    arrears[(int) (from + Rhythm.longest(rhythm) - awaitedFrom)]++;
                }
            }
        }

        /** For a key whose gap covers the second. */
        private void follow(int id, long from, long rhythm) {
            long due = from + Rhythm.shortest(rhythm);
            long lastTolerated = from + Rhythm.tolerated(rhythm);
            if (due > second.slide || mayHaveBeenRefused(due, lastTolerated)) {
                return;
            }
            long next = next(id, lastTolerated);
            if (next == Long.MAX_VALUE && lastTolerated > second.fence) {
                pastFence.add(new Gap(id, sightings.fingerprint(id, 1), from, rhythm));
                undecided.set(id);
            } else if (owes(id, from, rhythm, next)) {
                charge(id, sightings.fingerprint(id, 1), rhythm);
            }
        }

        /** As {@link Sightings#next}, past the second. */
        private long next(int id, long through) {
            return (later[id >>> 6] & 1L << id) != 0 || inNextSlide.get(id)
                    ? sightings.firstIn(id, second.slide, through)
                    : Long.MAX_VALUE;
        }

        Long2IntOpenHashMap arrearsBySlide() {
            Long2IntOpenHashMap bySlide = new Long2IntOpenHashMap();
            for (int index = 0; index < arrears.length; index++) {
                if (arrears[index] > 0) {
                    bySlide.put(awaitedFrom + index, arrears[index]);
                }
            }
            return bySlide;
        }
    }

    public Second second() {
        return second;
    }

    /** By their ids, with those in arrears. */
    BitSet owing() {
        BitSet all = (BitSet) owing.clone();
        if (loss.pastChance() > 0) {
            all.or(inArrears);
        }
        return all;
    }

    /** The fingerprints of the keys whose gaps reach the fence. They owe nothing until {@link #hearOfHeirs}. */
    public long[] soughtAtHeirs() {
        return soughtAtHeirs;
    }

    /** Takes the slide of each such key's next reading, or Long.MAX_VALUE. */
    public void hearOfHeirs(long[] nextSlides) {
        for (int index = 0; index < nextSlides.length; index++) {
            Gap gap = pastFence.get(index);
            if (owes(gap.id, gap.from, gap.rhythm, nextSlides[index])) {
                charge(gap.id, gap.home, gap.rhythm);
            }
        }
    }

    BitSet undecided() {
        return undecided;
    }

    BitSet lapsed() {
        return lapsed;
    }

    BitSet skipped() {
        return skipped;
    }

    BitSet stopped() {
        return stopped;
    }

    public int owingHomes() {
        return owingByHome.size();
    }

    public Roll.Keys count() {
        return new Roll.Keys(
                reported,
                owing.cardinality(),
                owingByHome.values().intStream().max().orElse(0),
                firm,
                provenByHome.values().intStream().sum(),
                provenByHome.values().intStream().max().orElse(0),
                steadyHomes.size(),
                loss,
                replacements);
    }

    private boolean mayHaveBeenRefused(long first, long last) {
        Long refusing = second.full.isEmpty() ? null : second.full.ceiling(first);
        return refusing != null && refusing <= last;
    }

    /** If a key does not, it notes what else its gap says. */
    private boolean owes(int id, long from, long rhythm, long next) {
        if (next == Long.MAX_VALUE
                ? from + Rhythm.longest(rhythm) <= second.horizon
                : next > from + Rhythm.tolerated(rhythm)) {
            return true;
        } else if (next == Long.MAX_VALUE) {
            undecided.set(id);
        } else if (next - from >= 2L * Rhythm.shortest(rhythm)) {
            (Rhythm.skips(rhythm) ? skipped : lapsed).set(id);
        }
        return false;
    }

    private void charge(int id, long home, long rhythm) {
        owing.set(id);
        owingByHome.addTo(home, 1);
        firm |= !Rhythm.skips(rhythm);
        if (Rhythm.isPastLuck(rhythm)) {
            provenByHome.addTo(home, 1);
        }
        if (Rhythm.isProven(rhythm) && !Rhythm.skips(rhythm) && steadyHomes.size() < HoldRule.HOMES_PAST_CHANCE) {
            steadyHomes.add(home);
        }
    }
}
