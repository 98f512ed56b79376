package io.surety.ingest.hold;

import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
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
    private final BitSet stopped = new BitSet();
    /** Those of them whose rhythms are proven. They owe it if the fleet is down by more than chance explains. */
    private final BitSet inArrears = new BitSet();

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
        Long2IntOpenHashMap arrearsBySlide = new Long2IntOpenHashMap();
        for (int id = here.nextClearBit(0); id < ids; id = here.nextClearBit(id + 1)) {
            examine(id, rhythms, sightings, awaitedFrom, arrearsBySlide);
        }
        loss = rhythms.turnover().lossBefore(second.since, arrearsBySlide);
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

    /** For a key that the second lacks. */
    private void examine(int id, Rhythms rhythms, Sightings sightings, long awaitedFrom, Long2IntOpenHashMap arrears) {
        long last = rhythms.lastSlide(id);
        long rhythm = rhythms.of(id);
        if (last <= second.knownAfter || !Rhythm.isKept(rhythm) || last + Rhythm.shortest(rhythm) > second.slide) {
            return;
        }
        boolean hadLeft = last + Rhythm.longest(rhythm) < awaitedFrom;
        if (hadLeft && !sightings.hasReadingPast(id, rhythms.through())) {
            return;
        }
        long oldest = Math.max(rhythms.through() + 1, second.slide - Rhythm.tolerated(rhythm));
        long from = Math.max(last, sightings.last(id, oldest, second.slide - 1));
        long missed = from + Rhythm.longest(rhythm);
        long dueAgain = Math.max(from + Rhythm.tolerated(rhythm), second.slide + Rhythm.longest(rhythm) - 1);
        if (missed >= second.since) {
            follow(id, from, rhythm, sightings);
        } else if (hadLeft) {
            // It has come on again in an open second, which the rhythms have yet to learn.
            undecided.set(id);
        } else if (from + Rhythm.tolerated(rhythm) <= second.fence
                && !mayHaveBeenRefused(from, second.slide)
                && sightings.next(id, second.slide, dueAgain) > dueAgain) {
            stopped.set(id);
            if (Rhythm.isProven(rhythm)) {
                inArrears.set(id);
                arrears.addTo(missed, 1);
            }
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

    /** For a key whose gap covers the second. */
    private void follow(int id, long from, long rhythm, Sightings sightings) {
        long due = from + Rhythm.shortest(rhythm);
        long lastTolerated = from + Rhythm.tolerated(rhythm);
        if (due > second.slide || mayHaveBeenRefused(due, lastTolerated)) {
            return;
        }
        long next = sightings.next(id, second.slide, lastTolerated);
        if (next == Long.MAX_VALUE && lastTolerated > second.fence) {
            pastFence.add(new Gap(id, sightings.fingerprint(id, 1), from, rhythm));
            undecided.set(id);
        } else if (owes(id, from, rhythm, next)) {
            charge(id, sightings.fingerprint(id, 1), rhythm);
        }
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
