package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.SlideValues;
import io.surety.storage.block.KeySet;
import io.surety.storage.column.RadixSorter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Chooses a run's band around the pivot, and fills it from the run's slides. */
final class BandLoader {
    /** The least share of what bands may hold for the side that the pivot is leaving, or for both if it stays put. */
    private static final double BEHIND = 0.1;

    /** A band that runs short has so many slides' readings left, which no median crosses in fewer results. */
    private static final double SPARE_SLIDES = 3;

    /** Fewer values of a sample may lie close, or be equal, by chance. */
    private static final int FEWEST_SAMPLED = 3;

    /** @param ties the values for which the slide is counted in {@link Ties} so far */
    record Slide(SlideValues values, List<Long> ties) {}

    private record TieChange(long value, KeySet groups, int sign) {}

    private BandLoader() {}

    /**
     * Changes nothing until all has been read, since a read may throw.
     *
     * @param heading where the pivot is going: 1 for up, -1 for down and 0 for neither
     */
    static Band load(
            Run run, List<Slide> slides, long pivot, int heading, double share, long blocks, Sides sides, Ties ties) {
        long[] sample = sampleOf(slides);
        // A count for each group takes less than one reading of each would in a band.
        double windowShare = sides.groupLimit() / (double) Math.max(1, sides.readingCount());
        double fewestInTie = Math.max(FEWEST_SAMPLED, windowShare * sample.length);
        List<Long> tied = new ArrayList<>();
        double behind = Math.max(BEHIND * share, Math.min(share / 4, 1 / (double) blocks));
        Reach[] reaches = new Reach[2];
        for (int direction : new int[] {-1, 1}) {
            double wanted = Math.max(
                    slides.size() > 1 ? FEWEST_SAMPLED : 0,
                    sample.length * (direction == heading ? share - behind : behind));
            reaches[(direction + 1) / 2] = Reach.of(
                    sample,
                    pivot,
                    direction,
                    wanted,
                    SPARE_SLIDES * sample.length / (double) blocks,
                    fewestInTie,
                    value -> ties.hasRoomFor(value, tied),
                    tied);
        }
        tied.sort(null);
        List<List<GroupedValues>> near = new ArrayList<>();
        List<TieChange> changes = new ArrayList<>();
        for (Slide slide : slides) {
            near.add(Run.search(slide.values, reaches[0].limit(), reaches[1].limit(), tied, SlideValues::between));
            addMissing(tied, slide.ties, slide.values, 1, changes);
            addMissing(slide.ties, tied, slide.values, -1, changes);
        }
        changes.forEach(change -> ties.count(change.value, change.groups, change.sign, sides.repeats()));
        run.ties = List.copyOf(tied);
        run.share = share;
        return new Band(near, reaches[0], reaches[1], pivot, sides.groupLimit());
    }

    private static long[] sampleOf(List<Slide> slides) {
        LongArrayList all = new LongArrayList();
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (Slide slide : slides) {
            long[] sample = slide.values.sample();
            if (slides.size() == 1) {
                return sample;
            } else if (sample.length > 0) {
                all.addElements(all.size(), sample);
                least = Math.min(least, sample[0]);
                greatest = Math.max(greatest, sample[sample.length - 1]);
            }
        }
        return new RadixSorter().sort(all.toLongArray(), all.size(), least, greatest, 0);
    }

    private static void addMissing(
            List<Long> values, List<Long> from, SlideValues slide, int sign, List<TieChange> changes) {
        for (long value : values) {
            if (!from.contains(value)) {
                changes.add(new TieChange(value, slide.groupsBetween(value, value), sign));
            }
        }
    }
}
